"""Whether this region may decide in a hash slot, as a transaction must see it."""

import asyncio
from functools import partial
from typing import Any

from skerry.mapper import Homes, Reader, RecordChange
from skerry.models.moves import Closure, Handover, Inheritance, Uncounted
from skerry.recovery.chores import Chore, restarting
from skerry.runtime.errors import Unavailable


def inheritance_in(reader: Reader, region: str) -> Inheritance | None:
    """Going back in time ends it, as the region may have forgotten that it had lost to another."""
    found = reader.get(Inheritance, region)
    return found if found and found.epoch == reader.restored_at else None


def _is_closed(homes: Homes, reader: Reader, slot: int) -> bool:
    found, term = reader.get(Closure, homes.group), homes.topology.slots.term(slot)
    return found is not None and any(m.term > term and slot in m.slots for m in found.moves)


def holds(homes: Homes, reader: Reader, id_or_name: str) -> bool:
    slots = homes.topology.slots
    slot = slots.slot_of(id_or_name)
    if slots.home(slot) != homes.group or _is_closed(homes, reader, slot):
        return False
    coming = inheritance_in(reader, homes.group)
    return coming is None or slot not in coming.slots


def require_home(homes: Homes, reader: Reader, id_or_name: str) -> None:
    """`Homes` repeats a call that this refuses, at the region that it names."""
    if not holds(homes, reader, id_or_name):
        slots = homes.topology.slots
        raise Unavailable(
            f"{homes.group} does not decide this now, as its home is moving. Nothing was done. "
            "Try again.",
            ask_again_at=slots.home(slots.slot_of(id_or_name)),
        )


def require_counted(homes: Homes, reader: Reader, id_or_name: str) -> None:
    """For what only the deposits or the sites know: key claims, pins and networks."""
    require_home(homes, reader, id_or_name)
    if reader.row(Uncounted, homes.topology.slots.slot_of(id_or_name)):
        raise Unavailable(
            f"{homes.group} took this project from a lost region, and has yet to hear from every "
            "site what that gave out. Nothing was done. `skerry doctor` says whom it awaits."
        )


def after_each_move(homes: Homes, chore: Chore) -> Chore:
    """That chore of the leader, begun afresh whenever slots have changed hands or opened."""
    has_moved = asyncio.Event()

    def note_ends(changes: list[RecordChange[Any]] | None) -> None:
        if any(change.stored.after is None for change in changes or ()):
            has_moved.set()

    homes.watch(Handover, lambda _: has_moved.set())
    homes.watch(Inheritance, note_ends)
    homes.watch(Uncounted, note_ends)
    return partial(restarting, homes, chore, has_moved)
