from tests.operations.rights.callers import EVERYONE, NODES, OPERATOR, OWN_AGENT, PEER

RIGHTS = {
    # Repairs and keys.
    "store.vouch": OPERATOR,
    "store.hand_over": OPERATOR,
    "store.members": OPERATOR,
    "store.find_leader": OPERATOR,
    "store.snapshot_piece": OPERATOR | PEER,
    # Inside one group.
    "raft": PEER,
    "raft.8": PEER,
    "raft.9": PEER,
    "store.forward": PEER,
    "store.party": PEER,
    "store.witness": OWN_AGENT | {"own region"},
    "store.invite_witness": set(),
    # A hub and its parent may make each of these but the status and the vouch, and no other site.
    "hubs.to_parent": set(),
    "hubs.if_there": set(),
    "hubs.parents": set(),
    "hubs.to_hub": set(),
    "hubs.compare": set(),
    "hubs.snapshot_piece": set(),
    "hubs.store.witness": PEER,
    "hubs.holding": OPERATOR,
    "hubs.store.status": OPERATOR,
    "hubs.store.vouch": OPERATOR,
    "hubs.store.snapshot_piece": OPERATOR,
    # Carriers.
    "store.read": EVERYONE,
    "store.write": EVERYONE,
    # Reading the directory, and a site's health and size.
    "store.status": NODES | OPERATOR,
}
