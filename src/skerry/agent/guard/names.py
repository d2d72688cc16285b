"""The names of the links that a guard makes beside its guests' taps."""

BRIDGE, INNER_END, OUTER_END = "skerry0", "skerry-in", "skerry-out"
# Each is followed by a VXLAN id.
BRIDGE_PREFIX, TUNNEL_PREFIX, LEG_PREFIX, OUTSIDE_PREFIX = "skb", "skv", "skl", "skx"
# It begins like the site's own tunnel, as the firewall treats the two alike.
FAR_TUNNEL_PREFIX = f"{TUNNEL_PREFIX}w"
# Within a site, and between sites.
VXLAN_PORT, FAR_VXLAN_PORT = 4789, 4790
# The link that carries the second, whose name ends in part of its key.
WIREGUARD_PREFIX, WIREGUARD_PORT = "skw", 4791
# Of that link. It also marks its packets, and names their routing table.
WIREGUARD_GROUP = str(0x534B0001)


def bridge_of(network: int | None) -> str:
    return BRIDGE if network is None else f"{BRIDGE_PREFIX}{network:06x}"


def tunnel_of(network: int) -> str:
    return f"{TUNNEL_PREFIX}{network:06x}"


def far_tunnel_of(network: int) -> str:
    return f"{FAR_TUNNEL_PREFIX}{network:06x}"


def uplink_of(network: int | None) -> str:
    """The way from its bridge to other hosts."""
    return INNER_END if network is None else tunnel_of(network)


def leg_of(network: int) -> str:
    """Both ends of the link to its router have this name, each in its own namespace."""
    return f"{LEG_PREFIX}{network:06x}"


def outside_of(domain: int) -> str:
    """The same for the link from a router to the site's bridge."""
    return f"{OUTSIDE_PREFIX}{domain:06x}"
