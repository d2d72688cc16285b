"""Decides a party: writes that left one node together, and share a request id and a log entry.

Each member runs its usual transaction, in turn, and is done or refused by itself. One that must
wait is taken back and parked apart, under an id that follows from the party's. It commits after the
party or not at all, so a party that is sent again gives no member two effects
(journal/design/parties.md).
"""

from collections.abc import Callable, Container
from contextvars import copy_context
from enum import IntEnum
from functools import partial
from hashlib import blake2b

import msgspec

from skerry.net.channel import Method, Payer, encode
from skerry.net.topology import Identity
from skerry.runtime.charges import Ticket, ticket
from skerry.runtime.errands import Asker
from skerry.runtime.errors import PackedError, Refused
from skerry.store.interface import Lagging, Writes
from skerry.store.outcomes import Decided, Outcome, Receipt
from skerry.store.requests import REQUEST_ID_BYTES
from skerry.store.tables import Transaction

WriteHandler = Callable[[Writes, Identity, bytes], bytes]


class Member(msgspec.Struct, array_like=True, gc=False):
    name: str
    argument: bytes
    payer: Payer | None
    # As in `WriteRequest`.
    origin: str
    asker: Asker | None


class Apart(IntEnum):
    """Why a member has no outcome. Its node then sends it alone."""

    NOT_RUN = 0
    # It may yet take effect, under `id_apart`.
    PARKED = 1


Answers = list[Outcome | Apart]
# A write, whose argument and result these are.
PARTY: Method[list[Member], Answers] = Method("store.party", list[Member], Answers)


def id_apart(party_id: bytes, place: int) -> bytes:
    return blake2b(b"%s%d" % (party_id, place), digest_size=REQUEST_ID_BYTES).digest()


def run_as(run: WriteHandler, caller: Identity, argument: bytes, tx: Writes) -> bytes:
    return run(tx, caller, argument)


def decide(
    find: Callable[[str, Identity], WriteHandler],
    paced: Container[str],
    now: float,
    tx: Transaction,
    caller: Identity,
    members: bytes,
) -> bytes:
    """A member whose project is `paced` is not run, so that it waits for its turn alone."""
    answers: Answers = []
    decided, payer, name = Decided(), None, None
    for member in PARTY.decode_request(members):
        if member.payer != payer:
            ticket.set((payer := member.payer) and Ticket(payer[0], payer[1], now))
        if payer and payer[0] in paced:
            answers.append(Apart.NOT_RUN)
            continue
        if member.name != name:
            run = find(name := member.name, caller)
        asker = member.asker
        receipt = Receipt(member.origin, asker, caller.name, member.name) if asker else None
        part = tx.part()
        try:
            outcome = Outcome(run(part, caller, member.argument))
        except Exception as error:
            part.abort()
            if isinstance(error, Lagging) or not isinstance(error, Refused):
                within: Callable[..., bytes] = copy_context().run
                again = partial(within, run_as, run, caller, member.argument)
                decided.waiting.append((len(answers), again, receipt, error))
                answers.append(Apart.PARKED)
                continue
            outcome = Outcome(b"", PackedError.of(error))
        tx.absorb(part)
        answers.append(outcome)
        if receipt:
            decided.receipts.append((receipt, outcome))
    tx.party = decided
    return encode(answers)
