"""Building a guest on a host that has none, for a launch or an evacuation.

If that host fails, another is tried. A member of an affinity group first waits, with no claim,
while the host is still building others. If they fail too, the group is free to move together.
"""

from collections.abc import Iterator

from skerry.compute import attachments, claims
from skerry.compute.launching import drivers
from skerry.compute.launching.placement import Need
from skerry.compute.steps import power
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import (
    Answer,
    Table,
    guest_of,
    having_tried,
    hold_for,
    in_error,
    kept_power,
    only_stage,
)
from skerry.mapper import Reader, Transaction, replace
from skerry.models import operations
from skerry.models.hosts import Claim, Host, Stranded
from skerry.models.servers import Server, WaitingBoot

CREATING = only_stage("create", operations.CREATE)
RECREATING = only_stage("evacuate", operations.RECREATE)

_UNANSWERED = (
    "Its host fell silent while building it. If that host returns with its guest, it becomes "
    "ACTIVE. Otherwise delete it, and launch another."
)
_NEVER_BUILT = "Its host fell silent, and never built it. Delete it, and launch another."


def need_of(tx: Transaction, server: Server, named_host: str | None = None) -> Need:
    runs_on = drivers.for_boot(tx, server)
    need = Need(server.flavor, server.group, named_host, server.id, server.failed_hosts, runs_on)
    return need._replace(kept_for=server.project_id) if server.status == "BUILD" else need


def boot_on(tx: Transaction, server: Server, host: Host) -> Server:
    stage = RECREATING if server.task == RECREATING.task else CREATING
    generation = claims.next_generation(tx, server.generation)
    server = replace(server, host=host.name, generation=generation)
    hold_for(tx, host, server, server.flavor, guest_of(server, stage.operation, kept_power(server)))
    return server


def is_being_built(server: Server) -> bool:
    """On a host that it has never run on."""
    return server.status == "BUILD" or server.task == RECREATING.task


def unanswered(tx: Transaction, server: Server) -> Server:
    """End a launch whose host is down. It keeps all that it holds, as its guest may run."""
    return in_error(tx, server, _UNANSWERED)


def is_unanswered(server: Server) -> bool:
    return server.power == "absent" and bool(server.fault and server.fault.message == _UNANSWERED)


def never_built(tx: Transaction, server: Server, claim: Claim) -> Server:
    claims.release(tx, claim)
    return in_error(tx, replace(attachments.release(tx, server), host=None), _NEVER_BUILT)


def resumed(tx: Transaction, books: Books, group_id: str) -> Iterator[Server]:
    """One batch of the members that wait. Each must be saved before the next is asked for."""
    for waiting in tx.while_room(tx.query(WaitingBoot).where(group_id=group_id).all()):
        server = tx.get(Server, waiting.server_id)
        if server is None or server.host is not None:
            tx.delete(waiting)
        elif waiting.revision < tx.restored_at:
            tx.delete(waiting)
            yield _not_booted(tx, server, waiting.error)
        elif _must_wait(tx, server):
            return
        else:
            tx.delete(waiting)
            yield _boot_on_next(tx, books, server, waiting.error)


def _boot_elsewhere(tx: Transaction, books: Books, server: Server, answer: Answer) -> Server:
    if answer.power != "absent":
        return power.fail(tx, books, server, answer)
    claims.release(tx, answer.claim)
    server = replace(having_tried(server, answer), host=None)
    if server.group and not server.host_was_named and _must_wait(tx, server):
        tx.put(WaitingBoot(group_id=server.group.id, server_id=server.id, error=answer.error))
        return server
    return _boot_on_next(tx, books, server, answer.error)


def _must_wait(reader: Reader, server: Server) -> bool:
    rule = server.group
    if rule is None or rule.policy != "affinity":
        return False
    beside = reader.query(Claim).where(group_id=rule.id, host=server.failed_hosts[-1])
    are_new = (is_being_built(other) for _, other in beside.join("server_id", Server))
    return next(are_new, False) and all(are_new)


def _boot_on_next(tx: Transaction, books: Books, server: Server, error: str) -> Server:
    if host := books.next_host(tx, server, need_of(tx, server)):
        return boot_on(tx, server, host)
    return _not_booted(tx, server, error)


def _not_booted(tx: Transaction, server: Server, error: str) -> Server:
    if server.task == RECREATING.task:
        tx.put(Stranded(server_id=server.id, was_stopped=server.power == "stopped"))
    else:
        server = attachments.release(tx, server)
    message = f"No valid host was found: tried {len(server.failed_hosts)}. Last error: {error}"
    return in_error(tx, replace(server, power="absent"), message)


NEXT: Table = {
    CREATING: {"done": power.rest, "failed": _boot_elsewhere},
    RECREATING: {"done": power.rest, "failed": _boot_elsewhere},
}
