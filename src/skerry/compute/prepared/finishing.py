"""The leader's part of a prepared transaction."""

import msgspec

from skerry.compute.prepared.stand_ins import Rest
from skerry.compute.steps.books import Books
from skerry.identity import Tokens
from skerry.mapper import Transaction
from skerry.mapper.rehearsing import replay

_decode_rest = msgspec.msgpack.Decoder(Rest).decode


def finish_write(tokens: Tokens, books: Books, tx: Transaction, script: bytes) -> bytes | None:
    """The encoded result. After None, the transaction must begin again and run as usual.

    It refuses or postpones only where the transaction itself would.
    """
    if (replayed := replay(tx, script)) is None:
        return None
    rest = _decode_rest(replayed[1])
    for token in rest.tokens:
        tokens.check(token)
    for host in rest.chosen_hosts:
        if not books.scheduler.standing.is_acceptable(host):
            return None
    for project_id, size in rest.spent:
        books.quota.spend(tx, project_id, size)
    _give_back(books, tx, rest)
    return replayed[0]


def finish_report(books: Books, tx: Transaction, script: bytes) -> bool:
    """Reports share a transaction, so one that is in doubt has written nothing."""
    if (replayed := replay(tx, script)) is None:
        return False
    rest = _decode_rest(replayed[1])
    assert not (rest.tokens or rest.chosen_hosts or rest.spent), "a report cannot be refused"
    _give_back(books, tx, rest)
    return True


def _give_back(books: Books, tx: Transaction, rest: Rest) -> None:
    for project_id, size in rest.released:
        books.quota.release(tx, project_id, size)
    for deletion in rest.deletions:
        books.append_deletion(tx, deletion)
