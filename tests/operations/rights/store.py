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
    "store.witness": OWN_AGENT,
    # Carriers.
    "store.read": EVERYONE,
    "store.write": EVERYONE,
    # Reading the directory, and a site's health and size.
    "store.status": NODES | OPERATOR,
}
