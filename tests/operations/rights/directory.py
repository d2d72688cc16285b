from tests.operations.rights.callers import ADMIN, NODES, OPERATOR, PEER, REGIONS, SITES, USER

RIGHTS = {
    # Repairs and keys.
    "directory.give_word": OPERATOR,
    "directory.carry": OPERATOR,
    # Moving homes.
    "moves.inherit": OPERATOR,
    "moves.standing": OPERATOR,
    "moves.close": REGIONS,
    "moves.rows": REGIONS,
    "moves.fence": REGIONS,
    "directory.has_fenced": REGIONS,
    "identity.exchange_salt_keys": REGIONS,
    # Inside one group.
    "directory.apply": PEER,
    "directory.adopt": PEER,
    "directory.drop": PEER,
    "directory.read_for_leader": PEER,
    "directory.borrow_lease": PEER,
    "directory.host_heard_ago": PEER,
    # For an admin.
    "directory.claim": NODES | OPERATOR | ADMIN,
    "directory.challenge": NODES | OPERATOR | ADMIN,
    # For a user, within that user's roles.
    "directory.change": NODES | OPERATOR | USER,
    # These check the user's password or credential themselves.
    "directory.open": SITES,
    "directory.knows_open": SITES,
    "directory.countersign": NODES,
    "directory.change_password": NODES,
    # Reading the directory, and a site's health and size.
    "directory.beat": NODES,
    "directory.stamps": NODES,
    "directory.poll": NODES,
    "directory.ends": NODES,
    "directory.read_deposit": NODES,
    "directory.find": NODES,
    "directory.uses_format": REGIONS,
    "directory.find_named": NODES,
    "directory.check_token": NODES,
    "directory.position": NODES | OPERATOR,
    "directory.unheard": REGIONS,
    "directory.take_back": REGIONS,
    "directory.take_copy": REGIONS,
    "directory.take_early": REGIONS,
    "directory.share": REGIONS,
    "directory.spread": NODES,
    "directory.copy_now": NODES | OPERATOR,
    "directory.await_mark": NODES | OPERATOR,
    "directory.confirm": NODES | OPERATOR,
    "directory.groups": NODES | OPERATOR,
    "directory.fetch": NODES | OPERATOR,
    "directory.claimant": NODES | OPERATOR,
    "directory.read_log": NODES | OPERATOR,
}
