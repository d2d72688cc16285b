from tests.operations.rights.callers import OPERATOR, OWN_AGENT

RIGHTS = {
    # Repairs and keys.
    "care.order": OPERATOR,
    "care.for_agent": OPERATOR,
    # A site and its hosts.
    "care.poll": OWN_AGENT,
    "care.watch": OWN_AGENT,
    "care.answer": OWN_AGENT,
}
