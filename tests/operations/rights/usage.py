from tests.operations.rights.callers import NODES, SITES, USER

RIGHTS = {
    "usage.share": NODES | USER,
    # A site names only its own users.
    "usage.tell_users": SITES,
    "usage.may_have_used": SITES,
}
