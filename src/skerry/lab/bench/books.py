"""What one tenant knows of its VMs, and so which answers would break a promise.

Every test here is one-sided: a call overlaps others, so an answer is wrong only if no order of the
overlapping calls explains it. Times are this process's monotonic seconds.
"""

import math
import operator
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import takewhile

import msgspec

from skerry.lab.bench.totals import ASKED, CHARGED, FREED, RELEASED, Totals
from skerry.lab.bench.traces import Amount
from skerry.lab.bench.workload import RAM_MB_PER_CORE, Tenant

NEVER = math.inf
REMEMBER_GONE_S = 60.0
# Listings are ordered by each site's wall clock, and sites on separate machines differ a little.
CLOCK_SKEW_S = 1.0


@dataclass(slots=True)
class Vm:
    id: str
    site: int
    cores: int
    sent_at: float
    acked_at: float
    active_at: float = NEVER
    delete_sent_at: float = NEVER
    gone_at: float = NEVER
    # None unless a resize may be under way; then the other size.
    other_cores: int | None = None
    resized_at: float = -NEVER
    ram_mb_a_core: int = RAM_MB_PER_CORE

    def amount(self, instances: int, cores: int) -> Amount:
        """So many cores, with the RAM that goes with them in this VM."""
        return Amount(instances, cores, cores * self.ram_mb_a_core)


class _Flavor(msgspec.Struct, gc=False):
    vcpus: int


class Shown(msgspec.Struct, gc=False):
    id: str
    status: str
    tenant_id: str
    flavor: _Flavor
    site: str = msgspec.field(name="OS-EXT-AZ:availability_zone")


class Books:
    def __init__(
        self, tenant: Tenant, project_id: str, token: str, sends_keys: bool = False
    ) -> None:
        self.tenant, self.project_id, self.token = tenant, project_id, token
        self.sends_keys = sends_keys
        # When the last poll that was answered in full was sent.
        self.polled_at = -NEVER
        # In the order of their acknowledgements.
        self.live: dict[str, Vm] = {}
        self.base: list[Vm] = []
        self.recent: deque[Vm] = deque(maxlen=math.ceil(tenant.mean_vms / 20))
        self.unknown_launches = 0
        # Resizes that failed reads hid from the load, each with the status that it must reach.
        self.unseen_resizes: list[tuple[Vm, str]] = []
        self.sites_used: set[int] = set()
        self._limits = tenant.limits
        self.listed: set[str] = set()
        self._gone: dict[str, Vm] = {}
        self._gone_order: deque[Vm] = deque()
        self._totals = tenant.totals or Totals()

    def ask(self, amount: Amount) -> list[int]:
        """Note a request for quota. The result is for `had_room`."""
        self._totals.add(ASKED, amount)
        return self._totals.read(FREED)

    def free(self, amount: Amount) -> None:
        self._totals.add(FREED, amount)

    def had_room(self, freed_before: list[int]) -> bool:
        """Whether the quota had room for a request all through its wait."""
        return self._fits(map(operator.sub, self._totals.read(ASKED), freed_before))

    def has_room_for(self, amount: Amount) -> bool:
        """Even if every launch that is under way or unknown takes its quota."""
        freed = self._totals.read(FREED)
        return self.had_room([*map(operator.sub, freed, amount)])

    def charge(self, amount: Amount) -> str | None:
        """Note what is certainly charged, or if it is negative, what may no longer be."""
        if min(amount) < 0:
            self._totals.add(RELEASED, Amount(*map(operator.neg, amount)))
            return None
        self._totals.add(CHARGED, amount)
        # In this order, what other processes add meanwhile can only lower the result.
        held = Amount(*map(operator.sub, self._totals.read(CHARGED), self._totals.read(RELEASED)))
        return None if self._fits(held) else f"{self.project_id} holds {held}, past its quota"

    def note_gone(self, vm: Vm, now: float) -> None:
        vm.gone_at = now
        self.note_deleted(vm)

    def note_deleted(self, vm: Vm) -> None:
        """Its quota counts as free from now on, and the closing audit must not find it."""
        self.free(vm.amount(1, max(vm.cores, vm.other_cores or 0)))
        self._gone[vm.id] = self.live.pop(vm.id)
        self._gone_order.append(vm)
        while self._gone_order[0].delete_sent_at < vm.delete_sent_at - REMEMBER_GONE_S:
            del self._gone[self._gone_order.popleft().id]

    def fault_in_status(self, vm: Vm, shown: Shown | None, site: str, sent_at: float) -> str | None:
        if shown is None:
            return f"{vm.id} was acknowledged but is 404" if vm.delete_sent_at == NEVER else None
        if (shown.id, shown.tenant_id, shown.site) != (vm.id, self.project_id, site):
            return f"asked for {vm.id} at {site} and got {shown}"
        if shown.status == "UNKNOWN":
            return None
        if vm.gone_at < sent_at:
            return f"{vm.id} is {shown.status} after a 404"
        if shown.status == "ERROR" or (shown.status == "BUILD" and vm.active_at < sent_at):
            return f"{vm.id} went to {shown.status}"
        if vm.other_cores is None and vm.resized_at < sent_at and shown.flavor.vcpus != vm.cores:
            return f"{vm.id} has {shown.flavor.vcpus} cores, not {vm.cores}"
        return None

    def fault_in_listing(
        self, rows: list[Shown], limit: int, marker: str, true_at: float, every_site_fresh: bool
    ) -> str | None:
        """`true_at` is when the request was sent, less the age that the answer gave.

        However short it is, a page answers for every VM up to its last row and its `next` link's
        `marker`, and with no link or no row for all.
        """
        ids = {row.id for row in rows}
        if len(ids) != len(rows) or len(rows) > limit:
            return f"a page of {limit} has {len(rows)} rows, {len(ids)} of them distinct"
        if (fault := self._fault_in_rows(rows, true_at, is_poll=False)) or not every_site_fresh:
            return fault
        newer_than = -NEVER
        if marker and rows:
            from_end = (row.id for row in reversed(rows))
            newer_than = min(self._first_ack([marker]), self._first_ack(from_end)) + CLOCK_SKEW_S
        for vm in reversed(self.live.values()):
            if vm.acked_at < newer_than:
                break
            is_due = vm.sent_at > newer_than and vm.acked_at < true_at
            if is_due and vm.id not in ids and vm.delete_sent_at == NEVER:
                return f"{vm.id} is missing, {true_at - vm.acked_at:.3f} s past the stated age"
        return None

    def fault_in_poll(
        self, rows: list[Shown], since: float, true_at: float, every_site_fresh: bool
    ) -> str | None:
        """The rows are those of all its pages, and `true_at` is the earliest of theirs."""
        ids = {row.id for row in rows}
        if len(ids) != len(rows):
            return f"a poll has {len(rows)} rows, {len(ids)} of them distinct"
        if (fault := self._fault_in_rows(rows, true_at, is_poll=True)) or not every_site_fresh:
            return fault
        since += CLOCK_SKEW_S
        for vm in takewhile(lambda vm: vm.acked_at > since, reversed(self.live.values())):
            if since < vm.sent_at and vm.acked_at < true_at and vm.id not in ids:
                return f"a poll lost the launch of {vm.id}"
        for vm in takewhile(lambda vm: vm.gone_at > since, reversed(self._gone_order)):
            if since < vm.delete_sent_at and vm.gone_at < true_at and vm.id not in ids:
                return f"a poll lost the deletion of {vm.id}"
        return None

    def _fault_in_rows(self, rows: list[Shown], true_at: float, is_poll: bool) -> str | None:
        for row in rows:
            vm = self.live.get(row.id) or self._gone.get(row.id)
            if row.tenant_id != self.project_id:
                return f"a listing of {self.project_id} shows {row}"
            if vm is None or row.status == "UNKNOWN":
                continue
            if row.status == "DELETED":
                if not is_poll or vm.delete_sent_at == NEVER:
                    return f"{vm.id} is listed as DELETED"
            elif vm.gone_at < true_at or (row.status == "BUILD" and vm.active_at < true_at):
                return f"{vm.id} is listed as {row.status}, which is older than the stated age"
        return None

    def _first_ack(self, ids: Iterable[str]) -> float:
        """Of the first of these that is known."""
        known = (self.live.get(each) or self._gone.get(each) for each in ids)
        return next((vm.acked_at for vm in known if vm), NEVER)

    def _fits(self, used: Iterable[int]) -> bool:
        return all(map(operator.le, used, self._limits))
