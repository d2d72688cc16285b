"""Bugs in tenants' networks."""

from simulation.planted import Bugs
from skerry.mapper import replace
from skerry.networks.blocks.holding import fitting

BUGS = Bugs("networks")
plant = BUGS.plant


@plant("networks.edits.withdrawn", "networks: hosts")
def delete_a_network_without_asking_its_site(_withdrawn, _before, _after):
    return {}


@plant("networks.shares.count", "networks: quota", "networks: leaks")
def count_no_port(_count, *_arguments):
    return None


@plant("compute.restores.adoption.take_back", "ports and their claims agree")
def give_a_restored_server_its_ports_without_their_claims(_take_back, _tx, server, kept):
    return replace(server, ports=kept.ports)


@plant("networks.blocks.grants.Grants._free", "an address is at one site")
def grant_a_block_that_another_site_has(_free, grants, lack):
    return fitting(grants._plan, lack)


@plant("networks.moves.span_of", "an address is at one site", "networks: durability")
def move_a_port_with_its_neighbours_addresses(span_of, port):
    return tuple((start - 1, stop + 1) for start, stop in span_of(port))


@plant("compute.restores.free_ports.redo", "networks: durability")
def redo_nothing_that_hosts_noted(_redo, _tx, _note):
    return None
