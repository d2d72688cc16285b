from tests.operations.rights.callers import NODES, PEER, REGIONS, SITES, USER

RIGHTS = {
    # For a user, within that user's roles.
    "networks.change": NODES | USER,
    "networks.reopen": NODES | USER,
    "networks.pieces": NODES | USER,
    "networks.joins": NODES | USER,
    "networks.place": NODES | USER,
    "networks.prepare": NODES | USER,
    "networks.find_holder": NODES | USER,
    "networks.relabel": NODES | USER,
    "networks.recall": NODES | USER,
    "networks.recall_blocks": NODES | USER,
    "compute.change_port": NODES | USER,
    "compute.ports": NODES | USER,
    "compute.floating_addresses": NODES | USER,
    "compute.told_ports": NODES | USER,
    "compute.told_floating_addresses": NODES | USER,
    "compute.count_ports": NODES | USER,
    # Any node may read the directory.
    "networks.confirm": NODES,
    # A site speaks only for itself. It can read any plan, as it can the directory.
    "networks.state": SITES,
    "networks.copy": SITES,
    "compute.begin_telling_ports": SITES,
    "compute.tell_ports": SITES,
    # It only hastens that.
    "compute.await_told_ports": NODES,
    # A peer's own replica has whatever this would lend.
    "networks.lend": {"other site", "peer"},
    "networks.peers": SITES,
    "networks.hear_moves": SITES | PEER,
    "networks.moved_at": SITES,
    "networks.maps": SITES,
    "networks.share_parcels": REGIONS,
    # A site is shown a project's ports only if its region has named the two as peers.
    "compute.far_ports": SITES | PEER,
    "compute.far_ports_changed": SITES | PEER,
    "compute.tie_hosts": SITES | PEER,
    # Inside one site.
    "compute.want_all_far_ports": PEER,
    "networks.join": PEER,
    "networks.archived": PEER,
    "networks.reaches": PEER,
    "compute.set_outlets": PEER,
    "compute.keep_outlets": PEER,
}
