"""Open bugs of rare cases. Each case that passes is the same with the trigger left out."""

from collections import Counter
from itertools import chain

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.racks import add_rack
from tests.compute.sets.test_open_parts import broken
from tests.compute.sites import HOST_1, HOST_2, HOST_3, Site, new_flavor
from tests.compute.test_kept_room import url_of
from tests.compute.test_restored_guests import power_cycle
from tests.compute.test_usage import ALWAYS, core_seconds


@pytest.mark.parametrize("is_cut", [False, broken("restored-usage-lacks-a-newer-host", True)])
def test_a_report_is_refused_or_has_the_usage_of_a_forgotten_host(make_fleet, is_cut):
    """No other host hears of the lost writes. One that did would make the cut site refuse."""
    site = Site(make_fleet(sites=4), "site-004")
    admin, query = site.admin.at(site.name), f"{ALWAYS}&availability_zone={site.name}"
    site.agent.power_off()
    images = {node: node.drive.image() for node in site.fleet.nodes(site.name)}
    (host,) = add_rack(site.fleet, site.name, 1)
    server_id = admin.boot(1, f"{site.name}:{host.name}")
    site.world.run_for(30)
    admin.destroy(server_id).expect(204)
    site.world.run_for(30)
    used = core_seconds(admin, query)
    host.power_off()
    if is_cut:
        site.fleet.cut(site.name)
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.agent.start()
    site.world.run_for(60)
    reply = admin.get(f"{COMPUTE}/os-simple-tenant-usage?{query}")
    assert reply.status == 503 or core_seconds(admin, query) == pytest.approx(used, abs=0.1)


@pytest.mark.parametrize("free", [7, broken("evacuation-strands-the-server-with-devices", 6)])
def test_an_evacuation_moves_every_server_if_some_arrangement_fits(make_site, free):
    """The first host can take both servers of 3 cores, and the second the one of 4."""

    def boot(host, cores):
        return site.admin.boot(site=f"{site.name}:{host}", flavorRef=flavors[cores])

    site = make_site(hosts=3)
    flavors = {n: new_flavor(site.fleet, f"f{n}", n) for n in (3, 4, 16 - free, 12)}
    boot(HOST_1, 16 - free)
    boot(HOST_2, 12)
    every = {boot(HOST_3, cores) for cores in (4, 3, 3)}
    site.change(HOST_3, fenced=True)
    assert set(site.run(site.hosts.evacuate(None, site.host(HOST_3))).moving) == every


@pytest.mark.parametrize("hosts", [8, broken("reserve-of-room-refused-for-servers-that-run", 7)])
def test_a_reserve_is_granted_if_some_arrangement_fits(make_site, hosts):
    site = make_site(hosts=hosts)
    each_host = (2, 3, 11), *[(2, 5, 9)] * 3, (3, 4, 9), (4, 6, 6), (5, 11)
    counts = Counter(chain(*each_host))
    room = {new_flavor(site.fleet, f"f{n}", n): count for n, count in counts.items()}
    size = {"instances": counts.total(), "cores": 7 * 16, "ram": 512 * counts.total()}
    site.admin.put(url_of(site), {"reserve": size | {"room": room}}).expect(200)
