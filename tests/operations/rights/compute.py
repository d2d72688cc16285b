from tests.operations.rights.callers import (
    ADMIN,
    NODES,
    OPERATOR,
    OWN_AGENT,
    PEER,
    REGIONS,
    SITES,
    USER,
)

RIGHTS = {
    # Inside one group.
    "compute.advance_route": PEER,
    # Only from the node's own workers.
    # For a user, within that user's roles.
    "compute.launch": NODES | USER,
    "compute.recall": NODES | USER,
    "compute.act": NODES | USER,
    "compute.show": NODES | USER,
    "compute.console": NODES | USER,
    "serial.issue": NODES | USER,
    "serial.open": NODES,
    "serial.answer": OWN_AGENT,
    "serial.send": NODES | OWN_AGENT,
    "serial.receive": NODES | OWN_AGENT,
    "serial.hang_up": NODES | OWN_AGENT,
    "compute.user_data": NODES | USER,
    "compute.image_properties": NODES | USER,
    "compute.history": NODES | USER,
    "compute.proven_pins": REGIONS,
    "compute.confirm_pin": SITES,
    "compute.pin_group": NODES | USER,
    "compute.move_pin": NODES | USER,
    "compute.leave_site": NODES | USER,
    # Reading the directory, and a site's health and size.
    "compute.kept_room": NODES | OPERATOR | USER,
    "compute.room": NODES,
    "compute.region_room": NODES,
    "compute.recheck": NODES | OPERATOR,
    "compute.roll_call_has_ended": PEER,
    # Idempotency keys. These can hold or prolong a key, but never give or forget a launch's answer.
    "compute.keys_held": NODES,
    "compute.withdraw_key": PEER | SITES,
    "compute.claim_key": SITES,
    "compute.release_key": SITES,
    "compute.landed_keys": REGIONS,
    "compute.find_key": SITES,
    # Background traffic, in which a site speaks only for itself. Regions are index nodes here.
    "compute.tell_revision": SITES,
    "compute.known_revision": SITES,
    "compute.want_network": NODES | OPERATOR | ADMIN,
    "compute.give_up_network": NODES | OPERATOR | ADMIN,
    "compute.taken_networks": NODES | OPERATOR | ADMIN,
}
