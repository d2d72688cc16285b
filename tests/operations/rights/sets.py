from tests.operations.rights.callers import NODES, PEER, USER

RIGHTS = {
    # It takes no token, and does only what the set's record in this site's copy says.
    "sets.advance": PEER,
    "sets.status": NODES | USER,
}
