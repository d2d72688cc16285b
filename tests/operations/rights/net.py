from tests.operations.rights.callers import NODES, PEER, REGIONS, SITES

RIGHTS = {
    # Repairs and keys.
    "net.revoked": PEER | REGIONS,
    # Inside one group.
    "post.for_neighbour": PEER,
    # Carriers.
    "post": NODES,
    "post.not_here": NODES,
    "relay": SITES,
    "pass_on": PEER,
    "go_around": PEER,
    "come_around": PEER,
    "deliver": REGIONS,  # Another region's is turned away: see test_changed_region.py.
    "deliver_in_region": PEER,
    # A site may have just joined the region, so the handler is the one to turn others away.
    "send_far": NODES,
    "from_afar": REGIONS,
}
