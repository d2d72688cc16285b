import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.largest import largest_labels


@pytest.mark.parametrize("part", ["", "/metadata", "/os-instance-actions"])
def test_a_follower_passes_on_the_reads_that_it_can_no_longer_serve(make_fleet, part):
    fleet = make_fleet(sites=1)
    read, written = fleet.tenant.boot(), fleet.tenant.boot()
    writer, full = fleet.tenant.at(fleet.leader("site-001")), fleet.followers("site-001")[0]
    full.drive.full, reads = True, []
    for number in range(100):
        metadata = {"metadata": largest_labels(str(number))}
        write = writer.begin("PUT", f"{COMPUTE}/servers/{written}/metadata", metadata)
        while not write.done:
            reads.append(fleet.admin.at(full).begin("GET", f"{COMPUTE}/servers/{read}{part}"))
            fleet.world.run_for(0.002)
        write.result().expect(200)
    assert full.program.homes.replica.is_stuck
    assert {call.result().status for call in reads} == {200}
