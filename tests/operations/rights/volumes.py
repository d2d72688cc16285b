from tests.operations.rights.callers import NODES, OWN_AGENT, USER

RIGHTS = {
    # For a user, within that user's roles.
    "compute.make_volume": NODES | USER,
    "compute.change_volume": NODES | USER,
    "compute.show_volume": NODES | USER,
    "compute.volumes": NODES | USER,
    "compute.give_volume": NODES | USER,
    # It tells only which of the asker's ids have come to the site.
    "compute.arrived_volumes": NODES,
    # Each for its own hosts.
    "agent.volume_orders": OWN_AGENT,
    "agent.volume_reports": OWN_AGENT,
    "agent.volume_image": OWN_AGENT,
}
