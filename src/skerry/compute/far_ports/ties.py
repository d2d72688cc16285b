"""Which hosts of two sites know each other's ports of one project. Nothing here does any I/O.

A tie begins when a guest sends to the other host, and lasts while they trade packets. Each site
keeps its own list, and takes whatever is later from the other's, so either can forget its own.
"""

from collections.abc import Callable, Iterable

from skerry.models.far_ports import EVERY_HOST, FarSite, Tie

TIE_LASTS_MS = 900_000
# A tie in use is written again this seldom.
RENEW_AFTER_MS = 300_000

# A tie as one site tells it to the other: the teller's host, the other's, and its age in ms.
Told = tuple[str, str, int]


def is_whole(far: FarSite) -> bool:
    return any(tie.own == EVERY_HOST for tie in far.ties)


def far_hosts(far: FarSite) -> tuple[str, ...] | None:
    """None for all."""
    return None if is_whole(far) else tuple(sorted({tie.far for tie in far.ties}))


def own_hosts(far: FarSite) -> tuple[str, ...] | None:
    return None if is_whole(far) else tuple(sorted({tie.own for tie in far.ties}))


def is_recent(far: FarSite | None, own: str, other: str, now_ms: int) -> bool:
    stamps = (
        tie.used_ms for tie in (far.ties if far else ()) if (tie.own, tie.far) == (own, other)
    )
    return any(abs(now_ms - used_ms) < RENEW_AFTER_MS for used_ms in stamps)


def renewed(ties: Iterable[Tie], new: Tie) -> tuple[Tie, ...]:
    return *(tie for tie in ties if (tie.own, tie.far) != (new.own, new.far)), new


def as_told(ties: Iterable[Tie], has_ports: Callable[[str], bool], now_ms: int) -> list[Told]:
    lasting = (tie for tie in ties if tie.own == EVERY_HOST or has_ports(tie.own))
    return [(tie.own, tie.far, abs(now_ms - tie.used_ms) if tie.used_ms else 0) for tie in lasting]


def merged(
    ties: Iterable[Tie], told: Iterable[Told], is_needed: Callable[[Tie], bool], now_ms: int
) -> tuple[Tie, ...]:
    """Without those that have lapsed. One of 0.8.0 has no date, and gets its first."""
    used = {(tie.own, tie.far): tie.used_ms or now_ms for tie in ties}
    for other, own, age_ms in told:
        # Or the time on the way would renew it, back and forth.
        if now_ms - max(age_ms, 0) > used.get((own, other), 0) + RENEW_AFTER_MS // 2:
            used[own, other] = now_ms - max(age_ms, 0)
    found = (Tie(*hosts, at) for hosts, at in used.items() if abs(now_ms - at) < TIE_LASTS_MS)
    return tuple(tie for tie in found if tie.own == EVERY_HOST or is_needed(tie))
