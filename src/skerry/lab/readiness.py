"""Waits until a lab serves, seeding it on the way if it is new.

Serving means that a script's next line may be `lab cut`: every replica has a leader, every host is
attached, and every node has its own copy of the accounts and the catalog, and lists every site.
"""

import asyncio
import time
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import TypeVar

from skerry.lab.catalog import add_catalog
from skerry.lab.client import SERVERS, Client
from skerry.lab.control import START_TIMEOUT_S, Lab
from skerry.lab.creation import Progress
from skerry.lab.plan import Plan
from skerry.lab.real_guests import image_source
from skerry.monitoring.doctor import diagnose
from skerry.monitoring.health import health_of
from skerry.operator.connection import operate
from skerry.runtime.errors import Refused, SkerryError, Unavailable
from skerry.store.interface import Status

T = TypeVar("T")

PATIENCE_S = 90.0
RECOVER_WITHIN_S = 10.0
_RECOVERING = ("restoring", "awaiting", "pending_limit", "unchecked")
RETRY_EVERY_S = 0.1
REPORT_EVERY_S = 3.0
CHECKS_AT_ONCE = 16
COPIED_LISTS = {
    "/compute/v2.1/flavors": "flavors",
    "/image/v2/images": "images",
    "/identity/v3/users?name=demo": "users",
    "/identity/v3/projects?name=demo": "projects",
    "/identity/v3/role_assignments?scope.project.id={demo}": "role_assignments",
}


def wait_until_serving(
    lab: Lab,
    plan: Plan,
    machine: int,
    tell: Progress,
    barred: Collection[str],
    only: Collection[str] | None = None,
) -> None:
    """`barred` names the processes that were not started.

    `only` names the sites to wait for, when others may have been cut or killed on purpose.
    """
    # Over several machines, the others may be started some minutes later.
    patience_s = START_TIMEOUT_S if plan.settings.machines else PATIENCE_S + len(plan.sites)
    wait = _Wait(lab, tell, only, barred, patience_s)
    started = [process for process in plan.on_machine(machine) if process.name not in barred]
    here = [process for process in started if only is None or process.site in only]
    nodes = [process.name for process in here if process.role != "agent"]
    if only is not None:
        wait.until("the fleet map to be published", lambda: asyncio.run(_publish(lab)))
    wait.until("elections", lambda: asyncio.run(_check_replicas(lab, nodes)))
    tell("every group has a leader")
    if only is not None:
        # Only now can the operator see a new region run, which a split of the index waits for.
        wait.until("the fleet map to be published", lambda: asyncio.run(_publish(lab)))

    cluster = lab.cluster
    apis = [process.api for process in here if process.api]
    entry = Client(apis[0] if apis else cluster["sites"][0]["api"][0], cluster["cacert"])
    is_new = not lab.folder.seeded.exists()
    if is_new and machine == 0:
        wait.until("the fleet map to be published", lambda: asyncio.run(_publish(lab)))
        admin = wait.until("the admin to log in", lambda: entry.log_in(**cluster["admin"]))
        image = image_source(lab.folder, plan.block) if plan.settings.driver == "libvirt" else None
        wait.until("flavors and images", lambda: add_catalog(admin, plan.demo_password, image))
        tell("added the accounts, flavors and images")
    wait.until("hosts", lambda: _check_agents(lab, [p.name for p in here if p.role == "agent"]))
    tell("every host is attached")
    hubs = {site.name for site in plan.sites if site.parent}
    if of_hubs := [process.name for process in here if process.api and process.site in hubs]:
        wait.until("hubs' parents", lambda: asyncio.run(_check_hubs(lab, of_hubs)))

    def log_in() -> tuple[Client, Client] | None:
        try:
            return entry.log_in(**cluster["admin"]), entry.log_in(**cluster["demo"])
        except Refused as error:
            if is_new or isinstance(error, Unavailable):
                raise
            return None  # Somebody has changed a password, as they may.

    if clients := wait.until("the accounts", log_in):
        admin, demo = clients
        expected = wait.until("the catalog", lambda: _copied(admin, demo))
        listed = {site.name for site in plan.sites} if only is None and not barred else set()
        wait.until(
            "the directory and listings", lambda: _check_apis(admin, demo, apis, expected, listed)
        )
    if not is_new and only is None:
        asyncio.run(_let_regions_recover(lab))
    lab.folder.seeded.touch()


class _Wait:
    def __init__(
        self,
        lab: Lab,
        tell: Progress,
        only: Collection[str] | None,
        barred: Collection[str],
        patience_s: float,
    ) -> None:
        self._lab, self._tell, self._sites, self._barred = lab, tell, only or (), barred
        self._deadline = time.monotonic() + patience_s

    def until(self, what: str, attempt: Callable[[], T]) -> T:
        reported = time.monotonic()
        while True:
            try:
                return attempt()
            except SkerryError as error:
                processes = self._lab.processes(*self._sites)
                self._lab.require_alive([p for p in processes if p.name not in self._barred])
                if time.monotonic() > self._deadline:
                    raise Unavailable(
                        f"Gave up waiting for {what}: {error} The lab is still running: "
                        f"see `skerry lab status` and {self._lab.folder.logs}."
                    ) from None
                if time.monotonic() - reported > REPORT_EVERY_S:
                    reported = time.monotonic()
                    self._tell(f"waiting for {what}: {error}")
            time.sleep(RETRY_EVERY_S)


async def _publish(lab: Lab) -> None:
    async with operate(lab.folder.fleet) as operator:
        await operator.publish()


async def _check_replicas(lab: Lab, waiting: list[str]) -> None:
    """Takes those that serve out of `waiting`."""
    async with operate(lab.folder.fleet) as operator:
        healths = {name: health_of(s) for name, s in (await operator.statuses(waiting)).items()}
    waiting[:] = [name for name in waiting if healths[name].health != "ok"]
    if waiting:
        first = healths[waiting[0]]
        raise Unavailable(f"{len(waiting)} to go; {waiting[0]}: {first.detail or first.health}")


async def _check_hubs(lab: Lab, waiting: list[str]) -> None:
    async with operate(lab.folder.fleet) as operator:
        statuses = await operator.statuses(waiting)
    faults = {
        name: status.at_parent if isinstance(status, Status) else (status.message,)
        for name, status in statuses.items()
    }
    # Files that a parent has set aside stay until somebody removes them.
    waiting[:] = [name for name in waiting if any("set-aside" not in f for f in faults[name])]
    if waiting:
        raise Unavailable(f"{len(waiting)} to go; {waiting[0]}: {faults[waiting[0]][-1]}")


async def _let_regions_recover(lab: Lab) -> None:
    """After a reboot they refuse changes for a moment. One that awaits a cut site is left to it."""
    async with operate(lab.folder.fleet) as operator:
        examine = partial(diagnose, operator.homes, operator.homes.topology.regions(), False)
        with suppress(TimeoutError):
            async with asyncio.timeout(RECOVER_WITHIN_S):
                while any(trouble.kind in _RECOVERING for trouble in (await examine()).troubles):
                    await asyncio.sleep(RETRY_EVERY_S)


def _check_agents(lab: Lab, names: list[str]) -> None:
    if names and (waiting := [p.name for p in lab.processes(*names) if not p.attached]):
        raise Unavailable(f"{len(waiting)} to go, such as {waiting[0]}.")


def _copied(admin: Client, demo: Client) -> dict[str, int]:
    return {
        key: len(admin.get(path.format(demo=demo.project_id)).expect(200).json[key])
        for path, key in COPIED_LISTS.items()
    }


def _check_apis(
    admin: Client, demo: Client, waiting: list[str], expected: dict[str, int], listed: set[str]
) -> None:
    """Takes those that serve, and list those sites, out of `waiting`."""

    def fault(api: str) -> str | None:
        try:
            if any(count < expected[key] for key, count in _copied(admin.at(api), demo).items()):
                return f"{api} has not copied the directory yet."
            page = demo.at(api).get(f"{SERVERS}?limit=1&freshness=true").expect(200).json
            if behind := listed.intersection(page["freshness"]["unavailable_sites"]):
                return f"{api} does not list {min(behind)} yet."
        except SkerryError as error:
            return error.message
        return None

    with ThreadPoolExecutor(CHECKS_AT_ONCE) as pool:
        faults = dict(zip(waiting, pool.map(fault, waiting), strict=True))
    waiting[:] = [api for api in waiting if faults[api]]
    if waiting:
        raise Unavailable(f"{len(waiting)} to go; {faults[waiting[0]]}")
