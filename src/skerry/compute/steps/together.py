"""Moving an affinity group as one (journal/design/emptying-hosts.md).

Every member stops, and its disk goes to the same host. None runs there until all of the disks have
arrived. So if one fails, the others go back to disks that they have not written to since.
"""

from collections.abc import Generator, Iterator
from contextlib import suppress
from typing import Any, Protocol

import msgspec

from skerry.compute import claims
from skerry.compute.server_groups import groups
from skerry.compute.servers import history
from skerry.compute.servers.lifecycle import DELETING
from skerry.compute.steps import confirm, move
from skerry.compute.steps.books import MAX_TRIES, Books
from skerry.compute.steps.stage import Answer, Stage, Table, entering, instructed, move_of
from skerry.mapper import Reader, Transaction
from skerry.models import operations
from skerry.models.group_moves import GroupMove
from skerry.models.servers import Move, PastAction, Server
from skerry.runtime.errors import Conflict, Invalid, NoCapacity, Unavailable

LEAVING = Stage("leaving_together", "resize_migrating", operations.RESIZE)
ARRIVING = Stage("arriving_together", "resize_finish", operations.ARRIVE)
# Its arrival stays its instruction, so that a fence or a lost disk still fails it.
WAITING = Stage("waiting_together", "resize_finish", operations.ARRIVE)

_ANOTHER_FAILED = "Another member of its affinity group could not move."


class _Progress(Protocol):
    """The part of a server that says how far it has moved."""

    id: str
    task: str | None
    move: Move | None


# Each member's report looks at all the others, whose metadata alone may take 64 kB each.
_FIELDS: list[Any] = [
    (each.name, each.type if each.name in _Progress.__annotations__ else msgspec.Raw, None)
    for each in msgspec.structs.fields(Server)
]
_progress_in: Any = msgspec.msgpack.Decoder(
    msgspec.defstruct("Progress", _FIELDS, array_like=True)
).decode


def must_move_together(reader: Reader, server: Server) -> bool:
    """The members of a group that a restore has split go one by one, to join the others."""
    rule = server.group
    if rule is None or rule.policy != "affinity" or groups.is_deleted(reader, rule):
        return False
    return groups.Members(reader, rule, server.id).binding_hosts() == [server.host]


def is_moving(reader: Reader, server: Server) -> bool:
    return server.group is not None and reader.row(GroupMove, server.group.id) is not None


def plan(
    tx: Transaction, books: Books, one: Server, action: PastAction, avoid: tuple[str, ...] = ()
) -> None:
    """For that server and the members beside it, which `carried_on` then starts.

    A refusal writes nothing.
    """
    assert one.group is not None and one.host is not None
    members, source = groups.members_on(tx, one.group, one.host), claims.host_named(tx, one.host)
    for member in members:
        move.require_may_migrate(tx, books, member)
    needs = [move.need_of(each, source, each.flavor)._replace(avoid=avoid) for each in members]
    ids = tuple(member.id for member in members)
    tx.put(
        GroupMove(
            group_id=one.group.id,
            source=source.name,
            target=books.scheduler.choose_for_all(tx, needs).name,
            members=ids,
            unstarted=ids,
            action=action,
            failed_hosts=avoid,
        )
    )


def carried_on(tx: Transaction, books: Books, group_id: str) -> Iterator[Server]:
    """One batch of the members that can now go on. Each must be saved before the next."""
    if (party := tx.get(GroupMove, group_id)) is None:
        return
    if party.revision < tx.restored_at:
        return tx.delete(party)  # Each member's move is forgotten, as any other is.
    if party.unstarted and not party.verdict:
        party = yield from _start_some(tx, books, party)
    if not party.verdict:
        unstarted = set(party.unstarted)
        stages = [_stage_of(each) for each in _members(tx, party) if each.id not in unstarted]
        if None in stages:
            party = tx.put(party, verdict="back")
        elif not party.unstarted and all(stage is WAITING for stage in stages):
            party = tx.put(party, verdict="on")
        else:
            return
    waiting = (each for each in _members(tx, party) if _stage_of(each) is WAITING)
    for member in tx.while_room(_whole(tx, waiting)):
        if party.verdict == "on":
            yield instructed(tx, member, confirm.CHECKING, party.target)
        else:
            arrived = claims.claim_on(tx, party.target, member.id)
            yield move.not_arrived(tx, books, member, Answer(arrived, "stopped", _ANOTHER_FAILED))
    if not any(each.move and each.task for each in _members(tx, party)):
        members = list(_whole(tx, _members(tx, party)))
        tx.delete(party)
        if members and _is_worth_another_host(party, members):
            with suppress(Conflict, NoCapacity, Unavailable):
                plan(tx, books, members[0], party.action, party.failed_hosts)
            yield from carried_on(tx, books, group_id)


def _start_some(
    tx: Transaction, books: Books, party: GroupMove
) -> Generator[Server, None, GroupMove]:
    """One that can no longer start stays where it is, which turns the others back."""
    left = iter(party.unstarted)
    for server_id in tx.while_room(left):
        server = tx.get(Server, server_id)
        if server is None or server.task == DELETING or server.host != party.source:
            continue
        try:
            move.require_may_migrate(tx, books, server)
            leaving = move.start(tx, books, server, None, party.target, True, heeds_group=False)
        except (Conflict, Invalid, NoCapacity, Unavailable):
            break
        history.record(tx, server, party.action)
        yield entering(leaving, LEAVING)
    return tx.put(party, unstarted=tuple(left))


def _members(reader: Reader, party: GroupMove) -> Iterator[_Progress]:
    rows = filter(None, (reader.row(Server, server_id) for server_id in party.members))
    return (each for each in map(_progress_in, rows) if each.task != DELETING)


def _whole(reader: Reader, members: Iterator[_Progress]) -> Iterator[Server]:
    return filter(None, (reader.get(Server, each.id) for each in members))


def _stage_of(member: _Progress) -> Stage | None:
    return next((stage for stage in NEXT if member.move and member.move.stage == stage.name), None)


def _is_worth_another_host(party: GroupMove, members: list[Server]) -> bool:
    are_back = all(member.host == party.source and member.group for member in members)
    return are_back and party.target in party.failed_hosts and len(party.failed_hosts) < MAX_TRIES


def _arrive(tx: Transaction, _: Books, server: Server, __: Answer) -> Server:
    return instructed(tx, server, ARRIVING, move_of(server).target, "stopped")


def _wait(_: Transaction, __: Books, server: Server, ___: Answer) -> Server:
    return entering(server, WAITING)


def _not_arrived(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    party = tx.get(GroupMove, server.group_id or "")
    if party and party.target not in party.failed_hosts:
        tx.put(party, failed_hosts=(*party.failed_hosts, party.target))
    return move.not_arrived(tx, books, server, answer)


def _doubt(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    """Its copy there can be given up, unless it runs though it was not told to."""
    has_not_run = answer.power in ("stopped", "absent")
    return (_not_arrived if has_not_run else confirm.doubt)(tx, books, server, answer)


NEXT: Table = {
    LEAVING: {"done": _arrive, "failed": move.not_left},
    ARRIVING: {"done": _wait, "failed": _not_arrived, "doubtful": _doubt},
    WAITING: {"done": _wait, "failed": _not_arrived, "doubtful": _doubt},
}
