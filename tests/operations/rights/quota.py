from tests.operations.rights.callers import ADMIN, NODES, OPERATOR, PEER, SITES, USER

RIGHTS = {
    # Inside one group.
    "quota.to_leader": PEER,
    "quota.warn": PEER,
    # For an admin.
    "quota.change_limits": NODES | ADMIN,
    "quota.set_reserve": NODES | OPERATOR | ADMIN,
    # For a user, within that user's roles.
    "quota.read_site": NODES | OPERATOR | USER,
    "quota.read_ledger": NODES | OPERATOR | USER,
    # Background traffic, in which a site speaks only for itself. Regions are index nodes here.
    "quota.await_deposit": NODES | OPERATOR,
    "quota.post": NODES,
    "quota.ended_projects": SITES,
    # Advice, which a site passes on for others.
    "quota.spread_map": PEER | SITES,
    "quota.copy_map": PEER | SITES,
}
