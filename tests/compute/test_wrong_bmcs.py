"""A site switches off no machine that it cannot show to be the silent host."""

from uuid import UUID

import pytest

from simulation.fleet.racks import add_rack, modelled_bmcs
from skerry.mapper import replace
from skerry.runtime.errors import Conflict
from tests.compute.test_fencing import HA, boot_on


@pytest.fixture
def rack(site):
    with modelled_bmcs(rack := add_rack(site.fleet, site.name, 3)):
        yield rack


def restart_with(site, host, **fields):
    host.power_off()
    host.hypervisor.hosts = [replace(spec, **fields) for spec in host.hypervisor.hosts]
    host.start()
    site.world.run_for(20)


@pytest.mark.parametrize("lacks_uuid", [False, True])
def test_another_machines_bmc_is_refused(rack, lacks_uuid):
    with pytest.raises(Conflict, match="another machine's BMC"):
        rack[0].set_bmc(options={"ip": rack[1].bmc_ip, "username": "x"}, lacks_uuid=lacks_uuid)


@pytest.mark.parametrize(("dies_after_s", "state"), [(0, "failed"), (3700, "unfit")])
def test_an_address_that_went_to_another_machine_switches_nothing_off(
    site, rack, dies_after_s, state
):
    host, other = rack[:2]
    host.set_bmc()
    server_id = boot_on(site, host, metadata=HA)
    host.bmc_ip, other.bmc_ip = other.bmc_ip, host.bmc_ip
    site.world.run_for(dies_after_s)
    host.set_cut(True)
    site.world.run_for(120)
    assert other.is_on and site.host_of(server_id) == host.name
    assert site.host(host.name).bmc_state == state
    assert "another machine's BMC" in site.host(host.name).bmc_note


def test_a_uuid_is_known_in_each_order_of_bytes(site, rack):
    own = UUID("00112233-4455-6677-8899-aabbccddeeff")
    restart_with(site, rack[0], system_uuid=own)
    for order in (own.bytes, own.bytes_le, own.bytes[::-1]):
        rack[0].uuid = UUID(bytes=order)
        rack[0].set_bmc()
        assert site.host(rack[0].name).bmc_state == "ready"


@pytest.mark.parametrize("lack", ["BMC gives no", "agent gives no", "has the same"])
def test_with_no_uuid_of_its_own_a_host_needs_an_operators_word(site, rack, lack):
    host = rack[0]
    boot_on(site, host)
    if lack == "BMC gives no":
        host.uuid = None
    elif lack == "agent gives no":
        restart_with(site, host, system_uuid=UUID(int=0))
    else:
        restart_with(site, rack[1], system_uuid=host.uuid)
    with pytest.raises(Conflict, match=lack):
        host.set_bmc()
    host.set_bmc(lacks_uuid=True)
    host.set_cut(True)
    site.world.run_for(120)
    assert not host.is_on
