"""What an admin does meanwhile: limits, reserves, fencing hosts and editing the directory."""

import random
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from simulation.checks import Violation
from simulation.checks.answers import is_refusal
from simulation.checks.limits import UNITS
from simulation.checks.records import Records
from simulation.fleet import COMPUTE, Client, Reply
from simulation.fleet.fleet import RAM_MB_PER_CORE
from simulation.scenarios.load import Load
from simulation.world import Pending
from skerry.compute.orders import HostChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.models.directory import Flavor
from skerry.models.hosts import Host
from skerry.runtime.errors import SkerryError

MOST_INSTANCES = 16
CONTESTED_NAMES = 4


def _random_limits(chance: random.Random, scale: int) -> dict[str, int]:
    cores = chance.choice((-1, 3, 6, 9, 12, 16, 24))
    ram = chance.choice((-1, -1, 4, 7, 10, 14, 200)) * RAM_MB_PER_CORE
    limits = {"instances": chance.randint(2, MOST_INSTANCES), "cores": cores, "ram": ram}
    return {unit: max(limit * scale, -1) for unit, limit in limits.items()}


async def _give_up_disks(hosts: HostAdmin, host: Host) -> None:
    with suppress(SkerryError):
        await hosts.change(None, host, HostChange(fenced=True, gives_up_disks=True))


class Admins:
    def __init__(self, load: Load, records: Records, project_ids: list[str], scale: int) -> None:
        """`scale` multiplies the limits."""
        self._load, self._chance, self._admin = load, load.chance, load.fleet.admin
        self._records, self._project_ids, self._scale = records, project_ids, scale
        self._first_sites = list(load.fleet.sites)
        # Flavors' ids, by their names, which several creates compete for.
        self._made: dict[str, str] = {}
        self._refused: set[str] = set()
        # Every flavor that was asked for, and those that a restored region may have lost.
        self._sent: list[str] = []
        self._may_be_lost: set[str] = set()
        # Those that have been deleted, or that a restored region may have lost.
        self.doubtful_projects: set[str] = set()
        self.habits = {
            self.set_limits: (0, 0.3, 1.5),
            self.reserve: (0, 0.3, 1.5),
            self._fence: (0, 0, 0.7),
            self._create_flavor: (0, 0.7),
        }

    def set_first_limits(self) -> None:
        for project_id in self._project_ids:
            self.send_limits(project_id).result().expect(200)

    def region_went_back(self, values: dict[bytes, bytes]) -> None:
        """A flavor that a region made after its backup survives only if another region had it."""
        kept = {
            Flavor.schema.decode(row).id
            for key, row in values.items()
            if key.startswith(Flavor.schema.primary.prefix)
        }
        self._may_be_lost.update(set(self._sent) - kept)
        self._made = {name: made for name, made in self._made.items() if made in kept}

    def stale_directories(self) -> object:
        """What is wrong with any site's list of flavors, once faults have stopped."""
        lists = []
        for site in self._load.fleet.sites:
            reply = self._load.somewhere(self._admin, site).get(f"{COMPUTE}/flavors")
            if reply.status != 200:
                return site, reply
            flavors = sorted((flavor["name"], flavor["id"]) for flavor in reply.json["flavors"])
            if len(dict(flavors)) != len(flavors):
                raise Violation("a name is unique", f"{site} lists {flavors}")
            if refused := self._refused.intersection(flavor_id for _, flavor_id in flavors):
                raise Violation("nothing refused appears", f"{site} lists {sorted(refused)}")
            if missing := self._made.items() - set(flavors):
                return site, sorted(missing)
            lists.append(flavors)
        return lists if any(flavors != lists[0] for flavors in lists) else None

    def set_limits(self) -> None:
        admin = self._load.somewhere(self._admin)
        self.send_limits(self._chance.choice(self._project_ids), admin)

    def send_limits(
        self, project_id: str, admin: Client | None = None, **chosen: int
    ) -> Pending[Reply]:
        admin = admin or self._load.somewhere(self._admin)
        limits = _random_limits(self._chance, self._scale) | chosen
        pending = admin.begin_set_limits(project_id, **limits)
        check = partial(self._check_refusal, project_id, limits)
        return self._follow_setting(admin, project_id, limits, pending, (200, 404, 409), check)

    def _check_refusal(
        self, project_id: str, limits: dict[str, int], began: float, status: int
    ) -> None:
        """Only a limit below the project's reserves may be refused."""
        if status == 404:
            if project_id not in self.doubtful_projects:
                raise Violation("a 404 is never a guess", f"project {project_id} exists")
            return
        most_reserved, sites = self._records.limits.most_reserved, self._first_sites
        for unit, limit in limits.items():
            if 0 <= limit < sum(most_reserved(project_id, site, unit, began) for site in sites):
                return
        raise Violation("only documented answers", f"{limits} for {project_id} got 409")

    def reserve(self) -> None:
        chance, admin = self._chance, self._load.somewhere(self._admin)
        project_id, site = chance.choice(self._project_ids), chance.choice(self._load.fleet.sites)
        url = f"/fleet/v1/quotas/{project_id}/reserves/{site}"
        if chance.random() < 0.3:
            size, pending = dict.fromkeys(UNITS, 0), admin.begin("DELETE", url)
        else:
            instances = chance.randint(1, 3) * self._scale
            cores, ram = chance.randint(1, 3), chance.choice((1, 2, 8)) * RAM_MB_PER_CORE
            size = {"instances": instances, "cores": instances * cores, "ram": instances * ram}
            pending = admin.begin("PUT", url, {"reserve": size})
        key = self._records.limits.begin_reserve(project_id, site)
        self._follow_setting(admin, key, size, pending, (200, 204, 404, 409))

    def _follow_setting(
        self,
        admin: Client,
        key: str,
        amounts: dict[str, int],
        pending: Pending[Reply],
        statuses: tuple[int, ...],
        check_refusal: Callable[[float, int], None] = lambda *_: None,
    ) -> Pending[Reply]:
        known = self._records.limits
        setting = known.sent(key, amounts)

        def judge(began: float, reply: Reply) -> None:
            if reply.status in (404, 409):
                check_refusal(began, reply.status)
            if reply.status < 300:
                known.acknowledged(key, setting)
            elif is_refusal(reply):
                known.refused(setting)
            else:
                known.timed_out(setting)

        self._load.follow(f"limit {key} {amounts}", admin, pending, statuses, judge)
        return pending

    def _fence(self) -> None:
        admin = self._load.somewhere(self._admin)
        host = self._chance.choice(list(self._records.hosts.values()))
        body = {"forced_down": not host.fenced}
        if not host.fenced and self._chance.random() < 0.7:
            # Its agent answers, so only this kind of fence lets its servers be evacuated.
            operator = self._load.fleet.operator
            operator.begin(_give_up_disks(HostAdmin(operator.program), host))
            return

        def judge(_: float, reply: Reply) -> None:
            if reply.status == 404 and host.name in self._records.hosts:
                raise Violation("a 404 is never a guess", f"{host.name} exists")

        pending = admin.begin("PUT", f"{COMPUTE}/os-services/{host.id}", body)
        self._load.follow(f"fence {host.name} {body}", admin, pending, (200, 404, 409), judge)

    def _create_flavor(self) -> None:
        load = self._load
        # A number, since a cut-off site takes any other unknown text for a name that it lacks.
        admin, flavor_id = load.somewhere(self._admin), load.unique("")
        self._sent.append(flavor_id)
        name = f"contested-{self._chance.randrange(CONTESTED_NAMES)}"

        def judge(_: float, reply: Reply) -> None:
            if is_refusal(reply):
                self._refused.add(flavor_id)
            elif reply.status == 200 and flavor_id not in self._may_be_lost:
                if self._made.setdefault(name, flavor_id) != flavor_id:
                    raise Violation("a name is unique", f"{name} was given out twice")
                # Any other site has it or says that it cannot tell. A 404 would be a guess.
                other = load.somewhere(admin)
                shown = other.begin("GET", f"{COMPUTE}/flavors/{flavor_id}")
                load.follow(f"show {flavor_id}", other, shown, (200, 404), judge_show)

        def judge_show(_: float, reply: Reply) -> None:
            if reply.status == 404 and flavor_id not in self._may_be_lost:
                raise Violation("a 404 is never a guess", f"flavor {flavor_id} exists")

        flavor = {"id": flavor_id, "name": name, "vcpus": 1, "ram": 1, "disk": 1}
        pending = admin.begin("POST", f"{COMPUTE}/flavors", {"flavor": flavor})
        load.follow(f"create {flavor_id} as {name}", admin, pending, (200, 409), judge)
