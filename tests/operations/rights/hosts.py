from tests.operations.rights.callers import ADMIN, NODES, OPERATOR, OWN_AGENT, PEER, REGIONS, SITES

RIGHTS = {
    # A site and its hosts.
    "agent.hello": OWN_AGENT,
    "agent.give_back": OWN_AGENT,
    "agent.attach": OWN_AGENT,
    "agent.exchange": OWN_AGENT,
    "agent.setup": OWN_AGENT,
    "agent.blueprint": OWN_AGENT,
    "agent.stock": OWN_AGENT,
    "agent.console_poll": OWN_AGENT,
    # For an admin.
    "hosts.list": NODES | OPERATOR | ADMIN,
    "hosts.find": NODES | OPERATOR | ADMIN,
    "hosts.cross_check": NODES | OPERATOR | ADMIN,
    "hosts.register": NODES | OPERATOR | ADMIN,
    "hosts.change": NODES | OPERATOR | ADMIN,
    "hosts.drain": NODES | OPERATOR | ADMIN,
    "hosts.evacuate": NODES | OPERATOR | ADMIN,
    "hosts.outcome": NODES | OPERATOR | ADMIN,
    "hosts.accept_disk": NODES | OPERATOR | ADMIN,
    "hosts.remove": NODES | OPERATOR | ADMIN,
    "hosts.remove_unknown_guest": NODES | OPERATOR | ADMIN,
    "hosts.configure": NODES | OPERATOR | ADMIN,
    "images.stage": NODES | OPERATOR | ADMIN,
    "images.unstage": NODES | OPERATOR | ADMIN,
    "images.at_site": NODES | OPERATOR | ADMIN,
    "outlines.aggregates": NODES | OPERATOR | ADMIN,
    "aggregates.get": NODES | OPERATOR | ADMIN,
    "aggregates.list": NODES | OPERATOR | ADMIN,
    "aggregates.create": NODES | OPERATOR | ADMIN,
    "aggregates.change": NODES | OPERATOR | ADMIN,
    "aggregates.delete": NODES | OPERATOR | ADMIN,
    # Reading the directory, and a site's health and size.
    "hosts.settings": NODES | OPERATOR,
    "outlines.networks": NODES | OPERATOR,
    "outlines.held": NODES | OPERATOR,
    # Background traffic, in which a site speaks only for itself. Regions are index nodes here.
    "outlines.has_aggregate": SITES,
    "outlines.is_heard": PEER | SITES,
    "outlines.tell": SITES,
    "outlines.tell_again": REGIONS,
}
