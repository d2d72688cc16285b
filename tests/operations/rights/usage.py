from tests.operations.rights.callers import NODES, PEER, SITES, USER

RIGHTS = {
    "usage.share": NODES | USER,
    "usage.present": PEER,
    # A site names only its own users.
    "usage.tell_users": SITES,
    "usage.may_have_used": SITES,
    "usage.known": SITES | USER,
    "usage.begin_round": SITES,
    "usage.offer_sums": SITES,
    "usage.deliver_sums": SITES,
    "usage.end_round": SITES,
}
