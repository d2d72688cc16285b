"""What becomes of servers' disks, addresses and quota, judged by the hypervisors alone.

No record is read. The judge follows each server's live copy, the one that was last built or worked
on, and is told only what tenants and operators have been answered. Fences are true.
"""

from collections.abc import Callable

from simulation.checks import Violation
from simulation.checks.answers import is_refusal
from simulation.fleet import Reply
from skerry.agent.fake import FakeHypervisor
from skerry.compute.servers.lifecycle import STEPS
from skerry.mapper import replace
from skerry.models.hosts import Guest
from skerry.models.operations import DEPART, RECEIVE, TAKE_OVER
from skerry.models.size import Size

ARRIVING = "resize_finish"
BUILDING = (*(STEPS[verb].task for verb in ("create", "evacuate", "rebuild")), ARRIVING)
HARD_REBOOT = STEPS["hard_reboot"].task


class Disks:
    def __init__(self, hypervisors: list[FakeHypervisor], limit: Size) -> None:
        self._holders = {host.name: held for held in hypervisors for host in held.hosts}
        self._limit = limit
        self.off: set[str] = set()
        self._live: dict[str, str] = {}
        # Servers whose live copy somebody has agreed to replace with another.
        self._given_up: set[str] = set()
        self._deleted: set[str] = set()
        # Those whose tenant has seen them built, and that have lost no copy to a broken disk.
        self._safe: set[str] = set()
        self._damaged: set[str] = set()
        # Those that a tenant has asked to boot, having seen that they have no guest.
        self._to_be_built: set[str] = set()
        # Those whose quota a fence has freed, as they were deleted or unknown to the site.
        self._written_off: set[str] = set()
        self._unheard: set[str] = set()
        self._broken: list[Violation] = []
        for hypervisor in hypervisors:
            self._watch(hypervisor)

    def _watch(self, hypervisor: FakeHypervisor) -> None:
        def place(host: str, wanted: Guest) -> None:
            self._judge(host, wanted)
            FakeHypervisor._place(hypervisor, host, wanted)

        hypervisor._place = place  # type: ignore[method-assign, assignment]

    def copies(self, server_id: str) -> dict[str, Guest]:
        found = {host: held.guest(host, server_id) for host, held in self._holders.items()}
        return {host: guest for host, guest in found.items() if guest}

    def live_host(self, server_id: str) -> str | None:
        host = self._live.get(server_id)
        return host if host in self.copies(server_id) else None

    def seen_built(self, server_id: str) -> None:
        self._safe.add(server_id)

    def asked_to_build(self, server_id: str) -> None:
        self._to_be_built.add(server_id)

    def given_up(self, server_id: str) -> None:
        self._given_up.add(server_id)

    def delete(self, server_id: str, request: Callable[[str], Reply]) -> Reply:
        """It counts from when it is sent, unless it is refused."""
        was_deleted, was_written_off = server_id in self._deleted, server_id in self._written_off
        self._deleted.add(server_id)
        if self.live_host(server_id) in self.off:
            self._written_off.add(server_id)
        if is_refusal(reply := request(server_id)):
            if not was_deleted:
                self._deleted.remove(server_id)
            if not was_written_off:
                self._written_off.discard(server_id)
        return reply

    def restored(self) -> None:
        self._unheard = set(self._holders)

    def fenced(self, host: str) -> None:
        there = {server_id for server_id, live in self._live.items() if live == host}
        self._given_up |= there
        for guest in self._holders[host].guests(host):
            is_new = guest.task in BUILDING and len(self.copies(guest.server_id)) > 1
            if host in self._unheard or guest.server_id in self._deleted or is_new:
                self._written_off.add(guest.server_id)

    def wipe(self, host: str) -> None:
        hypervisor = self._holders[host]
        for guest in hypervisor.guests(host):
            self._damaged.add(guest.server_id)
            if self._live.get(guest.server_id) == host:
                del self._live[guest.server_id]
            FakeHypervisor._place(hypervisor, host, replace(guest, power="absent"))

    def check(self) -> None:
        if self._broken:
            raise self._broken[0]
        for hypervisor in dict.fromkeys(self._holders.values()):
            if hypervisor.overcommit_attempts:
                raise Violation("no host is exceeded", str(hypervisor.overcommit_attempts[0]))

    def check_at_rest(self) -> None:
        """Once every host that is on has had time to hear from its site."""
        self._unheard &= self.off
        running = [
            guest
            for host, held in self._holders.items()
            # Nothing can stop a guest while its hypervisor refuses to.
            if host not in self.off and {host, "*"}.isdisjoint(held.faults.change_fails_on)
            for guest in held.guests(host)
            # A live migration holds these still, and only another instruction could run one.
            if guest.is_on
            and not (guest.power == "paused" and guest.operation in (RECEIVE, DEPART))
        ]
        if len({guest.server_id for guest in running}) < len(running):
            raise Violation("no guest runs twice", str(running))
        addresses = [guest.address for guest in running if guest.address]
        if len(set(addresses)) < len(addresses):
            raise Violation("no address is shared", str(running))

    def _judge(self, host: str, wanted: Guest) -> None:
        """An agent would take an exception for its own, so a violation waits for the next check."""
        try:
            if wanted.power == "absent":
                self._judge_erasure(host, wanted)
            elif wanted.operation is RECEIVE:
                if wanted.power == "running" or host == self.live_host(wanted.server_id):
                    raise Violation("no guest runs twice", f"{wanted} on {host}")
            elif not (
                (wanted.operation.sets_aside or wanted.task == STEPS["resize"].task)
                and self._is_spare(host, wanted)
            ):
                self._judge_quota(wanted)
                self._judge_use(host, wanted)
        except Violation as violation:
            self._broken.append(violation)

    def _is_spare(self, host: str, wanted: Guest) -> bool:
        is_there = host in self.copies(wanted.server_id)
        return is_there and wanted.power == "stopped" and host != self._live.get(wanted.server_id)

    def _judge_erasure(self, host: str, wanted: Guest) -> None:
        server_id, evidence = wanted.server_id, f"{wanted} on {host}"
        if server_id in self._deleted:
            return
        if host == self.live_host(server_id):
            raise Violation("no live disk is erased", evidence)
        if list(self.copies(server_id)) == [host] and server_id in self._safe - self._damaged:
            raise Violation("a disk is erased last", evidence)

    def _judge_use(self, host: str, wanted: Guest) -> None:
        server_id, evidence = wanted.server_id, f"{wanted} on {host}"
        copies, live = self.copies(server_id), self.live_host(server_id)
        is_asked_for = wanted.task == HARD_REBOOT and server_id in self._to_be_built
        if host not in copies and not (wanted.task in BUILDING or is_asked_for):
            raise Violation("no blank disk replaces a lost one", evidence)
        if live and live != host and server_id not in self._given_up | self._deleted:
            has_departed = copies[live].operation is DEPART and copies[live].power != "running"
            if wanted.operation is TAKE_OVER and has_departed:
                pass  # That one stays paused, as nothing else has been applied to it since.
            elif wanted.task != ARRIVING:
                raise Violation("no other disk replaces the live one", f"{evidence}, not {live}")
            elif wanted.is_on and copies[live].is_on and live not in self.off:
                raise Violation("no guest runs twice", f"{evidence} and {live}")
        if live != host:
            self._given_up.discard(server_id)
        self._to_be_built.discard(server_id)
        self._live[server_id] = host

    def _judge_quota(self, wanted: Guest) -> None:
        """Use may be over the limit after a restore, but it may not rise there."""
        sizes = {
            server_id: self.copies(server_id)[host].size
            for server_id in self._live
            if (host := self.live_host(server_id))
        }
        before = sizes.pop(wanted.server_id, Size())
        others = (size for server_id, size in sizes.items() if server_id not in self._written_off)
        use = sum(others, wanted.size)
        had_a_guest = wanted.server_id in self._written_off or before.covers(wanted.size)
        if not (had_a_guest or self._limit.covers(use)):
            raise Violation("no quota is exceeded", f"{wanted} makes {use}, of {self._limit}")
