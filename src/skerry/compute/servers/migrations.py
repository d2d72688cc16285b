"""A server's moves, as its history has them."""

from collections.abc import Iterator
from itertools import zip_longest

from msgspec import Struct

from skerry.compute.servers import history
from skerry.compute.servers.lifecycle import STEPS
from skerry.mapper import Reader, Transaction, replace
from skerry.models.servers import History, Move, PastAction, Server

# Nova's type for each action.
TYPES = {
    STEPS["live_migrate"].action: "live-migration",
    STEPS["migrate"].action: "migration",
    STEPS["resize"].action: "resize",
}
_ENDINGS = {STEPS["confirm"].action: "confirmed", STEPS["revert"].action: "reverted"}


class Migration(Struct, frozen=True):
    server_id: str
    action: PastAction
    # In Nova's words.
    status: str


def note_ends(tx: Transaction, server: Server, move: Move) -> None:
    """As that move is settled, or before it turns back, which swaps them."""
    actions = list(history.actions_of(tx, server))
    for position in [at for at, each in enumerate(actions) if each.action in TYPES][-1:]:
        if actions[position].ends is None:
            actions[position] = replace(actions[position], ends=(move.source, move.target))
            tx.put(History(server_id=server.id, actions=tuple(actions)))


def at_site(reader: Reader, server_id: str | None) -> list[Migration]:
    """Of that server, or of all."""
    rows = reader.query(History) if server_id is None else [reader.get(History, server_id)]
    moved = (row for row in rows if row and any(each.action in TYPES for each in row.actions))
    servers = ((reader.get(Server, row.server_id), row.actions) for row in moved)
    return [each for server, actions in servers if server for each in _of(server, actions)]


def _of(server: Server, actions: tuple[PastAction, ...]) -> Iterator[Migration]:
    starts = [at for at, each in enumerate(actions) if each.action in TYPES]
    for start, following in zip_longest(starts, starts[1:]):
        action, *later = actions[start:following]
        is_live = TYPES[action.action] == "live-migration"
        if following is None and server.move:
            action = replace(action, ends=action.ends or (server.move.source, server.move.target))
            status = "finished" if server.task is None else "running" if is_live else "migrating"
        else:
            endings = [_ENDINGS[each.action] for each in later if each.action in _ENDINGS]
            done = "error" if action.error else "completed" if is_live else "confirmed"
            status = endings[-1] if endings else done
        yield Migration(server.id, action, status)
