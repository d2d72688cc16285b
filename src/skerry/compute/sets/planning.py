"""What a site should do next about one set. It writes nothing, and reads no clock.

The rules, of which the first that applies wins:

1. A copy of the set that may be older than its members decides nothing.
2. Members beyond the count are deleted: the dead, spare stand-ins, and then the least useful.
3. If the template cannot be launched, nothing else is touched.
4. A dead member is deleted, and one whose guest stopped by itself is started.
5. Missing members are launched. One that is being deleted counts until it is gone.
6. Members of an older template are deleted, as far as `max_unavailable` allows. If the launch of
   rule 5 did not fit, this comes first, as it may free the quota or the room.

A locked member is never touched. Nor is one that waits for a silent host, as its guest may run.
After a restore, that includes one of which a fenced host may have a later record, with a lock.
"""

from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import astuple

from skerry.compute.claims import claim_on, claims_of, host_named, is_declared_off
from skerry.compute.launching import demands
from skerry.compute.servers import history
from skerry.compute.servers.lifecycle import DELETING
from skerry.compute.sets import members, stand_ins, templates, user_data
from skerry.compute.steps.stage import is_awaited
from skerry.directory.standing import awaited_for
from skerry.mapper import Homes, Reader
from skerry.models.directory import Flavor
from skerry.models.hosts import Host
from skerry.models.operations import CREATE, HARD_REBOOT, REBOOT, SNAPSHOT, START, STOP
from skerry.models.server_sets import ServerSet, Template
from skerry.models.servers import Server, ServerFlavor
from skerry.models.size import Size

_SET_THE_POWER = ("create", "start", "stop", "reboot")
_AT_REST = ("SHUTOFF", "PAUSED", "SUSPENDED")
_UNKNOWN = "The site has no record of the set."
_RESTORED = "The site was restored, and waits to hear from the regions whether the set has changed."
_WENT_BACK = (
    "A restore of its region took the set back to before some of these servers were made. Check "
    "the set, and confirm it with a PUT."
)
_ALTERED = (
    "Server {} was resized or rebuilt, and differs from the template. Change it back, or delete it "
    "to have it replaced."
)
_FORMER_SIZE = (
    "Server {} has the size that its flavor had before that was made again. Delete it to have it "
    "replaced, or give the template a flavor with another id."
)
_LACKS_USER_DATA = "The site has yet to get the set's user data from its region."
_ROLLING = "It is replacing servers of an older template."


class Timing(Struct, frozen=True, array_like=True):
    """What the leader has timed. A new one begins again, so a step can be late but never early."""

    # Members that have been ACTIVE for the set's `min_ready_s`.
    ready: tuple[str, ...] = ()
    # Members whose host has been silent for so long that others may stand in for them.
    lost: tuple[str, ...] = ()
    may_repair: bool = False
    # Its last launch was refused for want of quota or room.
    lacks_room: bool = False
    # What the project had left, if it was for want of quota.
    free_quota: Size | None = None


class Plan(NamedTuple):
    # Why the site is not as the set says. None if it is.
    reason: str | None = None
    launches: int = 0
    deletes: tuple[Server, ...] = ()
    starts: tuple[Server, ...] = ()
    is_repair: bool = False
    # Whether this is more than the usual wait for a boot, a delete or a roll.
    is_trouble: bool = False
    # As in `SetStamp.place`, for a launch.
    place: str = ""
    # Stand-ins to store again, with their places.
    marks: tuple[Server, ...] = ()
    # `SetMember.filled` is out of date. Any other work sees to that too.
    recounts: bool = False
    # What to note as that, if the members have no count and the plan does not take it to be full.
    filled: int = 0

    @property
    def has_work(self) -> bool:
        return bool(self.launches or self.deletes or self.starts or self.marks or self.recounts)


def is_active(server: Server) -> bool:
    return server.status == "ACTIVE" and server.task != DELETING and not server.silent_host


def _is_larger(old: ServerFlavor, new: ServerFlavor) -> bool:
    return old.shape.covers(new.shape) and old.size != new.size


class SetAtSite:
    """Like its reader, it is valid until the next await."""

    def __init__(self, homes: Homes, reader: Reader, set_id: str) -> None:
        site, self._topology, self._id = homes.site, homes.topology, set_id
        self._reader, self.members = reader, members.of(reader, set_id)
        stored = reader.get(ServerSet, set_id)
        self.wish = wish = stored and user_data.as_held(reader, stored)
        self.wanted = wish.wanted_at(site) if wish else 0
        self.is_here = bool(self.members or self.wanted)
        self._is_current = members.made_from(wish.template if wish else Template())
        self._noted = members.filled(reader, set_id)
        noted = (self._noted[s.id] or self.wanted for s in self.members)
        self.filled = min(self.wanted, max([len(self._noted), *noted]))

    def plan(self, timing: Timing) -> Plan:
        homed = (self._id, self.wish.user_id) if self.wish else (self._id,)
        if any(awaited_for(self._reader, self._topology, each) for each in homed):
            return Plan(_RESTORED, is_trouble=True)
        if (wish := self.wish) is None:
            return Plan(_UNKNOWN, is_trouble=True)
        if any(s.in_set and s.in_set.changed > wish.changed for s in self.members):
            return Plan(_WENT_BACK, is_trouble=True)
        staying = [s for s in self.members if s.task != DELETING]
        unnoted = {server_id for server_id, count in self._noted.items() if not count}
        is_over = 0 < self.wanted < len(staying)
        if is_over and (marks := stand_ins.newly_marked(staying, self.wanted, unnoted)):
            return Plan("It is noting which servers stand in for others.", marks=tuple(marks))
        heard = [s for s in staying if not (self.wanted and self.is_silent(s))]
        free = sorted(reversed([s for s in heard if not s.locked]), key=self._worth)
        if surplus := self._surplus(wish, heard, free):
            return Plan("It is deleting servers that it no longer needs.", deletes=surplus)
        if self.wanted and wish.template.hidden:
            return Plan(_LACKS_USER_DATA, is_trouble=True)
        if self.wanted and (obstacle := templates.obstacle(self._reader, wish)):
            return Plan(obstacle, is_trouble=True)

        dead, fallen = tuple(filter(self._is_dead, free)), tuple(filter(self._has_fallen, free))
        if (dead or fallen) and timing.may_repair:
            return Plan(self._why((*dead, *fallen)[0]), 0, dead, fallen, True, True)
        counted = [s for s in self.members if not (s.id in timing.lost and self._is_away(s))]
        missing = min(self.wanted - len(counted), 2 * self.wanted - len(self.members))
        may_roll = missing <= 0 or timing.lacks_room
        if may_roll and (roll := self._roll(wish, timing, counted, free)).deletes:
            return roll
        if missing > 0:
            return self._launching(missing, {s.id for s in self.members} - {s.id for s in counted})
        recounts = self.filled > 0 and any(self._noted[s.id] != self.filled for s in self.members)
        return self._waiting(wish, counted)._replace(recounts=recounts)

    def _launching(self, missing: int, lost: set[str]) -> Plan:
        reason = f"It has yet to launch {missing}."
        if (vacant := self.wanted - len(self.members)) > 0:
            return Plan(reason, vacant, is_trouble=True)
        return Plan(reason, 1, is_trouble=True, place=stand_ins.place_to_fill(self.members, lost))

    def _spare(self, heard: list[Server]) -> set[str]:
        """A locked member that has failed is never mended, so its stand-in is still needed."""
        gone = {s.id for s in heard if self._is_dead(s) or (s.locked and self._is_broken(s))}
        return stand_ins.spare([s for s in heard if s.id not in gone])

    def _surplus(
        self, wish: ServerSet, heard: list[Server], free: list[Server]
    ) -> tuple[Server, ...]:
        """No other makes way for a locked member that has failed, or is a spare stand-in."""
        spare = self._spare(heard)
        useful = [s for s in heard if not (s.locked and (s.id in spare or self._is_broken(s)))]
        if (count := len(useful) - self.wanted) <= 0:
            return ()
        # 0.7.0 marked no stand-in. But after a launch under this very count, one is the cause.
        if any(s.in_set and s.in_set.changed == wish.changed for s in self.members):
            free = sorted(free, key=lambda s: s.status in _AT_REST and not self._is_broken(s))
        first = [s for s in free if self._is_dead(s)]
        first += [s for s in reversed(heard) if s.id in spare and not s.locked]
        return (*first, *(s for s in free if s not in first))[:count]

    def _roll(
        self, wish: ServerSet, timing: Timing, counted: list[Server], free: list[Server]
    ) -> Plan:
        """Only once every server of the new template is ready, so one failure stops the roll."""
        new = list(filter(self._is_current, counted))
        if any(s.task == DELETING for s in counted):
            return Plan()
        if not all(is_active(s) and s.id in timing.ready for s in new):
            return Plan()
        old = [s for s in free if not self._is_current(s)]

        def within(places: int, old: list[Server]) -> Plan:
            down = places - sum(map(self._is_serving, counted))
            # Those that are down already go first, and cost nothing more.
            room = wish.max_unavailable - down + sum(not self._is_serving(s) for s in old)
            return Plan(_ROLLING, deletes=tuple(old[: max(0, room)]))

        stored = self._reader.get(Flavor, wish.template.flavor_id)
        if (count := len(self.members)) >= self.wanted or stored is None:
            return within(self.wanted, old)
        # A launch does not fit. Places that were never filled must not keep a larger server from
        # making room. No other goes while a successor is missing, as its own would not fit either.
        flavor = demands.promised(stored)
        in_the_way = [s for s in old if self._is_in_the_way(s, flavor, timing)]
        larger = [s for s in old if s in in_the_way or _is_larger(s.flavor, flavor)]
        others = old if count >= self.filled else []
        plans = [within(self.filled, larger), within(self.wanted, others)]
        if not any(self._noted.values()):
            # 0.7.0 kept no count. If these places were filled once, only this can fill them again.
            plans.append(within(count, in_the_way)._replace(filled=count))
        return next((plan for plan in plans if plan.deletes), Plan())

    def _is_in_the_way(self, server: Server, new: ServerFlavor, timing: Timing) -> bool:
        """Its successor would fit in its place, and leave more of all that is lacking."""
        if timing.free_quota is not None:
            amounts = map(astuple, (timing.free_quota, server.flavor.size, new.size))
        elif host := self._reader.get(Host, server.host or ""):
            amounts = map(astuple, (host.free, server.flavor.shape, new.shape))
        else:
            return False
        gains = [
            held > needed and free + held >= needed
            for free, held, needed in zip(*amounts, strict=True)
            if free < needed
        ]
        return bool(gains) and all(gains)

    def _waiting(self, wish: ServerSet, counted: list[Server]) -> Plan:
        odd = [s for s in self.members if not self._is_serving(s)]
        if broken := list(filter(self._is_broken, odd)):
            return Plan(self._why(broken[0]), is_trouble=True)
        if odd:
            silent = list(filter(self.is_silent, odd))
            is_short = len(self.members) - len(silent) < self.wanted
            return Plan(self._why((*silent, *odd)[0]), is_trouble=is_short)
        is_surplus = len(counted) > self.wanted
        unwanted = [s for s in counted if is_surplus or not self._is_current(s)]
        if is_surplus and (spare := self._spare(counted)):
            unwanted = [s for s in counted if s.id in spare]
        if unwanted and all(s.locked for s in unwanted):
            return Plan(f"Server {unwanted[0].id} is locked, so it cannot be deleted.")
        if unwanted:
            return Plan("It waits for its new servers to stay ACTIVE.")
        if altered := [s for s in counted if members.is_altered(s, wish.template)]:
            return Plan(_ALTERED.format(altered[0].id))
        flavor = self._reader.get(Flavor, wish.template.flavor_id)
        outsized = [s for s in counted if members.has_former_size(s, flavor)]
        return Plan(_FORMER_SIZE.format(outsized[0].id) if outsized else None)

    def _why(self, server: Server) -> str:
        if server.task == DELETING:
            state = "is being deleted."
        elif self._is_fenced(server):
            state = "is on a host that is out of service."
        elif server.silent_host:
            state = "is on a host that does not answer."
        elif self._awaits_silent_host(server):
            state = "is being moved, and waits for a host that does not answer."
        elif server.status == "ERROR":
            state = f"has failed: {server.fault.message}" if server.fault else "has failed."
        elif self._has_fallen(server):
            state = "has stopped by itself."
        else:
            state = f"is in the status {server.status}."
        return f"{'Locked server' if server.locked else 'Server'} {server.id} {state}"

    def _worth(self, server: Server) -> tuple[bool, bool, bool]:
        return not self._is_dead(server), self._is_serving(server), self._is_current(server)

    def _is_fenced(self, server: Server) -> bool:
        host = self._reader.get(Host, server.host) if server.host else None
        return host is not None and is_declared_off(self._reader, host)

    def is_silent(self, server: Server) -> bool:
        is_on_one = bool(server.silent_host) and not self._is_fenced(server)
        return is_on_one or self._awaits_silent_host(server)

    def _awaits_silent_host(self, server: Server) -> bool:
        held = claims_of(self._reader, server) if server.move else []
        return any(is_awaited(server, c) and not host_named(self._reader, c.host).up for c in held)

    def _is_away(self, server: Server) -> bool:
        """One on a fenced host is deleted and replaced instead, unless it is locked."""
        return self.is_silent(server) or (server.locked and bool(server.silent_host))

    def _is_serving(self, server: Server) -> bool:
        return is_active(server) and not self._is_fenced(server)

    def _is_broken(self, server: Server) -> bool:
        return self._is_dead(server) or self._has_fallen(server)

    def _is_dead(self, server: Server) -> bool:
        return server.task is None and (server.status == "ERROR" or self._is_fenced(server))

    def _has_fallen(self, server: Server) -> bool:
        """Its guest is off, and nobody asked for that."""
        if server.status != "SHUTOFF" or server.task or self._is_fenced(server):
            return False
        claim = claim_on(self._reader, server.host, server.id) if server.host else None
        if claim is None or (told := claim.guest) is None:
            return False
        # A guest that a restore finds has the operation of its last order, but not its power.
        if told.operation in (CREATE, START, STOP, REBOOT, HARD_REBOOT):
            return told.operation is not STOP
        restored_at = self._reader.restored_at
        # A snapshot withdraws its order if the guest halts meanwhile.
        is_withdrawn = not claim.instructed_at and told.generation > restored_at
        if told.power != "stopped" or (told.operation is SNAPSHOT and is_withdrawn):
            return True
        # It was off before that order. Only a history that no restore has taken back says why.
        if restored_at and not members.has_whole_history(self._reader, server):
            return False
        past = [each.action for each in history.actions_of(self._reader, server)]
        return next((a for a in reversed(past) if a in _SET_THE_POWER), "stop") != "stop"
