"""Which members stand in for which.

A server and its stand-ins share one place, which has the id of the first of them. So a stand-in is
spare only while an earlier holder of its place is back, and is otherwise a member like any other.
Every list of members here is oldest first.
"""

from collections.abc import Collection

from skerry.mapper import replace
from skerry.models.servers import Server

# From when a host is down, which is 20 s after it fell silent. An agent's restart takes less.
LOST_AFTER_S = 30.0


def place_to_fill(members: list[Server], lost: Collection[str]) -> str:
    """Of the places that only lost members hold, the one that has waited longest for a stand-in.

    Empty if there is none. The launch then meets a higher count, or replaces a deleted member.
    """
    latest = {_place_of(server): server.id for server in _in_turn(members)}
    held = {_place_of(server) for server in members if server.id not in lost}
    return min(latest.keys() - held, key=latest.__getitem__, default="")


def spare(living: list[Server]) -> set[str]:
    """The ids of those whose place an earlier one of them holds."""
    holders = {_place_of(server): server.id for server in reversed(_in_turn(living))}
    return {server.id for server in living} - {*holders.values()}


def newly_marked(staying: list[Server], wanted: int, unnoted: Collection[str]) -> list[Server]:
    """The stand-ins that 0.7.0 launched, each with the place that it did not store.

    One is the first launch after its server was lost. If an edit of that server has hidden when
    that was, it is the newest that is late enough, of those that no later release has looked at.
    """
    places = [_place_of(server) for server in staying]
    lone = [s for s in staying if places.count(_place_of(s)) == 1]
    heard, found = [s for s in lone if not s.silent_host], list[Server]()
    for silent in (s for s in lone if s.silent_host):
        late = [s for s in heard if s.created_at - silent.created_at >= LOST_AFTER_S * 1000]
        likely = [s for s in late if s.created_at - silent.updated_at >= LOST_AFTER_S * 1000]
        likely += [s for s in reversed(late) if s.id in unnoted]
        if likely and len({*places}) - len(found) > wanted and (stamp := likely[0].in_set):
            heard.remove(likely[0])
            found.append(replace(likely[0], in_set=replace(stamp, place=_place_of(silent))))
    return found


def _in_turn(members: list[Server]) -> list[Server]:
    return sorted(members, key=lambda server: _place_of(server) != server.id)


def _place_of(server: Server) -> str:
    return (server.in_set.place if server.in_set else "") or server.id
