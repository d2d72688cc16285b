from tests.operations.rights.callers import NODES, PEER, REGIONS, USER

RIGHTS = {
    # It takes no token, and does only what the set's record in this site's copy says.
    "sets.advance": PEER,
    "sets.status": NODES | USER,
    "sets.done_with": REGIONS,
    # Or a site that the set names, with no token.
    "sets.read_user_data": NODES | USER,
    "sets.read_deposited_user_data": NODES | USER,
}
