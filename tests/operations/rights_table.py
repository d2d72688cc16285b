"""Every call between Skerry's processes, and whose certificate may make it.

The callers are named from the point of view of the node that is called. A row with an ADMIN or a
USER in it also needs such a token in the request, except from an operator.
"""

OPERATOR = {"operator"}
PEER = {"peer"}
OWN_AGENT = {"own agent"}
# From a site: its region's nodes. A region's own are its peers.
OWN_REGION = {"own region"}
REGIONS = {"own region", "other region"}
SITES = {"other site"}
NODES = PEER | REGIONS | SITES
# Each procedure that these carry has its own row.
EVERYONE = NODES | OPERATOR | OWN_AGENT | {"other agent"}
ADMIN, USER = {"admin token"}, {"user token"}

RIGHTS = {
    # Repairs and keys.
    "care.order": OPERATOR,
    "care.for_agent": OPERATOR,
    "store.vouch": OPERATOR,
    "store.hand_over": OPERATOR,
    "store.members": OPERATOR,
    "store.find_leader": OPERATOR,
    "monitoring.books": OPERATOR,
    "directory.give_word": OPERATOR,
    "store.snapshot_piece": OPERATOR | PEER,
    # Inside one group.
    "directory.change_again": PEER,
    "quota.set_again": PEER,
    "raft": PEER,
    "store.forward": PEER,
    "quota.to_leader": PEER,
    "directory.apply": PEER,
    "directory.read_for_leader": PEER,
    "directory.caught_up": PEER,
    "compute.advance_route": PEER,
    "monitoring.node": PEER,
    "monitoring.audit_node": PEER,
    # A site and its hosts.
    "agent.hello": OWN_AGENT,
    "agent.attach": OWN_AGENT,
    "agent.exchange": OWN_AGENT,
    "agent.setup": OWN_AGENT,
    "agent.blueprint": OWN_AGENT,
    "agent.stock": OWN_AGENT,
    "agent.console_poll": OWN_AGENT,
    "care.poll": OWN_AGENT,
    "care.answer": OWN_AGENT,
    # Carriers.
    "store.read": EVERYONE,
    "store.write": EVERYONE,
    "post": NODES,
    "relay": SITES,
    "pass_on": PEER,
    "deliver": OWN_REGION,
    # For an admin.
    "hosts.list": NODES | OPERATOR | ADMIN,
    "hosts.find": NODES | OPERATOR | ADMIN,
    "hosts.cross_check": NODES | OPERATOR | ADMIN,
    "hosts.register": NODES | OPERATOR | ADMIN,
    "hosts.change": NODES | OPERATOR | ADMIN,
    "hosts.drain": NODES | OPERATOR | ADMIN,
    "hosts.evacuate": NODES | OPERATOR | ADMIN,
    "hosts.outcome": NODES | OPERATOR | ADMIN,
    "hosts.remove": NODES | OPERATOR | ADMIN,
    "hosts.remove_unknown_guest": NODES | OPERATOR | ADMIN,
    "hosts.configure": NODES | OPERATOR | ADMIN,
    "images.stage": NODES | OPERATOR | ADMIN,
    "images.unstage": NODES | OPERATOR | ADMIN,
    "images.at_site": NODES | OPERATOR | ADMIN,
    "aggregates.get": NODES | OPERATOR | ADMIN,
    "aggregates.list": NODES | OPERATOR | ADMIN,
    "aggregates.create": NODES | OPERATOR | ADMIN,
    "aggregates.change": NODES | OPERATOR | ADMIN,
    "aggregates.delete": NODES | OPERATOR | ADMIN,
    "directory.claim": NODES | OPERATOR | ADMIN,
    "directory.challenge": NODES | OPERATOR | ADMIN,
    "listing.summaries": NODES | OPERATOR | ADMIN,
    "monitoring.metrics": NODES | OPERATOR | ADMIN,
    "monitoring.audit": NODES | OPERATOR | ADMIN,
    "monitoring.group": NODES | OPERATOR | ADMIN,
    "monitoring.survey": NODES | ADMIN,
    "quota.change_limits": NODES | ADMIN,
    "quota.set_reserve": NODES | OPERATOR | ADMIN,
    "monitoring.headroom": NODES | OPERATOR | ADMIN,
    # For a user, within that user's roles.
    "directory.change": NODES | OPERATOR | USER,
    "compute.launch": NODES | USER,
    "compute.recall": NODES | USER,
    "compute.act": NODES | USER,
    "compute.show": NODES | USER,
    "compute.console": NODES | USER,
    "compute.user_data": NODES | USER,
    "compute.history": NODES | USER,
    "compute.proven_pins": REGIONS,
    "compute.confirm_pin": SITES,
    "compute.withdraw_attempt": PEER | SITES,
    "compute.pin_group": NODES | USER,
    "compute.move_pin": NODES | USER,
    "compute.leave_site": NODES | USER,
    "listing.page": NODES | USER,
    "listing.use": NODES | USER,
    "listing.look_up": NODES | USER,
    "listing.find": NODES | USER,
    "listing.site_page": NODES | USER,
    "listing.changes": NODES | USER,
    "quota.read_site": NODES | OPERATOR | USER,
    "quota.read_ledger": NODES | OPERATOR | USER,
    # These check the user's password or credential themselves.
    "directory.open": SITES,
    "directory.knows_open": SITES,
    "directory.countersign": NODES,
    "directory.change_password": NODES,
    # Reading the directory, and a site's health and size.
    "directory.poll": NODES,
    "directory.find": NODES,
    "directory.find_named": NODES,
    "directory.check_token": NODES,
    "directory.position": REGIONS,
    "directory.take_back": REGIONS,
    "directory.how_far_set_aside": REGIONS,
    "directory.read_set_aside": REGIONS,
    "directory.groups": NODES | OPERATOR,
    "directory.fetch": NODES | OPERATOR,
    "directory.claimant": NODES | OPERATOR,
    "directory.read_log": NODES | OPERATOR,
    "store.status": NODES | OPERATOR,
    "compute.room": NODES,
    "compute.region_room": NODES,
    "compute.recheck": NODES | OPERATOR,
    "hosts.settings": NODES | OPERATOR,
    # Idempotency keys. These can hold or prolong a key, but never give or forget a launch's answer.
    "compute.keys_held": NODES,
    # Background traffic, in which a site speaks only for itself. Regions are index nodes here.
    "quota.post": NODES,
    "listing.push": NODES,
    "listing.confirm": NODES,
    "listing.provide": SITES,
    # A node answers only itself and its workers.
    "listing.kept": set(),
    "listing.is_crowded": set(),
    "listing.floor": PEER,
    "listing.wall": PEER,
    "listing.leftovers": PEER,
    "listing.witness": REGIONS,
    "listing.reached": REGIONS,
    "listing.recall_polls": REGIONS,
    "listing.saved_last": REGIONS,
    "listing.pull": REGIONS,
    "listing.subscribe": REGIONS,
    "listing.unsubscribe": REGIONS,
}
