"""A guest that Skerry did not start may be a node, whose disk would go back with its host's."""

from simulation.fleet.racks import add_rack
from skerry.mapper import replace
from skerry.models.hosts import Hypervisor
from skerry.models.servers import Shape


def set_foreign(host, foreign):
    machine = Hypervisor(False, False, foreign=foreign)
    host.hypervisor.hosts = [replace(spec, hypervisor=machine) for spec in host.hypervisor.hosts]


def test_a_host_is_no_witness_while_it_has_a_foreign_guest(make_site):
    site = make_site(hosts=1)
    rack = add_rack(site.fleet, site.name, 5)

    def witnesses():
        site.world.run_for(90)
        return site.fleet.leader(site.name).program.homes.replica.status().witnesses

    seated = witnesses()
    first, second = [host for host in rack if host.name in seated][:2]
    set_foreign(first, Shape(2, 2048))
    # Images in its cache count as foreign disk space.
    set_foreign(second, Shape(0, 0, 10))
    site.findings()  # Each agent begins a new session, as it does when it sees such a change.
    seated = witnesses()
    assert first.name not in seated
    assert second.name in seated

    first.power_off()
    first.start()
    assert first.name not in witnesses()
