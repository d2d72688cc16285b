"""The notes that hosts keep of free ports, when hosts are away or come back in any order."""

import shutil
from random import Random

import pytest

from simulation.fleet.racks import RackHost, add_rack
from skerry.agent import deletes
from skerry.compute.agents.feed import Feed
from skerry.compute.agents.protocol import Deleted
from skerry.models.deletions import GonePort
from skerry.models.hosts import Host
from skerry.runtime import batches
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import on

FAR = "site-004"


@pytest.fixture
def site(fleet):
    return Site(fleet, FAR)


@pytest.fixture
def flat(neutron):
    return neutron.named("network", FAR)


def test_notes_that_have_piled_up_come_in_batches(site, neutron, flat, monkeypatch):
    def measured(feed, session, real=Feed._keepsakes_for):
        taken = real(feed, session)
        sizes.append(sum(len(each.deleted.port) for each in taken if each.deleted))
        return taken

    backup, sizes = back_up(site), []
    site.agent.kill()
    ports = [neutron.port(flat, description="x" * 255) for _ in range(30)]
    with monkeypatch.context() as small:
        small.setattr(batches, "BATCH_BYTES", 2000)
        small.setattr(Feed, "_keepsakes_for", measured)
        site.agent.start()
        site.world.run_for(5)
    assert 0 < max(sizes) < 3000
    go_back(site, backup)
    assert {each["id"] for each in neutron.listed("port")} == {each["id"] for each in ports}


@pytest.mark.parametrize("is_used_again", [False, True])
def test_a_delete_that_is_done_again_undoes_no_later_change_to_its_port(
    site, neutron, flat, is_used_again
):
    """The deleted server's host is heard first, and has none of the port's notes."""
    rack, port = RackHost(site.fleet, FAR, 1, 16), neutron.port(flat)
    site.agent.kill()
    rack.agent.start()
    site.world.run_for(40)
    first = site.tenant.boot(1, FAR, **on(port))
    site.agent.start()
    site.world.run_for(5)
    backup = back_up(site)
    neutron.destroy(first)
    rack.agent.kill()
    log = rack._keepsakes.deletes
    log._unsaved = [note for note in log._unsaved if not note.port]
    site.world.run_for(40)
    neutron.put("port", port, name="later").expect(200)
    holder = site.tenant.boot(1, FAR, **on(port)) if is_used_again else ""
    site.world.run_for(2)

    site.agent.kill()
    restore(site, backup)
    for agent in rack.agent, site.agent:
        agent.start()
        site.world.run_for(15)
    shown = neutron.get("port", port).expect(200).json["port"]
    assert (shown["name"], shown["device_id"]) == ("later", holder)


@pytest.mark.parametrize("owed_for_s", [0, 25])
@pytest.mark.parametrize("whole_site", [False, True])
def test_a_new_leader_hands_out_the_notes_that_the_last_one_owed(
    site, neutron, flat, whole_site, owed_for_s
):
    edited, deleted = neutron.port(flat), neutron.port(flat)
    backup = back_up(site)
    site.agent.kill()
    neutron.port(flat, name="new")
    neutron.put("port", edited, name="edited").expect(200)
    neutron.delete("port", deleted).expect(204)
    site.world.run_for(owed_for_s)
    for node in (dead := site.fleet.nodes(FAR) if whole_site else [site.fleet.leader(FAR)]):
        node.power_off()
    site.world.run_for(5)
    for machine in (*dead, site.agent):
        machine.start()
    site.world.run_for(30)
    assert not site.store.query(GonePort).all()
    go_back(site, backup)
    assert sorted(each["name"] for each in neutron.listed("port")) == ["edited", "new"]


@pytest.mark.parametrize("is_flat", [True, False])
def test_no_address_is_given_out_while_only_fenced_hosts_may_know_of_a_port(
    site, neutron, flat, is_flat
):
    network = flat if is_flat else neutron.network(cidr="192.168.1.0/29", site=FAR)
    neutron.port(network)
    (spare := RackHost(site.fleet, FAR, 3, 16)).start()
    keepers = add_rack(site.fleet, FAR, 2)
    backup = back_up(site)
    spare.power_off()
    site.world.run_for(30)
    port = neutron.port(network)
    site.world.run_for(2)
    site.agent.kill()
    for host in keepers:
        host.power_off()
    restore(site, backup)
    spare.start()
    site.world.run_for(40)
    for host in site.store.query(Host).keep(lambda host: host.name != spare.name).all():
        site.change(host.name, fenced=True)
    neutron.post("port", network_id=network["id"], fixed_ips=port["fixed_ips"]).expect(503)
    neutron.post("port", network_id=network["id"]).expect(503)
    site.tenant.launch(1, FAR, **on(network)).expect(503)
    site.tenant.launch(1, FAR, networks="none").expect(202)
    if not is_flat:
        neutron.delete("port", neutron.listed("port")[0])
        neutron.delete("network", network).expect(503)
    site.agent.start()
    keepers[0].start()
    site.world.run_for(30)
    assert neutron.show("port", port)["fixed_ips"] == port["fixed_ips"]
    neutron.port(network)
    assert [(each.kind, each.subject) for each in site.findings()] == [("fenced", keepers[1].name)]
    keepers[1].start()
    site.world.run_for(10)


@pytest.mark.parametrize("is_heard_between", [False, True])
def test_a_second_restore_keeps_what_hosts_have_of_the_first_ones_loss(
    site, neutron, flat, is_heard_between
):
    doomed, backup = neutron.port(flat), back_up(site)
    made, later = neutron.port(flat), neutron.port(flat)
    neutron.delete("port", doomed).expect(204)
    site.world.run_for(5)
    site.agent.kill()
    restore(site, backup)
    if is_heard_between:
        site.agent.start()
        site.world.run_for(30)
        neutron.delete("port", later).expect(204)
    site.world.run_for(30)
    go_back(site, back_up(site))
    kept = {each["id"] for each in ([made] if is_heard_between else [made, later])}
    assert {each["id"] for each in neutron.listed("port")} == kept


def test_a_removed_host_that_returns_brings_no_deleted_port_back(site, neutron, flat):
    (other := RackHost(site.fleet, FAR, 1, 16)).start()
    site.world.run_for(5)
    backup, port = back_up(site), neutron.port(flat)
    site.world.run_for(2)
    other.agent.kill()
    go_back(site, backup)
    site.change(other.name, fenced=True)
    site.run(site.hosts.remove(None, site.host(other.name)))
    neutron.delete("port", port).expect(204)
    site.world.run_for(30)
    other.agent.start()
    site.world.run_for(30)
    assert site.host(other.name).up
    neutron.get("port", port).expect(404)


def test_edits_of_one_port_take_bounded_room_on_a_host(tmp_path, monkeypatch):
    monkeypatch.setattr(deletes, "FILE_BYTES", 64_000)
    log = deletes.DeleteLog(tmp_path / "deletes")
    for revision in range(100):
        log.add([Deleted("port", revision, port=bytes(50_000))])
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 50 * deletes.FILE_BYTES


@pytest.mark.parametrize("seed", range(3))
def test_tidying_loses_nothing_at_a_crash_or_on_a_full_disk(tmp_path, monkeypatch, seed):
    def refuse(*_):
        raise OSError("No space left on device")

    monkeypatch.setattr(deletes, "FILE_BYTES", 20_000)
    monkeypatch.setattr(deletes, "BYTES_A_DELETE", 1)
    monkeypatch.setattr(deletes, "TIDY_BYTES", 0)
    (folder := tmp_path / "0").mkdir()
    random, log, needed, lacks_to, drafts = Random(seed), deletes.DeleteLog(folder / "d"), {}, 0, 0
    for revision in range(1, 900):
        risk = 0.03 if revision < 600 else 0  # Each fault starts the tidying afresh.
        port = random.choice([b"", b"deleted", *[bytes(1500)] * 4])
        note = Deleted(f"id-{random.randrange(8)}", revision, port=port)
        needed[note.server_id if len(port) == 1500 else revision] = note
        if port == b"deleted":
            needed.pop(note.server_id, None)
        if revision % 150 == 0:
            with log.paths[1].open("ab") as file:
                file.write(b'["torn')
            lacks_to = revision
        with monkeypatch.context() as full:
            full.setattr("os.fsync", refuse if random.random() < 7 * risk else lambda _: None)
            if random.random() < risk:
                full.setattr(deletes, "private_opener", refuse)
            log.add([note])
        log.add([])
        drafts += (folder / "d.new").exists()
        if random.random() < risk:
            folder = shutil.copytree(folder, tmp_path / str(revision))
            log = deletes.DeleteLog(folder / "d")
        reader = deletes.DeleteLog(folder / "d")
        assert {each for batch in reader.after(0) for each in batch} >= set(needed.values())
        assert reader.lacks_to == lacks_to
    assert drafts and log.paths[1].stat().st_size < 200_000
