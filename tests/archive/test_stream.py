"""What hosts hold replays to the site's state, and they can neither read nor change it."""

import pytest

from simulation.checks.archives import check_archives, replayed
from simulation.fleet.layout import signing_key
from simulation.world.network import AUTHORITY_KEY, certified_key
from skerry.archive import stream
from skerry.archive.files import MAGIC, pieces_in
from skerry.archive.pieces import Content, Label, Opener, Sealer
from skerry.archive.replay import replay
from skerry.mapper import replace
from skerry.store import compaction
from skerry.store.frames import Damaged, FrameWriter
from tests.archive.racks import SITE


def pieces_of(agent):
    files = (bytes(agent.drive.files[name]) for name, _ in agent.program.archive.files.extents)
    return [piece for file in files for piece in pieces_in(file)]


def replay_as(fleet, pieces, key=AUTHORITY_KEY, site=SITE):
    writer = FrameWriter(bytes(8))
    file = writer.header(MAGIC) + b"".join(map(writer.frame, pieces))
    return replay(Opener(fleet.operator.program.rpc, site, [key]), [file])


@pytest.fixture
def small_pieces(monkeypatch):
    monkeypatch.setattr(stream, "PIECE_BYTES", 1500)
    monkeypatch.setattr(stream, "MIN_LOG_BYTES", 20_000)
    monkeypatch.setattr(stream, "LOG_TO_STATE", 0)
    monkeypatch.setattr(compaction, "KEPT_ENTRIES", 0)


@pytest.mark.usefixtures("small_pieces")
def test_sweeps_under_load_keep_archives_exact_and_small(make_rack):
    site = make_rack(3)
    files = site.rack[0].agent.program.archive.files
    first = files.extents[0].name
    for turn in range(40):
        server_id = site.tenant.launch(networks="auto").expect(202).id
        if turn % 4:
            site.tenant.destroy(server_id).expect(204)
        if turn % 10 == 9:
            check_archives(site.fleet, SITE)
    assert first not in dict(files.extents)
    assert len(files.extents) <= 2


def test_a_host_that_returns_from_a_power_cut_goes_on_where_it_was(make_rack):
    site = make_rack(3)
    host = site.rack[0]
    first = pieces_of(host.agent)[0]
    host.power_off()
    site.tenant.boot(1, f"{SITE}")
    host.start()
    site.fleet.wait_until_serving()
    check_archives(site.fleet, SITE)
    assert pieces_of(host.agent)[0] == first


def test_a_log_that_went_back_is_not_spliced_onto_the_archive(make_rack):
    site = make_rack(2)
    leader, label = site.fleet.leader(SITE), site.rack[0].agent.program.archive.stored
    source = leader.program.compute.sessions.gate._source
    assert source.passes_through(label)
    ahead = replace(label, index=label.index + 1000, revision=label.revision + 1000)
    for other in (replace(label, id=(7, 1)), replace(label, term=label.term + 1), ahead):
        assert not source.passes_through(other)


def test_only_the_sites_nodes_and_the_operator_can_read_it(make_rack):
    site = make_rack(1)
    fleet, agent = site.fleet, site.rack[0].agent
    site.tenant.boot(name="a-secret-name")
    assert any(b"a-secret-name" in row for row in replayed(fleet, agent)[1].values.values())
    assert not any(b"a-secret-name" in bytes(data) for data in agent.drive.files.values())

    pieces = pieces_of(agent)
    assert replay_as(fleet, pieces, signing_key(f"{SITE}/node-2")) == replay_as(fleet, pieces)
    for key in (certified_key(agent.name), signing_key("region-01/node-1")):
        with pytest.raises(Damaged, match="sealed to keys"):
            replay_as(fleet, pieces, key)


def test_a_changed_archive_is_refused(make_rack):
    site = make_rack(1)
    fleet, agent = site.fleet, site.rack[0].agent
    site.tenant.boot()
    *rest, before_last, last = pieces = pieces_of(agent)
    agent.program._rpc.group = SITE
    by_host = Sealer(agent.program._rpc)
    label = Label(by_host.next_id(), last.label.id, is_whole=True)
    for changed, cause in (
        ([*rest, last], "missing"),
        (pieces[1:], "missing|altered"),
        ([*rest, before_last, replace(last, sealed=last.sealed[::-1])], "altered"),
        ([*rest, before_last, replace(last, label=replace(last.label, revision=9999))], "altered"),
        ([*pieces, by_host.seal(label, Content([], {b"key": b""}, ()))], "No node of"),
    ):
        with pytest.raises(Damaged, match=cause):
            replay_as(fleet, changed)
    with pytest.raises(Damaged, match="No node of site-002"):
        replay_as(fleet, pieces, site="site-002")


def test_a_nodes_new_key_can_soon_read_all_of_it(make_rack):
    site = make_rack(2)
    fleet, new_key = site.fleet, signing_key("a new key")
    keys = new_key.public_key().public_bytes_raw(), bytes(32)  # The second is no key at all.
    for node in fleet.nodes(SITE):
        topology = node.program.homes.topology
        group = topology.group(SITE)
        group = group.changing(
            f"{SITE}/node-1", lambda m: replace(m, token_keys=m.token_keys + keys)
        )
        node.call(topology.put, replace(group, version=group.version + 1))
    site.world.run_for(1)
    for host in site.rack:
        assert replay_as(fleet, pieces_of(host.agent), new_key)
    check_archives(fleet, SITE)
