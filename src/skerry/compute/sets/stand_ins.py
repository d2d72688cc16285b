"""Which members stand in for which.

A server and its stand-ins share one place, which has the id of the first of them. So a stand-in is
spare only while an earlier holder of its place is back, and is otherwise a member like any other.
Every list of members here is oldest first.
"""

from collections.abc import Collection

from skerry.models.servers import Server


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


def _in_turn(members: list[Server]) -> list[Server]:
    return sorted(members, key=lambda server: _place_of(server) != server.id)


def _place_of(server: Server) -> str:
    return (server.in_set.place if server.in_set else "") or server.id
