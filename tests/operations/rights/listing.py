from tests.operations.rights.callers import ADMIN, NODES, OPERATOR, PEER, REGIONS, SITES, USER

RIGHTS = {
    # For an admin.
    "listing.summaries": NODES | OPERATOR | ADMIN,
    # For a user, within that user's roles.
    "listing.page": NODES | USER,
    "listing.use": NODES | USER,
    "listing.look_up": NODES | USER,
    "listing.find": NODES | USER,
    "listing.site_page": NODES | USER,
    "listing.changes": NODES | USER,
    # Background traffic, in which a site speaks only for itself. Regions are index nodes here.
    "listing.push": NODES,
    "listing.confirm": NODES,
    "listing.provide": SITES,
    "listing.roomy": SITES,
    "listing.add_up": SITES,
    # A node answers only itself and its workers.
    "listing.is_crowded": set(),
    "listing.floor": PEER,
    "listing.ago": PEER,
    "listing.reaches_index": PEER,
    "listing.outdate": PEER,
    "listing.fleet_time": NODES,
    "listing.notice": REGIONS,
    "listing.mark": REGIONS,
    "listing.vote": REGIONS,
    "listing.recall_omissions": REGIONS,
    "listing.reached_by": REGIONS,
    "listing.arrived_by": REGIONS,
    "listing.saved_last": REGIONS,
    "listing.tenants": REGIONS,
    "listing.add_tenants": REGIONS,
    "listing.try_pull": REGIONS,
    "listing.pull": REGIONS,
    "listing.subscribe": REGIONS,
    "listing.unsubscribe": REGIONS,
}
