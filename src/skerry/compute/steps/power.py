"""Steps that need only the guest where it is: stop, start, reboot, pause and suspend."""

from skerry.compute import claims
from skerry.compute.servers.lifecycle import STEPS
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import (
    Answer,
    Table,
    at_rest,
    in_error,
    instructed,
    only_stage,
    starting,
)
from skerry.mapper import Transaction, replace
from skerry.models import operations
from skerry.models.servers import GuestSetup, Server

_OPERATIONS = {
    "stop": operations.STOP,
    "start": operations.START,
    "reboot": operations.REBOOT,
    "hard_reboot": operations.HARD_REBOOT,
    "pause": operations.PAUSE,
    "unpause": operations.UNPAUSE,
    "suspend": operations.SUSPEND,
    "resume": operations.RESUME,
}
_STAGES = {verb: only_stage(verb, operation) for verb, operation in _OPERATIONS.items()}


def start(tx: Transaction, server: Server, verb: str) -> Server:
    assert server.host is not None
    return instructed(tx, starting(server, verb), _STAGES[verb], server.host, STEPS[verb].power)


def rest(tx: Transaction, _: Books, server: Server, answer: Answer) -> Server:
    guest = answer.claim.guest
    assert guest is not None
    claims.reserve(tx, answer.claim, guest.shape)
    if server.has_setup:
        erase_password(tx, server)
    return at_rest(replace(server, power=guest.power, launched_at=server.launched_at or tx.now_ms))


def fail(tx: Transaction, _: Books, server: Server, answer: Answer) -> Server:
    return in_error(tx, replace(server, power=answer.power), answer.error)


def erase_password(tx: Transaction, server: Server) -> None:
    setup = tx.get(GuestSetup, server.id)
    if setup is not None and setup.sealed_password is not None:
        tx.put(replace(setup, sealed_password=None))


NEXT: Table = {stage: {"done": rest, "failed": fail} for stage in _STAGES.values()}
