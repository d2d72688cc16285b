"""Which of a site's servers belong to a set."""

from skerry.mapper import Reader, Transaction
from skerry.models.server_sets import SetMember
from skerry.models.servers import Server


def note(tx: Transaction, server: Server) -> None:
    if server.in_set:
        tx.put(SetMember(set_id=server.in_set.id, server_id=server.id))


def forget(tx: Transaction, server: Server) -> None:
    if server.in_set:
        tx.delete(SetMember(set_id=server.in_set.id, server_id=server.id))


def of(reader: Reader, set_id: str) -> list[Server]:
    """Oldest first. A leader of 0.6.0 deletes a server without its row here."""
    rows = reader.query(SetMember).where(set_id=set_id)
    return [server for row in rows if (server := reader.get(Server, row.server_id))]
