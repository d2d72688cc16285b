"""Launches that wait for rights, and the words in which they are refused."""

import heapq
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice
from random import Random

from msgspec.structs import astuple

from skerry.mapper import Parked, replace
from skerry.models.quota import NOTHING, UNLIMITED
from skerry.models.size import Size
from skerry.quota.asking import Asking
from skerry.quota.notes import Verdict, Want
from skerry.runtime.errors import OverQuota, Refused, Unavailable

_UNITS = ("instances", "cores", "ram")
# A launch gives up this long before the store would end it, whose refusal can name no site.
LAST_WORD_S = 0.1
OPENING_CHECK_S = 0.1
MAX_SITES_NAMED = 10
# A customer repeats its wants more often than this, for as long as they wait.
PROXY_S = 3.0
MAX_PROXIES = 1024
# The most waiting launches that one note names.
MAX_WANTS = 256


@dataclass(slots=True)
class Proxy:
    """Stands in a depot's line for a launch that waits at one of its customers."""

    site: str
    incarnation: int
    ticket: int
    """In that site's own line."""
    done: bool = False
    patience_s: float = PROXY_S


@dataclass(slots=True)
class Waiter:
    """A launch of between `least` and `most` times `unit`."""

    ticket: int
    unit: Size
    least: int
    most: int
    parked: Parked | Proxy
    gives_up_at: float
    refusal: Refused | None = None
    """Its answer, unless the site has rights for it when it next runs."""

    @property
    def size(self) -> Size:
        return self.unit if self.most == 1 else self.unit * self.most

    def parts(self) -> list[Size]:
        """Its least, and the rest in halves, of which a census can pay any number of units."""
        counts, rest = [self.least], self.most - self.least
        while rest > 0:
            counts.append(rest - rest // 2)
            rest //= 2
        return [self.unit * count for count in counts]


@dataclass(slots=True)
class Line:
    """One project's waiting launches at one site, and what the site has asked for.

    They are also kept by size, so that a step works only on those that it can decide.
    """

    first_ticket: int
    last_ticket: int
    waiters: dict[int, Waiter] = field(default_factory=dict)
    """By ticket, oldest first."""
    refused: dict[int, Waiter] = field(default_factory=dict)
    size: Size = NOTHING
    """Of all the waiters."""
    expires_at: float = math.inf
    """None of them gives up before then."""
    asking: Asking = field(default_factory=Asking)
    silent: list[str] | None = None
    """According to the latest verdict."""
    is_direct: bool = False
    """In a pooled project: no depot speaks for it, so it asks the centre itself."""
    _by_size: dict[Size, dict[int, Waiter]] = field(default_factory=dict)
    _by_customer: dict[str, dict[int, Waiter]] = field(default_factory=dict)
    """The proxies, by their tickets at that site."""

    @classmethod
    def begin(cls, random: Random) -> "Line":
        # Random, so that a verdict meant for an earlier line cannot hit a launch in this one.
        ticket = random.getrandbits(61) + 1
        return cls(ticket, ticket)

    def add(self, unit: Size, least: int, most: int, parked: Parked | Proxy, now: float) -> None:
        ticket = self.last_ticket = self.last_ticket + 1
        gives_up_at = now + parked.patience_s - LAST_WORD_S
        self.waiters[ticket] = waiter = Waiter(ticket, unit, least, most, parked, gives_up_at)
        self.expires_at = min(self.expires_at, gives_up_at)
        self._file(waiter)
        if isinstance(parked, Proxy):
            self._by_customer.setdefault(parked.site, {})[parked.ticket] = waiter

    def remove(self, waiter: Waiter) -> None:
        del self.waiters[waiter.ticket]
        self.refused.pop(waiter.ticket, None)
        self._unfile(waiter)
        if isinstance(proxy := waiter.parked, Proxy):
            del self._by_customer[proxy.site][proxy.ticket]

    def resize(self, waiter: Waiter, unit: Size, least: int, most: int) -> None:
        if (unit, least, most) != (waiter.unit, waiter.least, waiter.most):
            self._unfile(waiter)
            waiter.unit, waiter.least, waiter.most = unit, least, most
            self._file(waiter)

    def refuse(self, waiter: Waiter, refusal: Refused) -> None:
        waiter.refusal, self.refused[waiter.ticket] = refusal, waiter

    def renew(self, site: str, wants: list[Want], now: float) -> list[Want]:
        """That customer's other proxies leave the line. Returns the wants that have none."""
        new = {want.ticket: want for want in wants}
        for ticket, waiter in list(self._by_customer.get(site, {}).items()):
            if new.pop(ticket, None):
                waiter.gives_up_at = now + PROXY_S
            else:
                self.remove(waiter)
        return list(new.values())

    def speak_for(self, site: str, incarnation: int, wants: list[Want], now: float) -> None:
        self.is_direct = True
        for want in wants[: max(0, MAX_PROXIES - len(self.waiters))]:
            if want.ticket not in self._by_customer.get(site, ()):
                proxy = Proxy(site, incarnation, want.ticket)
                self.add(want.unit, want.least, want.most, proxy, now)

    def expire(self, until: float, refusal: Callable[[], Refused]) -> None:
        """Refuse those that give up by then, and drop those that have ended otherwise."""
        self.expires_at = math.inf
        for waiter in list(self.waiters.values()):
            if waiter.parked.done:
                self.remove(waiter)
            elif waiter.gives_up_at > until:
                self.expires_at = min(self.expires_at, waiter.gives_up_at)
            elif waiter.refusal is None:
                self.refuse(waiter, refusal())

    def ready(self, idle: Size) -> tuple[dict[int, Waiter], Size]:
        """Those that can run with these rights, oldest first, and the rights that they leave."""
        queues = [iter(each.values()) for size, each in self._by_size.items() if idle.covers(size)]
        heads, ready = sorted(((w := next(each)).ticket, w, each) for each in queues), {}
        while heads:
            ticket, waiter, queue = heapq.heappop(heads)
            if idle.covers(size := waiter.size):
                ready[ticket], idle = waiter, idle - size
                if following := next(queue, None):
                    heapq.heappush(heads, (following.ticket, following, queue))
        return ready, idle

    def decided(self, idle: Size) -> list[Waiter]:
        """Those that can run or are refused, oldest first."""
        return [waiter for _, waiter in sorted((self.ready(idle)[0] | self.refused).items())]

    def short(self, idle: Size) -> tuple[list[Waiter], Size]:
        """The oldest of the others, and the rights that are left."""
        ready, idle = self.ready(idle)
        oldest = islice(self.waiters.values(), MAX_WANTS + len(ready) + len(self.refused))
        return [w for w in oldest if not (w.refusal or w.ticket in ready)][:MAX_WANTS], idle

    def judge(self, verdict: Verdict, site: str, used: Size, project_id: str) -> dict[str, Verdict]:
        """`site` and `used` are this site's own. Returns what its customers must be told."""
        if not self.first_ticket <= verdict.ticket <= self.last_ticket:
            return {}
        self.silent, limit, kept = verdict.silent, verdict.limit, verdict.kept
        own = NOTHING if verdict.is_whole else used
        whole, tickets = verdict.elsewhere + own, dict[str, int]()
        has_silent = verdict.silent or verdict.is_hopeless
        room = NOTHING if has_silent or limit is None else limit.beyond(whole)
        queues = [each for size, each in self._by_size.items() if not room.covers(size)]
        for waiter in [w for each in queues for w in each.values() if w.ticket <= verdict.ticket]:
            proxy = waiter.parked if isinstance(waiter.parked, Proxy) else None
            owner, most = proxy.site if proxy else site, waiter.most
            asked, taken = waiter.unit * waiter.least, whole - kept.get(owner, NOTHING)
            if limit is not None and not limit.beyond(taken).covers(asked):
                reserves = [name for name in verdict.reserves if name != owner]
                self.refuse(waiter, _over_quota(asked, taken, limit, reserves))
            elif verdict.is_hopeless:
                self.refuse(waiter, unreachable(project_id, verdict.silent))
            elif limit is not None:
                fitting = waiter.unit.times_in(limit - taken, most)
                self.resize(waiter, waiter.unit, waiter.least, fitting)
            if proxy and (waiter.refusal or waiter.most != most or verdict.silent):
                # Every launch with an earlier ticket there arrived before this one.
                tickets[owner] = max(proxy.ticket, tickets.get(owner, 0))
        onward = replace(verdict, elsewhere=whole, reserves=list(kept), is_whole=True)
        return {name: replace(onward, ticket=t, is_pursued=False) for name, t in tickets.items()}

    def _file(self, waiter: Waiter) -> None:
        self._by_size.setdefault(size := waiter.size, {})[waiter.ticket] = waiter
        self.size += size

    def _unfile(self, waiter: Waiter) -> None:
        del self._by_size[size := waiter.size][waiter.ticket]
        if not self._by_size[size]:
            del self._by_size[size]
        self.size -= size


def _over_quota(asked: Size, taken: Size, limit: Size, reserves: list[str]) -> Refused:
    short = [
        (unit, f"{unit}: requested {wanted}, but only {max(0, most - gone)} of {most} are free")
        for unit, wanted, gone, most in zip(
            _UNITS, *map(astuple, (asked, taken, limit)), strict=True
        )
        if wanted > max(0, most - gone) and most < UNLIMITED
    ]
    reserved = f" Part of it is kept by the reserve at {_named(reserves)}." if reserves else ""
    return OverQuota(
        f"Quota exceeded for {'; '.join(text for _, text in short)}.{reserved} Nothing was done. "
        "Delete or shrink a server, or ask an admin to raise the limit.",
        units=[unit for unit, _ in short],
        reserves=reserves,
        free=astuple(limit - taken),
    )


def unopened(site: str) -> Refused:
    return Unavailable(
        f"{site} is new, and takes no server until every region has heard "
        "that it serves. Nothing was done. `skerry doctor` says which is out of reach."
    )


def unreachable(project_id: str, groups: list[str]) -> Refused:
    cause = f"{_named(groups)} did not answer" if groups else "the rest were not gathered in time"
    return Unavailable(
        f"Cannot check the quota of project {project_id}: this site holds too few of its rights, "
        f"and {cause}. Nothing was done. Try again later. An admin can "
        "raise the limit, or reserve part of it for this site, unless `skerry doctor` says that "
        "its region is recovering its quota rights.",
        sites=groups,
    )


def _named(groups: list[str]) -> str:
    more = len(groups) - MAX_SITES_NAMED
    return ", ".join(groups[:MAX_SITES_NAMED]) + f" and {more} more" * (more > 0)
