from tests.operations.rights.callers import ADMIN, NODES, OPERATOR, PEER

RIGHTS = {
    # Repairs and keys.
    "monitoring.books": OPERATOR,
    "monitoring.amounts": OPERATOR,
    # Inside one group.
    "monitoring.node": PEER,
    "monitoring.audit_node": PEER,
    # For an admin.
    "monitoring.metrics": NODES | OPERATOR | ADMIN,
    "monitoring.audit": NODES | OPERATOR | ADMIN,
    "monitoring.group": NODES | OPERATOR | ADMIN,
    "monitoring.survey": NODES | ADMIN,
    "monitoring.headroom": NODES | OPERATOR | ADMIN,
}
