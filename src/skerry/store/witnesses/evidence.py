"""Whether a majority that includes a rebooted replica is sure to hold every acknowledged write.

As everywhere in the store, any minority of the disks may have gone back unnoticed.
"""

from collections.abc import Mapping
from typing import Literal, NamedTuple

from skerry.store.messages import EVERYBODY, Config, Stage, Witnessing

# Up to here, a recovery with no witness hears every other replica, so all know a mark is spent.
MAX_VOTERS_FOR_MARKS = 4

Proof = Literal["clean_stop", "in_sync"]


class Survivor(NamedTuple):
    is_recovering: bool
    is_damaged: bool


def proof_in(
    config: Config,
    witnessing: Witnessing,
    survivors: Mapping[str, Survivor],
    left_out: dict[str, int],
    has_mark: bool,
) -> Proof | None:
    """`has_mark`: this disk ends with a clean stop, and nobody knows of a later incarnation."""
    heard = survivors.keys() & config.voters
    if (
        witnessing.stage is not Stage.ACTIVE
        or len(heard) < config.quorum
        or left_out.get(EVERYBODY)
    ):
        return None
    sound = [name for name in heard if not survivors[name].is_damaged]
    if has_mark and config.quorum <= len(sound) and len(config.voters) <= MAX_VOTERS_FOR_MARKS:
        return "clean_stop"
    in_sync = [
        survivors[name]
        for name in sound
        if name in witnessing.in_sync and witnessing.awaited[name] > left_out.get(name, 0)
    ]
    # Each of them has had every write, so one that has forgotten nothing is enough.
    if len(in_sync) >= config.quorum or any(not each.is_recovering for each in in_sync):
        return "in_sync"
    return None
