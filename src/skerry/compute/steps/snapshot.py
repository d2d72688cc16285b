"""Copying a server's root disk into an image. The guest is left as it is, whatever the outcome.

The step ends once the site's nodes have the file. `images/unfinished.py` then activates the image,
or deletes it if they have none.
"""

from skerry.compute import claims
from skerry.compute.servers import history
from skerry.compute.servers.lifecycle import NO_GUEST
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import (
    OLD_AGENT,
    Answer,
    Table,
    at_rest,
    in_error,
    instructed,
    is_known_at,
    only_stage,
    starting,
)
from skerry.mapper import Transaction, replace
from skerry.models import operations
from skerry.models.servers import Server

COPYING = only_stage("snapshot", operations.SNAPSHOT)


def start(tx: Transaction, server: Server, image_id: str) -> Server:
    assert server.host is not None
    copying = replace(starting(server, "snapshot"), snapshot_id=image_id)
    return instructed(tx, copying, COPYING, server.host, server.power)


def _end(tx: Transaction, _: Books, server: Server, answer: Answer) -> Server:
    server = replace(server, power=answer.power)
    if answer.power == "absent":
        return in_error(tx, server, NO_GUEST)
    if (told := answer.claim.guest) and told.power != answer.power:
        claims.withdraw(tx, answer.claim, replace(told, power=answer.power))
    if answer.error:
        history.record_failure(tx, server, answer.error)
    elif not is_known_at(tx, answer.claim.host, operations.SNAPSHOT):
        history.record_failure(tx, server, OLD_AGENT)
    return at_rest(server)


NEXT: Table = {COPYING: {"done": _end, "failed": _end}}
