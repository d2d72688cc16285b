"""What a parent does for its hubs, and what it does not let them do."""

import pytest

from skerry.hubs import far_replica, hosting
from skerry.hubs.protocol import FAR_PIECE, HOLDING
from skerry.monitoring.doctor import diagnose
from skerry.net import mesh
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import removal, replicas
from skerry.operator.repair.hubs import hubs_of, set_parent
from skerry.runtime.errors import Conflict, Forbidden, Invalid
from skerry.store.transfer import PieceRequest
from tests.hubs.hub import HUB, PARENT, Hub


def files_of_hubs(fleet):
    return [name for node in fleet.nodes(PARENT) for name in node.drive.image() if "hub-" in name]


@pytest.mark.parametrize("servers", [1, 2, 3])
def test_a_hub_reaches_its_parent_in_a_large_fleet(make_hub, monkeypatch, servers):
    monkeypatch.setattr(mesh, "MAX_PEERS", 0)
    hub = make_hub(servers)
    hub.world.run_for(60)
    terms = hub.replica.raft.state.term, hub.replica.raft.log.config
    hub.world.run_for(60)
    assert (hub.replica.raft.state.term, hub.replica.raft.log.config) == terms
    assert bool(hub.replica.status().witnesses) == (servers == 3)
    hub.until_whole(within_s=0.1)


def test_a_hub_learns_nothing_of_another(make_office):
    hub = Hub(make_office(sites=4, hubs=(1, 1)))
    other = hub.fleet["site-006/node-1"]
    for method, request in ((HOLDING, HUB), (FAR_PIECE, (HUB, PieceRequest(1, 0)))):
        with pytest.raises(Forbidden, match="only about itself"):
            other.run(other.program.homes.rpc.call(hub.far_node.name, method, request, 5))


def test_a_far_replica_that_fails_takes_nothing_with_it(make_hub, monkeypatch):
    hub, bugs = make_hub(1), []
    node, life = hub.far_node, hub.far_node.lives
    monkeypatch.setattr(node.runtime, "report_bug", lambda error, _: bugs.append(error))
    monkeypatch.setattr(node.program.hosting.replicas[HUB].raft, "receive", lambda *_: 1 / 0)
    hub.launch()
    hub.fleet.tenant.at(node).boot(site=PARENT)
    hub.until_whole()
    assert (node.lives, hub.far_node, len(bugs)) == (life, node, 1)


def test_a_hub_cannot_fill_its_parent(make_hub, monkeypatch):
    hub = make_hub(1)
    files = hub.far_node.program.hosting.replicas[HUB]._files
    monkeypatch.setattr(far_replica, "MAX_BYTES", held := files.log_bytes - 1)
    hub.launch()
    assert files.log_bytes == held + 1
    assert "on one disk" in hub.replica.status().at_parent[0]


def test_the_doctor_names_a_hub_without_its_parent(make_hub):
    hub = make_hub(2)
    operator, groups = hub.fleet.operator, [hub.fleet.groups[HUB]]
    assert not operator.run(diagnose(operator.program, groups)).troubles
    hub.fleet.cut(PARENT)
    hub.world.run_for(3)
    (trouble,) = operator.run(diagnose(operator.program, groups)).troubles
    assert (trouble.kind, trouble.subject) == ("parent", HUB) and PARENT in trouble.message


def test_a_parent_is_retired_only_once_its_hubs_have_another(make_hub):
    hub = make_hub(1)
    office = hub.office
    office.stop(PARENT)
    with pytest.raises(Conflict, match="set-parent"):
        office.run(removal.retire, PARENT)
    for names, to in (([HUB], HUB), (["site-001"], "site-002"), ([HUB], "region-01")):
        with pytest.raises(Invalid):
            office.run(set_parent, names, to)
    office.run(set_parent, hubs_of(office.crew, PARENT), None)
    office.run(removal.retire, PARENT)
    hub.until_whole()


def test_the_files_of_a_silent_hub_stay_until_it_is_retired(make_hub):
    hub = make_hub(1)
    node = hub.far_node
    hub.office.stop(HUB)
    hub.world.run_for(2 * hosting.IDLE_S)
    assert not node.program.hosting.replicas and files_of_hubs(hub.fleet)
    hub.office.run(removal.retire, HUB)
    hub.world.run_for(hosting.IDLE_S)
    assert not files_of_hubs(hub.fleet)


def test_a_hub_of_two_that_gets_a_third_server_drops_its_far_voter(make_hub):
    hub = make_hub(2)
    office, name = hub.office, f"{HUB}/node-3"
    server_id = hub.launch()
    office.run(replicas.add, Machine(name, "site", HUB, "site-005.node-3:1"))
    office.desk.enrol(office.crew, name).start()
    office.run(lambda crew: crew.brief(HUB))
    office.run(replicas.promote, name)
    hub.nodes = hub.fleet.nodes(HUB)
    hub.until_whole()
    hub.nodes[0].power_off()
    hub.fleet.cut(PARENT)
    assert hub.name_of(server_id, name) == "vm"


def test_a_hub_of_one_does_not_grow(make_hub):
    with pytest.raises(Conflict, match="cannot grow"):
        make_hub(1).office.run(replicas.add, Machine(f"{HUB}/node-2", "site", HUB, "other:1"))
