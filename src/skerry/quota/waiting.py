"""Launches that wait for rights, and the words in which they are refused."""

from dataclasses import dataclass, field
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
    """One project's waiting launches at one site, oldest first, and what the site has asked for."""

    first_ticket: int
    last_ticket: int
    waiters: list[Waiter] = field(default_factory=list)
    size: Size = NOTHING
    """Of all the waiters."""
    asking: Asking = field(default_factory=Asking)
    silent: list[str] | None = None
    """According to the latest verdict."""
    is_direct: bool = False
    """In a pooled project: no depot speaks for it, so it asks the centre itself."""

    @classmethod
    def begin(cls, random: Random) -> "Line":
        # Random, so that a verdict meant for an earlier line cannot hit a launch in this one.
        ticket = random.getrandbits(61) + 1
        return cls(ticket, ticket)

    def add(self, unit: Size, least: int, most: int, parked: Parked | Proxy, now: float) -> None:
        self.last_ticket += 1
        gives_up_at = now + parked.patience_s - LAST_WORD_S
        self.waiters.append(Waiter(self.last_ticket, unit, least, most, parked, gives_up_at))
        self.size += self.waiters[-1].size

    def proxies(self) -> list[tuple[Waiter, Proxy]]:
        return [(each, each.parked) for each in self.waiters if isinstance(each.parked, Proxy)]

    def renew(self, site: str, wants: list[Want], now: float) -> list[Want]:
        """That customer's other proxies leave the line. Returns the wants that have none."""
        new = {want.ticket: want for want in wants}
        for waiter, proxy in self.proxies():
            if proxy.site == site:
                proxy.done, waiter.gives_up_at = not new.pop(proxy.ticket, None), now + PROXY_S
        self.drop_done()
        return list(new.values())

    def speak_for(self, site: str, incarnation: int, wants: list[Want], now: float) -> None:
        self.is_direct = True
        for want in wants[: max(0, MAX_PROXIES - len(self.waiters))]:
            self.add(want.unit, want.least, want.most, Proxy(site, incarnation, want.ticket), now)

    def drop_done(self) -> None:
        if any(waiter.parked.done for waiter in self.waiters):
            self.keep([waiter for waiter in self.waiters if not waiter.parked.done])

    def keep(self, waiters: list[Waiter]) -> None:
        self.waiters, self.size = waiters, sum((waiter.size for waiter in waiters), NOTHING)

    def sort_out(self, idle: Size) -> tuple[list[Waiter], Size]:
        """Those that cannot run with these rights, and the rights that the others leave."""
        short = []
        for waiter in self.waiters:
            if idle.covers(size := waiter.size):
                idle -= size
            elif waiter.refusal is None:
                short.append(waiter)
        return short, idle

    def await_opening(self, site: str, now: float) -> bool:
        """True if a launch has run out of time."""
        self.asking.overdue_at = now + OPENING_CHECK_S
        for waiter in self.waiters:
            if now >= waiter.gives_up_at:
                waiter.refusal = Unavailable(
                    f"{site} is new, and takes no server until every region has heard "
                    "that it serves. Nothing was done. `skerry doctor` says which is out of reach."
                )
        return any(waiter.refusal for waiter in self.waiters)

    def judge(self, verdict: Verdict, site: str, used: Size, project_id: str) -> dict[str, Verdict]:
        """`site` and `used` are this site's own. Returns what its customers must be told."""
        if not self.first_ticket <= verdict.ticket <= self.last_ticket:
            return {}
        self.silent, limit, kept = verdict.silent, verdict.limit, verdict.kept
        own = NOTHING if verdict.is_whole else used
        whole, tickets = verdict.elsewhere + own, dict[str, int]()
        for waiter in self.waiters:
            if waiter.ticket > verdict.ticket:
                break
            proxy = waiter.parked if isinstance(waiter.parked, Proxy) else None
            owner, most = proxy.site if proxy else site, waiter.most
            asked, taken = waiter.unit * waiter.least, whole - kept.get(owner, NOTHING)
            if limit is not None and not limit.beyond(taken).covers(asked):
                reserves = [name for name in verdict.reserves if name != owner]
                waiter.refusal = _over_quota(asked, taken, limit, reserves)
            elif verdict.is_hopeless:
                waiter.refusal = unreachable(project_id, verdict.silent)
            elif limit is not None:
                waiter.most = waiter.unit.times_in(limit - taken, waiter.most)
            if proxy and (waiter.refusal or waiter.most != most or verdict.silent):
                # Every launch with an earlier ticket there arrived before this one.
                tickets[owner] = max(proxy.ticket, tickets.get(owner, 0))
        self.keep(self.waiters)
        onward = replace(verdict, elsewhere=whole, reserves=list(kept), is_whole=True)
        return {name: replace(onward, ticket=t, is_pursued=False) for name, t in tickets.items()}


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
