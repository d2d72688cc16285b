"""A tour of a small lab through its public API. Each step checks what it shows."""

import os
import shutil
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from skerry.lab import launch
from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS, Client, Reply
from skerry.lab.control import Lab
from skerry.lab.geography import round_trip_ms
from skerry.lab.status import leader_of
from skerry.runtime.errors import Conflict

T = TypeVar("T")

SITES = 6
REGIONS = 2
RACE_CORES = 30
RACE_LAUNCHES = 90
PATIENCE_S = 60.0
LOOK_EVERY_S = 0.05


def run_demo(directory: Path, say: Callable[[str], None]) -> None:
    say(f"Starting {SITES} sites in {REGIONS} regions: real processes, sockets, TLS and disks.")
    lab = launch.up(
        directory,
        lambda text: say(f"   {text}"),
        owner=os.getpid(),
        sites=SITES,
        regions=REGIONS,
        hosts=4,
    )
    try:
        tour = _Tour(lab, say)
        steps = (tour.launch, tour.list_all, tour.race, tour.cut, tour.heal, tour.kill_a_leader)
        for number, step in enumerate(steps, 1):
            say(f"\n{number}. {step.__doc__}")
            step()
    finally:
        lab.down()
    program = "skerry" if shutil.which("skerry") else Path(sys.executable).with_name("skerry")
    say(
        "\nThat fleet is gone. To keep one running:\n"
        f"   {program} lab up --sites 5\n"
        "   OS_CLIENT_CONFIG_FILE=lab/clouds.yaml openstack --os-cloud demo server list\n"
        f"   {program} lab down"
    )


class _Tour:
    def __init__(self, lab: Lab, say: Callable[[str], None]) -> None:
        cluster = lab.cluster
        self._lab = lab
        self._say: Callable[[str], None] = lambda text: say(f"   {text}")
        self._sites = {site["name"]: site for site in cluster["sites"]}
        self._first, *_, self._last = self._sites
        self._account = cluster["demo"]
        entry = Client(self._sites[self._first]["api"][0])
        self._admin, self._tenant = entry.log_in(**cluster["admin"]), entry.log_in(**self._account)
        self._servers: dict[str, str] = {}

    def launch(self) -> None:
        """A tenant launches a VM at every site. Only a wait for quota rights leaves the site."""
        for name in self._sites:
            self._say(self._launch_two(name))

    def list_all(self) -> None:
        """One request lists them all, and says how old the answer can be."""
        _until("the listing", lambda: len(self._listing(self._first)["servers"]) == 2 * SITES)
        listing, took_ms = _timed(lambda: self._listing(self._first))
        freshness = listing["freshness"]
        self._say(
            f"{len(listing['servers'])} VMs from {SITES} sites in {took_ms:.0f} ms, "
            f"at most {freshness['age_ms']} ms old (the bound is {freshness['bound_ms']} ms)"
        )

    def race(self) -> None:
        """Every site races for another project's fleet-wide quota."""
        quota = f"/compute/v2.1/os-quota-sets/{self._admin.project_id}"
        self._admin.send("PUT", quota, {"quota_set": {"cores": RACE_CORES}}).expect(200)
        self._say(f"the limit is {RACE_CORES} cores; sending {RACE_LAUNCHES} one-core launches")

        def race_at(site: str) -> Reply:
            racer = self._admin.at(self._sites[site]["api"][0])
            return racer.launch("racer", "c1", IMAGES["cirros"], site)

        sites = [*self._sites] * (RACE_LAUNCHES // SITES)
        with ThreadPoolExecutor(RACE_LAUNCHES) as pool:
            replies, took_ms = _timed(lambda: list(pool.map(race_at, sites)))
        statuses = Counter(reply.status for reply in replies)
        _require(statuses == {202: RACE_CORES, 403: RACE_LAUNCHES - RACE_CORES}, statuses)
        self._say(f"{statuses[202]} granted and {statuses[403]} refused, in {took_ms:.0f} ms")

    def cut(self) -> None:
        """A site loses its WAN link, and keeps working."""
        site = self._last
        self._lab.cut(site)
        self._at(site).log_in(**self._account)
        _require(self._status(site, site) == "ACTIVE", "its VM is not ACTIVE")
        self._say(f"{site} is cut off: the tenant logs in there and reads its VM")
        self._at(site).send("DELETE", f"{SERVERS}/{self._servers[site]}").expect(204)
        _until("the VM to go", lambda: self._status(site, site) is None)
        launched = 0
        while (reply := self._launch(site, "while-cut")).status == 202:
            launched += 1
        _require(launched > 0 and reply.status == 503, reply)
        self._say(f"it deletes that VM and launches {launched} on the rights it holds, then 503:")
        self._say(f'"{next(iter(reply.json.values()))["message"]}"')
        _until("the cut to show", lambda: self._status(self._first, site) == "UNKNOWN")
        listing = self._listing(self._first)
        ages = [row["skerry:age_ms"] for row in listing["servers"] if row["status"] == "UNKNOWN"]
        _require(listing["freshness"]["unavailable_sites"] == [site], listing["freshness"])
        self._say(
            f"{self._first} names it as unavailable, and lists {len(ages)} of its VMs as UNKNOWN, "
            f"{max(ages) / 1000:.1f} s old"
        )

    def heal(self) -> None:
        """The link returns, and everything agrees."""

        def seen_from(site: str) -> dict[str, str]:
            return {row["id"]: row["status"] for row in self._listing(site)["servers"]}

        self._lab.heal()
        _, took_ms = _timed(
            lambda: _until("agreement", lambda: seen_from(self._first) == seen_from(self._last))
        )
        count = len(seen_from(self._first))
        self._say(f"both sides list the same {count} VMs after {took_ms / 1000:.1f} s")

    def kill_a_leader(self) -> None:
        """A site's leader is killed. A client sees a pause, and loses nothing."""
        site = self._first
        leader = leader_of(self._lab, site)
        survivor = next(node for node in self._sites[site]["nodes"] if node["name"] != leader)
        server = f"{SERVERS}/{self._servers[site]}"
        client = self._tenant.at(survivor["api"])
        self._lab.kill(leader)
        rename = {"server": {"name": "survivor"}}
        _, took_ms = _timed(lambda: client.send("PUT", server, rename).expect(200))
        _require(client.get(server).expect(200).json["server"]["name"] == "survivor", "lost write")
        self._say(f"{leader} is dead; a write through {survivor['name']} took {took_ms:.0f} ms")

    def _launch_two(self, name: str) -> str:
        _, first_ms = _timed(lambda: self._launch(name, "first").expect(202))
        reply, next_ms = _timed(lambda: self._launch(name, "web").expect(202))
        self._servers[name] = reply.json["server"]["id"]
        _until("the VM to boot", lambda: self._status(name, name) == "ACTIVE")
        site = self._sites[name]
        away_ms = round_trip_ms(site["position"], self._sites[self._first]["position"])
        distance = "" if name == self._first else f", {away_ms:.0f} ms from {self._first}"
        return (
            f"{name}: durable in {first_ms:3.0f} ms, the next in {next_ms:3.0f} ms; "
            f"ACTIVE ({site['region']}{distance})"
        )

    def _at(self, site: str) -> Client:
        return self._tenant.at(self._sites[site]["api"][0])

    def _launch(self, site: str, name: str) -> Reply:
        return self._at(site).launch(f"{name}-{site}", "c1", IMAGES["cirros"], site)

    def _status(self, asked: str, home: str) -> str | None:
        reply = self._at(asked).get(f"{SERVERS}/{self._servers[home]}")
        return reply.json["server"]["status"] if reply.status == 200 else None

    def _listing(self, site: str) -> Any:
        return self._at(site).get(f"{SERVERS}/detail?freshness=true").expect(200).json


def _timed(work: Callable[[], T]) -> tuple[T, float]:
    began = time.monotonic()
    return work(), 1000 * (time.monotonic() - began)


def _until(what: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        _require(time.monotonic() < deadline, f"waited {PATIENCE_S:.0f} s for {what}")
        time.sleep(LOOK_EVERY_S)


def _require(condition: bool, seen: object) -> None:
    if not condition:
        raise Conflict(f"The fleet did not do what the demo expects, which is a bug: {seen}")
