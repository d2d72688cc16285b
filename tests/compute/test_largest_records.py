"""Whatever a tenant or an admin may store, no batch of it is too large to go through."""

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.largest import largest_labels
from skerry.agent.fake import Faults
from skerry.compute.site.host_admin import HostAdmin
from skerry.models.hosts import Host
from skerry.models.servers import Server
from tests.quota.test_repair import back_up, restore

SITE, HOST = "site-001", "site-001-host-01"


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(hosts=2, host_vcpus=512, host_ram_mb=1 << 20, host_disk_gb=10_000)


def launch(fleet, count, **fields):
    for _ in range(count // 10):
        fleet.admin.launch(min_count=10, max_count=10, **{"site": SITE} | fields).expect(202)


def stored(fleet, kind):
    return fleet.leader(SITE).program.homes.local.query(kind).all()


def settle(fleet):
    fleet.world.run_for(15)
    return {(server.status, server.task) for server in stored(fleet, Server)}


def bulky_flavor(fleet):
    specs = {"extra_specs": largest_labels("spec")}
    fleet.admin.post(f"{COMPUTE}/flavors/c1/os-extra_specs", specs).expect(200)
    fleet.world.run_for(5)


def test_reports_on_many_large_servers_hold_up_nobody(fleet):
    doomed = fleet.tenant.boot(site=SITE)
    fleet.agent(SITE).kill()
    fleet.tenant.destroy(doomed).expect(204)
    launch(fleet, 300, metadata=largest_labels("key", "x"))
    fleet.agent(SITE).start()
    assert settle(fleet) == {("ACTIVE", None)}
    assert fleet.tenant.show(doomed).status == 404


@pytest.mark.parametrize("upset, mend", [("kill", "start"), ("pause", "resume")])
def test_a_backlog_of_large_instructions_reaches_the_agent(fleet, upset, mend):
    bulky_flavor(fleet)
    getattr(fleet.agent(SITE), upset)()
    launch(fleet, 130, site=f"{SITE}:{HOST}")
    getattr(fleet.agent(SITE), mend)()
    assert settle(fleet) == {("ACTIVE", None)}


def test_a_host_full_of_large_guests_attaches_again_even_if_it_lost_them(fleet):
    bulky_flavor(fleet)
    launch(fleet, 130, site=f"{SITE}:{HOST}")
    settle(fleet)
    fleet.agent(SITE).kill()
    fleet.agent(SITE).start()
    fleet.wait_until_serving(5)
    fleet.agent(SITE).kill()
    hypervisor = fleet.hypervisors[SITE]
    fleet.hypervisors[SITE] = type(hypervisor)(hypervisor.hosts, record=None, faults=Faults())
    fleet.agent(SITE).start()
    assert settle(fleet) == {("ERROR", None)}


def test_a_host_with_many_large_servers_at_work_can_be_fenced(fleet):
    fleet.agent(SITE).kill()
    launch(fleet, 80, site=f"{SITE}:{HOST}", metadata=largest_labels("key"))
    url = f"{COMPUTE}/os-services/{stored(fleet, Host)[0].id}"
    fleet.admin.put(url, {"forced_down": True}).expect(200)
    assert settle(fleet) == {("ERROR", None)}


def test_a_host_of_large_servers_can_be_drained(fleet):
    bulky_flavor(fleet)
    launch(fleet, 20, site=f"{SITE}:{HOST}", metadata=largest_labels("key"))
    settle(fleet)
    fleet.operator.run(HostAdmin(fleet.operator.program).drain(None, stored(fleet, Host)[0]))
    assert settle(fleet) == {("ACTIVE", None)}
    assert stored(fleet, Host)[0].guests == 0


def test_a_region_with_many_large_images_finishes_its_restore(fleet):
    image = {"disk_format": "raw", "container_format": "bare"} | largest_labels("property")
    for _ in range(40):
        fleet.tenant.post("/image/v2/images", image).expect(201)
    restore(fleet, "region-01", back_up(fleet, "region-01"))
    fleet.new_tenant("after-the-restore")


def test_a_repeat_gets_its_first_answer_however_large_its_servers_have_grown(fleet):
    first = fleet.admin.launch(site=SITE, key="k", min_count=60).expect(202).id
    settle(fleet)
    for server in stored(fleet, Server):
        body = {"metadata": largest_labels("key")}
        fleet.admin.put(f"{COMPUTE}/servers/{server.id}/metadata", body).expect(200)
    assert fleet.admin.launch(site=SITE, key="k", min_count=60).expect(202).id == first
