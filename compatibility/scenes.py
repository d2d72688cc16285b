"""The requests that replies.py compares. They run on whichever version of Skerry is on the path."""

import contextlib
import json
import logging
import subprocess
import sys
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

from simulation.fleet import Fleet, Layout
from simulation.fleet.client import COMPUTE
from simulation.world import World
from skerry.lab.control import Lab
from tests.api.route_table import CASES, Case
from tests.api.things import HOST, IDENTITY, NETWORK, SITE, Things
from tests.lab.real_fleet import RealFleet
from tests.operations.desk import SKERRY, Desk

Replies = Iterator[tuple[str, dict[str, Any]]]

OTHER_SITE = "site-003"
MICROVERSIONS = ("2.1", "2.26", "2.53")
LONG_ENOUGH_TO_NOTICE_S = 30
QUERIES = {
    f"{COMPUTE}/servers/detail": (
        "limit=2", "limit=-1", "marker={server}", "marker=absent", "name=far", "name=absent",
        "status=ACTIVE", "status=nonsense", "deleted=true", "tags=tag", "freshness=true",
        "complete=true", "sort_key=display_name", "sort_key=vm_state", "sort_key=nonsense",
        "project_id=another", "all_tenants=1&project_id={project}", "all_tenants=1&name=far",
        f"availability_zone={OTHER_SITE}", "changes-since=2000-01-01T00:00:00Z",
        "changes-before=2999-01-01T00:00:00Z", "changes-since=nonsense",
    ),
    f"{COMPUTE}/flavors": ("limit=2", "marker=c2", "sort_key=disabled&sort_dir=desc", "minRam=x"),
    f"{COMPUTE}/os-server-groups": ("limit=1", "offset=1"),
    f"{COMPUTE}/os-keypairs": ("limit=1", "marker=absent"),
    f"{COMPUTE}/os-hypervisors": ("limit=1", "hypervisor_hostname_pattern=002"),
    f"{COMPUTE}/limits": ("complete=true",),
    f"{NETWORK}/ports": ("limit=1", "status=ACTIVE", "device_id={server}", "fields=status"),
    f"{NETWORK}/networks": ("limit=1", "sort_key=name&sort_dir=desc", "name=absent"),
    f"{NETWORK}/security-groups": ("project_id={project}",),
    f"{IDENTITY}/projects": ("name=demo", "enabled=no", "tags=tag", "is_domain=true"),
    f"{IDENTITY}/users": ("name=demo", "name=None"),
    "/image/v2/images": ("limit=1", "visibility=all", "visibility=x", "tag=tag", "sort=name:asc"),
}  # fmt: skip
MORE_CASES = [
    *(Case("reader", 0, "GET", f"{path}?{q}") for path, asked in QUERIES.items() for q in asked),
    Case("reader", 0, "GET", "/absent"),
    Case("reader", 0, "PATCH", f"{COMPUTE}/servers"),
    Case("reader", 0, "GET", f"{COMPUTE}/servers", headers={"x-auth-token": "forged"}),
    Case("reader", 0, "GET", f"{COMPUTE}/servers", microversion="2.999"),
    Case("member", 0, "POST", f"{COMPUTE}/servers", {"server": {}}),
    *(
        Case("member", 0, "POST", f"{COMPUTE}/servers?{what}", {"server": {
            "name": "vm", "flavorRef": "c1", "imageRef": "{image}", "networks": "none", **fields
        }}, headers={"idempotency-key": key} if key else None)
        for what, key, fields in (
            ("no-site", "", {}),
            ("elsewhere", "", {"availability_zone": OTHER_SITE}),
            ("too-many", "", {"min_count": 900}),
            ("keyed", "key", {"availability_zone": SITE}),
            ("key-reused", "key", {"availability_zone": SITE, "name": "other"}),
        )
    ),
]  # fmt: skip
COMMANDS = (
    "fleet list", "fleet status", "doctor", f"group status {SITE}", "group status region-01",
    f"host list {SITE}", f"host disable {HOST} --reason why", f"host enable {HOST}",
    f"site settings {SITE}", f"site settings {SITE} --cpu-ratio 2",
    f"quota reserve demo {SITE} --instances 2 --cores 2 --ram-mb 2048", "quota reserves demo",
    f"quota if-cut {SITE}", f"quota unreserve demo {SITE}", f"host drain {HOST}",
    f"host fence {HOST} --yes", f"host evacuate {HOST} --yes", f"host unfence {HOST}",
    f"audit --at {SITE}", "rotate status", f"group hand-over {SITE}",
    f"group backup {SITE} --to backups", f"group refresh {SITE}", "rotate token-keys",
    f"rotate certificates {SITE} --yes", f"restart {SITE}", "host list absent",
    "site retire site-002 --yes", "lab status",
)  # fmt: skip


def _reply(status: int, body: bytes | str, headers: Any = ()) -> dict[str, Any]:
    try:
        content = json.loads(body)
    except ValueError:
        content = f"text of {'some' if body else 'no'} bytes"
    return {"status": status, "body": content, "headers": dict(headers)}


def routes(_: Path, cut: str | None = None, microversion: str | None = None) -> Replies:
    """Every route, in the simulator, as a project's member and as an admin."""
    with World(seed=1) as world:
        fleet = Fleet(world, Layout(host_vcpus=256)).start()
        callers = {"tenant": fleet.tenant, "admin": fleet.admin}
        fleet.tenant.boot(site=OTHER_SITE, name="far", networks="auto")
        fleet.tenant.destroy(fleet.tenant.boot(site=SITE, name="gone"))
        cases = [c for c in CASES + MORE_CASES if not microversion or c.path.startswith(COMPUTE)]
        # All things are made before the cut, and all reads come before the writes.
        shared, requests = Things(fleet, fleet.tenant, "shared"), {}
        for number, case in enumerate(sorted(cases, key=lambda case: case.method != "GET")):
            for who in callers:
                own = Things(fleet, fleet.tenant, f"{who}{number}")
                things = shared if case.method == "GET" else own
                filled = things.fill([case.path, case.body, case.headers])
                requests[f"{case} [{who}, {number}]"] = who, case, filled
        world.run_for(LONG_ENOUGH_TO_NOTICE_S)
        if cut:
            fleet.cut(cut)
            world.run_for(LONG_ENOUGH_TO_NOTICE_S)
        for name, (who, case, filled) in requests.items():
            caller = callers[who].using(microversion or case.microversion)
            reply = caller.request(case.method, *filled)
            yield name, _reply(reply.status, reply.body, reply.headers)


def commands(folder: Path) -> Replies:
    """The operator's commands, and what the HTTP server adds to a reply, on a real lab."""
    in_lab = ["--dir", folder / "lab"]
    with contextlib.chdir(folder), contextlib.ExitStack() as stack:
        quietly = partial(subprocess.run, capture_output=True, check=True)
        stack.callback(quietly, [*SKERRY, "lab", "down", *in_lab])
        quietly([*SKERRY, "lab", "up", "--sites", "3", "--hosts", "2", *in_lab])
        desk = Desk(RealFleet(Lab(folder / "lab")), stack)
        tenant = desk.fleet.new_tenant("tenant")
        for _ in range(2):
            tenant.boot(SITE)
        for path in (f"{COMPUTE}/servers/detail", f"{COMPUTE}/limits", "/absent", "/healthz"):
            reply = tenant.at(SITE).send("GET", path)
            yield f"GET {path}", _reply(reply.status, b"", reply.headers.items())
        for command in COMMANDS:
            done = desk.attempt(*command.split(), "--json")
            yield f"skerry {command}", _reply(done.returncode, done.stdout)


SCENES: dict[str, Callable[[Path], Replies]] = {
    "whole": routes,
    **{version: partial(routes, microversion=version) for version in MICROVERSIONS},
    "own-site-cut": partial(routes, cut=SITE),
    "other-site-cut": partial(routes, cut=OTHER_SITE),
    "commands": commands,
}

if __name__ == "__main__":
    logging.disable()  # Each 5xx is logged.
    scene, result = sys.argv[1], Path(sys.argv[2])
    result.write_text(json.dumps(dict(SCENES[scene](result.parent))))
