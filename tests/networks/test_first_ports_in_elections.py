"""A new leader takes back a join for a first port that never came, and no other."""

import pytest

from skerry.compute.attachments.addresses import claim_mac_block
from tests.networks.neutron import on

FAR, GROUP = "site-004", "security_group"


@pytest.mark.parametrize("has_had_real_guest", [False, True])
def test_a_refused_first_port_joins_no_site_though_its_leader_then_dies(
    fleet, neutron, has_had_real_guest
):
    network, web = neutron.network(), neutron.make(GROUP, name="web")
    fleet.tenant.boot(site=FAR)
    if has_had_real_guest:
        leader, owner = fleet.leader(FAR), fleet.tenant.project_id

        async def claim():
            await leader.program.homes.write_now(lambda tx: claim_mac_block(tx, owner))

        leader.run(claim())
    fleet.world.run_for(6)
    outside = [{"ip_address": "10.9.9.9"}]
    neutron.at(FAR).post("port", network_id=network["id"], fixed_ips=outside).expect(400)
    (leader := fleet.leader(FAR)).kill()
    leader.start()
    fleet.world.run_for(30)
    fleet.cut(FAR)
    neutron.delete(GROUP, web).expect(204)


def test_a_site_whose_ports_have_gone_is_still_ready_for_a_cut(fleet, neutron):
    network, far = neutron.network(), fleet.tenant.at(FAR)
    neutron.destroy(far.boot(site=FAR, **on(network)))
    (leader := fleet.leader(FAR)).kill()
    leader.start()
    fleet.world.run_for(30)
    fleet.cut(FAR)
    far.launch(site=FAR, **on(network)).expect(202)
