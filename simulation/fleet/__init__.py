"""A whole fleet of production nodes and agents in one simulated world, driven through its API.

def test_a_cut_site_deletes_its_own_server(fleet):
    tenant = fleet.tenant.at("site-002")
    server_id = tenant.boot(cores=2, site="site-002")
    fleet.cut("site-002")
    assert tenant.destroy(server_id).status == 204
"""

from simulation.fleet.client import COMPUTE, IMAGE_ID, Client, Reply, flavor_id
from simulation.fleet.fleet import PASSWORD, Fleet
from simulation.fleet.layout import Layout

__all__ = ["COMPUTE", "IMAGE_ID", "PASSWORD", "Client", "Fleet", "Layout", "Reply", "flavor_id"]
