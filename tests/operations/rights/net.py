from tests.operations.rights.callers import NODES, OWN_REGION, PEER, REGIONS, SITES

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
    "deliver": OWN_REGION,
    "deliver_in_region": PEER,
    # And the nodes of the region's own sites.
    "send_far": PEER,
    "from_afar": REGIONS,
}
