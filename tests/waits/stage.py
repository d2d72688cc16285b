"""Finds whom a piece of work waits for, and how often, without knowing how it works.

Every two groups are one round trip apart, and a group's own nodes none, so simulated time counts
round trips in turn. All that the work may not wait for is frozen as it begins: if it still ends in
time and with the right result, it waited for nobody else. Each trial runs in a fork of the fleet.
"""

import math
import random
import traceback
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import product

from simulation.fleet import Fleet, Layout
from simulation.fleet.layout import member
from simulation.forks import Died, in_forks
from simulation.world import World
from simulation.world.network import LAN_DELAY_S, SimulatedNetwork
from skerry.directory.membership import Memberships
from skerry.mapper import replace
from skerry.models.quota import Rights
from skerry.models.recovery import Trustees
from skerry.net.topology import Group, group_of
from skerry.quota.atlas import Atlas
from skerry.recovery.deposits.quorums import seated
from tests.api.things import SITE

ROUND_TRIP_S = 0.2
# For commits, and for batches that are sent a moment later.
LOCAL_WORK_S = 0.07
# Past the bound of listings, and the time in which the directory and idle rights spread.
SETTLE_S = 6.0
SITES_A_REGION = 20


class _NoJitter(random.Random):
    def random(self):
        return 0.0


@dataclass
class Work:
    """It has begun. Once `has_ended`, `fault` says what is wrong with its result, if anything."""

    has_ended: Callable[[], object]
    fault: Callable[[], str] = str


@dataclass
class Trial:
    """`begin` is called once the others are frozen.

    `home` holds the servers in question, and the holders are those of the rights of `project`.
    A job may first wait `timer_s` for a timer of its own.
    """

    begin: Callable[[], Work]
    entry: str
    home: str = SITE
    project: str = ""
    timer_s: float = 0.0


class Stage:
    """Requests enter at `entry`. The sites `other` and `third` are in another region."""

    def __init__(self, world: World, sites: int) -> None:
        layout = Layout(sites=sites, regions=max(2, sites // SITES_A_REGION))
        self.world, self.fleet = world, Fleet(world, layout)
        world.internet.chance = _NoJitter()
        world.internet.delay_s = lambda one, other: (
            LAN_DELAY_S if group_of(one.name) == group_of(other.name) else ROUND_TRIP_S / 2
        )
        self.fleet.start()
        self.entry, self._unrelated = self.fleet.sites[-2:]
        self.other, self.third = self.fleet.sites[3:5]
        self.missing: list[str] = []
        self.projects_at: dict[str, str] = {}

    def touch(self, project: str) -> None:
        admin = self.fleet.admin.at(self.entry)
        admin.request("PATCH", f"/identity/v3/projects/{project}", {"project": {}}).expect(200)

    def settle(self) -> None:
        self.world.run_for(SETTLE_S)

    def cut_an_unrelated_site(self) -> None:
        self.fleet.cut(self._unrelated)
        self.missing.append(self._unrelated)

    def import_unbuilt_site(self, enrolled: int) -> None:
        """So many of its nodes have enrolled, and none has started. Its addresses are silent."""
        fleet, internet, name = self.fleet, self.world.internet, f"unbuilt-{enrolled}"
        members = [member(f"{name}/node-{n}", name) for n in (1, 2, 3)]
        members[enrolled:] = [replace(each, token_keys=()) for each in members[enrolled:]]
        beside, number = fleet.groups[self.entry], len(fleet.groups) + 1
        site = Group(name, "site", number, beside.region, tuple(members), False, beside.position)
        fleet.add_group(site := replace(site, must_open=enrolled > 0))
        for each in members:
            nobody = SimulatedNetwork(internet, fleet[each.name].identity, fleet.operator.loop)
            internet.listeners[each.wan] = nobody, None
        fleet.cut(name)
        fleet.operator.run(Memberships(fleet.operator.program).put(None, site))
        self.missing.append(name)

    def round_trips(
        self,
        prepare: Callable[["Stage"], Trial],
        waits_for: list[str],
        most: int,
        is_second: bool = False,
    ) -> int | str:
        """How many it made with only those to wait for, or why it did not end within `most`.

        With `is_second`, the trustees' region first makes another change that may end access.
        This spoils the fleet, so call it in a fork.
        """

        def is_of_one_region(choice: tuple[list[str], ...]) -> bool:
            named = zip(waits_for, choice, strict=True)
            return len({names[0] for who, names in named if who.endswith("trustees")}) < 2

        trial = prepare(self)
        every = product(*(self._choices(who, trial) for who in waits_for))
        run = partial(self._run, trial, most, is_second)
        *runs, last = (partial(run, choice) for choice in every if is_of_one_region(choice))
        for _, outcome in outcomes_in_forks(runs, jobs=1):
            if isinstance(outcome, int):
                return outcome
        return last()

    def _choices(self, who: str, trial: Trial) -> Iterator[list[str]]:
        """The groups or nodes that a word of the table stands for. Any one choice must do."""
        fleet, topology = self.fleet, self.fleet.operator.program.topology
        regions = [fleet.groups[name] for name in fleet.regions]
        indexes = [
            [node.name for node in region.members if node.keeps_index]
            for region in topology.nearest(trial.entry, regions)
        ]
        project = trial.project or fleet.tenant.project_id
        holders = [Atlas(topology, str).depot_of(region, project) for region in fleet.regions]
        for site in fleet.sites if who == "holders" else ():
            holders += [site] * bool(fleet.leader(site).program.homes.local.get(Rights, project))
        yield from {
            "home": [[trial.home]],
            "an index node": [[name] for name in next(filter(None, indexes))],
            "the index": [[name for names in indexes for name in names]],
            "a region": [[name] for name in fleet.regions],
            "the regions": [fleet.regions],
            "holders": [holders],
            "keepers": [[name, *fleet.groups[name].housing[:2]] for name in fleet.regions],
            "trustees": [[name, *self._trustees(name)[:3]] for name in fleet.regions],
            "the other trustees": [[name, *self._trustees(name)[3:]] for name in fleet.regions],
            "every site": [fleet.sites],
        }[who]

    def _trustees(self, region: str) -> list[str]:
        trustees = self.fleet.leader(region).program.homes.local.get(Trustees, region)
        return [site for site in seated(trustees.sites) if site not in self.missing]

    def _run(
        self, trial: Trial, most: int, is_second: bool, choice: tuple[list[str], ...]
    ) -> int | str:
        world, awake = self.world, {trial.entry, *(name for names in choice for name in names)}
        for name, process in world.processes.items():
            if name not in awake and group_of(name) not in awake:
                process.pause()
        if is_second:
            self.touch(self.projects_at[choice[0][0]])
        began = world.now + trial.timer_s + LOCAL_WORK_S
        work = trial.begin()
        if not world.try_until(work.has_ended, began + most * ROUND_TRIP_S - world.now):
            return f"had not ended after {most} round trips"
        count = max(0, math.ceil((world.now - began) / ROUND_TRIP_S))
        return work.fault() or count


def outcomes_in_forks(
    works: Iterable[Callable[[], int | str]], jobs: int
) -> Iterator[tuple[Callable[[], int | str], int | str]]:
    for work, outcome in in_forks(_outcome_of, works, jobs):
        yield work, str(outcome) if isinstance(outcome, Died) else outcome


def _outcome_of(work: Callable[[], int | str]) -> int | str:
    try:
        return work()
    except Exception:
        return traceback.format_exc(-3)
