"""A server's action history. A server that is only created and deleted never writes one."""

from skerry.compute.servers.lifecycle import STEPS
from skerry.mapper import Reader, Transaction, replace
from skerry.models.servers import History, PastAction, Server

MAX_ACTIONS = 32
NOT_DONE = "Its site was restored from a backup before this was done. Ask for it again."


def actions_of(reader: Reader, server: Server) -> tuple[PastAction, ...]:
    history = reader.get(History, server.id)
    if history is not None:
        return history.actions
    action = STEPS["create"].action
    return (
        PastAction(action, server.request_id, server.user_id, server.project_id, server.created_at),
    )


def record(tx: Transaction, server: Server, action: PastAction) -> None:
    actions = (*actions_of(tx, server), action)[-MAX_ACTIONS:]
    _save(tx, server, actions)


def record_failure(tx: Transaction, server: Server, error: str) -> None:
    """Mark the latest action that went through an agent."""
    actions = list(actions_of(tx, server))
    through_agent = {step.action for step in STEPS.values()}
    for position in reversed(range(len(actions))):
        if actions[position].action in through_agent:
            actions[position] = replace(actions[position], error=error)
            return _save(tx, server, tuple(actions))


def _save(tx: Transaction, server: Server, actions: tuple[PastAction, ...]) -> None:
    tx.put(History(server_id=server.id, actions=actions))


def forget(tx: Transaction, server: Server) -> None:
    tx.delete(History(server_id=server.id, actions=()))
