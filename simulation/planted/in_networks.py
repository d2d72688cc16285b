"""Bugs in tenants' networks."""

from simulation.planted import Bugs
from skerry.networks.blocks.holding import fitting

BUGS = Bugs("networks")
plant = BUGS.plant


@plant("networks.edits.withdrawn", "networks: hosts")
def delete_a_network_without_asking_its_site(_withdrawn, _before, _after):
    return {}


@plant("networks.shares.count", "networks: quota", "networks: leaks")
def count_no_port(_count, *_arguments):
    return None


@plant("compute.attachments.ports.rows.save_server", "ports and their claims agree")
def change_a_port_but_not_its_servers_copy(_save_server, _tx, server):
    return server


@plant("networks.blocks.grants.Grants._free", "an address is at one site")
def grant_a_block_that_another_site_has(_free, grants, lack):
    return fitting(grants._plan, lack)


@plant("networks.moves.span_of", "an address is at one site", "networks: durability")
def move_a_port_with_its_neighbours_addresses(span_of, port):
    return tuple((start - 1, stop + 1) for start, stop in span_of(port))


@plant("archive.hearing.Hearing._open", "networks: durability")
async def replay_no_archive(real, hearing, holder):
    return (await real(hearing, holder))._replace(values=None)
