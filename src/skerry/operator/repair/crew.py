"""What every repair needs: to order machines about, spread a change, and wait for its effect."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import TypeVar

from skerry.monitoring.health import health_of, voters_among
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Group
from skerry.node.care.agents import FOR_AGENT
from skerry.node.care.caretaker import CHECK_TIMEOUT_S
from skerry.node.care.orders import CARE, CheckUpload, Hold, Learn, Order, Report, Restart
from skerry.operator.connection import CALLS_AT_ONCE, Operator
from skerry.operator.install.inventory import Machine
from skerry.runtime.errors import Conflict, Invalid, OutcomeUnknown, SkerryError, Unavailable
from skerry.store.interface import Status
from skerry.store.messages import node_of

T = TypeVar("T")
Tell = Callable[[str], None]
Failures = dict[str, str]

ORDER_TIMEOUT_S = 5.0
# A rotation closes connections, so one lost answer is no sign of a dead machine.
ORDER_ATTEMPTS = 3
LOOK_EVERY_S = 0.2
TELL_EVERY_S = 4.0
PATIENCE_S = 120.0
MAX_NAMED = 5


class Crew:
    def __init__(self, operator: Operator, tell: Tell, patience_s: float = PATIENCE_S) -> None:
        self.operator, self.tell, self.patience_s = operator, tell, patience_s
        self.register, self.rpc = operator.register, operator.rpc
        self._turns = asyncio.Semaphore(CALLS_AT_ONCE)

    def group(self, name: str) -> Group:
        group = self.register.group(name)
        if group.retired:
            raise Conflict(f"{name} is retired. Add its machines again under a new site name.")
        return group

    def site(self, name: str) -> Group:
        if (group := self.group(name)).kind != "site":
            raise Invalid(f"{name} is a region, and this needs a site. See `skerry fleet list`.")
        return group

    def groups(self, names: Sequence[str] = ()) -> list[Group]:
        """Those, or all that are not retired."""
        named = [self.group(name) for name in dict.fromkeys(names)]
        return named or [group for group in self.register.groups() if not group.retired]

    def machines(self, groups: Iterable[Group]) -> list[Machine]:
        """Their enrolled nodes and agents."""
        names = {group.name for group in groups}
        waiting = {machine.name for machine in self.register.machines(unenrolled=True)}
        everyone = self.register.machines()
        return [m for m in everyone if m.home in names and m.name not in waiting]

    async def order(self, machine: Machine, order: Order) -> Report:
        is_checked = isinstance(order, Restart | CheckUpload | Hold)
        timeout_s = ORDER_TIMEOUT_S + CHECK_TIMEOUT_S * is_checked
        if machine.role == "agent":
            request = machine.name, order
            return await self.rpc.call_group(machine.site, FOR_AGENT, request, timeout_s)
        for _ in range(ORDER_ATTEMPTS - 1):
            try:
                return await self.rpc.call(machine.name, CARE, order, timeout_s)
            except OutcomeUnknown:
                await asyncio.sleep(LOOK_EVERY_S)
        return await self.rpc.call(machine.name, CARE, order, timeout_s)

    async def each(
        self, machines: Iterable[Machine], work: Callable[[Machine], Awaitable[T]]
    ) -> tuple[dict[str, T], Failures]:
        results: dict[str, T] = {}
        failures: Failures = {}

        async def one(machine: Machine) -> None:
            async with self._turns:
                try:
                    results[machine.name] = await work(machine)
                except SkerryError as error:
                    failures[machine.name] = error.message

        await asyncio.gather(*map(one, machines))
        return results, failures

    async def order_all(
        self, machines: Iterable[Machine], order: Order
    ) -> tuple[dict[str, Report], Failures]:
        return await self.each(machines, lambda machine: self.order(machine, order))

    def reload_own_certificates(self) -> None:
        assert isinstance(self.rpc.network, TlsNetwork)
        self.rpc.network.reload()

    def save(self, group: Group) -> Group:
        """Change the register, and this process's own map."""
        self.register.put_group(group)
        self.operator.topology.put(saved := self.register.group(group.name))
        return saved

    async def brief(self, *names: str, whole_map: bool = False) -> Failures:
        """Tell those groups' nodes directly, since they may be cut off from the directory."""
        groups = self.groups(names)
        nodes = [machine for machine in self.machines(groups) if machine.group]
        news = Learn(self.register.groups() if whole_map else groups)
        return (await self.order_all(nodes, news))[1]

    async def publish(self, *needed: str) -> None:
        """If groups are named, it is no failure that others' changes must wait."""
        try:
            await self.operator.publish()
        except SkerryError as error:
            left = {group.name for group in self.register.groups(unpublished=True)}
            is_outage = isinstance(error, Unavailable | OutcomeUnknown)
            if needed and is_outage and left.isdisjoint(needed):
                return
            if error.details.get("is_restoring"):
                # It may await a site that has just been retired, or sites that refuse its new node.
                await self.brief(whole_map=True)
            raise OutcomeUnknown(
                f"The change is in the register, but not all of the fleet has it: {error} "
                "Run `skerry fleet publish` when the regions can be reached."
            ) from None

    async def statuses(self, name: str) -> dict[str, Status | SkerryError]:
        """Of its members, and of any voter at its parent."""
        found = await self.operator.statuses(m.name for m in self.register.group(name).members)
        return found | await self.operator.statuses(filter(node_of, voters_among(found.values())))

    async def until(self, goal: str, obstacle: Callable[[], Awaitable[str | None]]) -> None:
        """Wait until nothing is in the way, and now and then tell what is."""
        clock = self.rpc.runtime.clock
        deadline, told_at = clock.monotonic() + self.patience_s, clock.monotonic()
        while True:
            try:
                found = await obstacle()
            except (Unavailable, OutcomeUnknown) as error:
                found = error.message
            if found is None:
                return
            if clock.monotonic() > deadline:
                raise OutcomeUnknown(
                    f"Stopped waiting for {goal} after {self.patience_s:g} s: {found} "
                    "What was begun goes on, and the command can be run again."
                )
            if clock.monotonic() > told_at + TELL_EVERY_S:
                told_at = clock.monotonic()
                self.tell(f"waiting for {goal}: {found}")
            await asyncio.sleep(LOOK_EVERY_S)

    async def until_well(self, name: str, members: Iterable[str] | None = None) -> None:
        """Until those members, or all, serve and hold what the group had committed by then."""
        wanted = list(members or (member.name for member in self.register.group(name).members))
        target: list[int] = []

        async def obstacle() -> str | None:
            statuses = await self.operator.statuses(wanted)
            if unwell := first_unwell(statuses):
                return unwell
            answered = [status for status in statuses.values() if isinstance(status, Status)]
            target[:] = target or [max(status.commit for status in answered)]
            behind = [status.name for status in answered if status.applied < target[0]]
            return f"{behind[0]} is catching up." if behind else None

        await self.until(name, obstacle)


def first_unwell(statuses: Mapping[str, Status | SkerryError]) -> str | None:
    for name, status in statuses.items():
        if isinstance(status, SkerryError):
            return status.message
        if (health := health_of(status)).health != "ok":
            return f"{name}: {health.detail or health.health}."
    return None


def listed(names: Iterable[str]) -> str:
    ordered = sorted(names)
    more = len(ordered) - MAX_NAMED
    return ", ".join(ordered[:MAX_NAMED]) + (f" and {more} more" if more > 0 else "")
