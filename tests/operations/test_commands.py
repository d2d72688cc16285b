"""What the repair commands do to a real fleet that has no load, and what they refuse."""

import asyncio
import shutil
import ssl
import struct
import zlib
from pathlib import Path

import pytest

from skerry.agent.record import read_events
from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS
from skerry.net import tls
from skerry.net.rpc import Rpc
from skerry.net.topology import Topology
from skerry.node.config import Tls, parse_address
from skerry.node.process import open_network
from skerry.operator.connection import operate
from skerry.operator.install.register import Register
from skerry.runtime import real_runtime
from skerry.runtime.errors import OutcomeUnknown, Refused, Unavailable
from skerry.store.operations import STATUS
from tests.lab.waiting import eventually
from tests.operations.desk import free_address

pytestmark = pytest.mark.slow
SITE = "site-002"
NODES = [f"{SITE}/node-{number}" for number in (1, 2, 3)]
AGENT = f"{SITE}/agent"


@pytest.fixture
def desk(make_desk):
    """The second site holds no region's node."""
    desk = make_desk(sites=4)
    assert all(node["site"] != SITE for node in desk.lab.cluster["regions"][0]["nodes"])
    return desk


def copy_of_keys(desk, name, tmp_path):
    copy = tmp_path / name.replace("/", ".")
    shutil.copytree(desk.folder.config(name).parent, copy, ignore=shutil.ignore_patterns("data"))
    return Tls(
        authorities=copy / "authorities.crt", certificate=copy / "tls.crt", key=copy / "tls.key"
    )


def is_heard(desk, keys, node):
    """Whether that node answers a holder of those keys at all."""

    async def call():
        with Register(desk.folder.fleet) as register:
            topology = Topology(register.groups())
        rpc = Rpc(real_runtime(), open_network(keys), topology)
        try:
            await rpc.call(node, STATUS, None, 5)
        except (Unavailable, OutcomeUnknown):
            return False
        except Refused:
            pass
        finally:
            rpc.close()
            await rpc.runtime.stop()
        return True

    return asyncio.run(call())


def test_replaced_and_revoked_certificates_stop_working_and_the_machines_can_return(desk, tmp_path):
    tenant = desk.fleet.new_tenant("robbed")
    server = tenant.boot(SITE)
    old = [copy_of_keys(desk, name, tmp_path / "old") for name in (NODES[0], AGENT)]
    assert all(is_heard(desk, keys, NODES[1]) for keys in old)
    desk.run("rotate", "certificates", SITE)
    eventually(lambda: not any(is_heard(desk, keys, NODES[1]) for keys in old))
    eventually(lambda: not is_heard(desk, old[0], "site-001/node-1"))

    new = [copy_of_keys(desk, name, tmp_path / "new") for name in (NODES[0], AGENT)]
    signed_there = tenant.at(NODES[0]).log_in(**tenant.account).at(desk.fleet.api("site-001"))
    assert all(is_heard(desk, keys, NODES[1]) for keys in new)
    signed_there.get(SERVERS).expect(200)
    desk.run("revoke", NODES[0], AGENT, "--yes")
    assert not any(is_heard(desk, keys, NODES[1]) for keys in new)
    eventually(lambda: signed_there.get(SERVERS).status == 401)

    desk.run("revoke", "--site", SITE, "--yes")
    eventually(lambda: tenant.statuses("site-001") == {server: "UNKNOWN"})
    for name in (*NODES, AGENT):
        desk.rejoin(name)
    desk.publish()
    eventually(lambda: tenant.statuses("site-001") == {server: "ACTIVE"})
    eventually(lambda: tenant.launch("site-001", site=SITE).status == 202)
    assert not any(is_heard(desk, keys, NODES[1]) for keys in old + new)


def test_an_authority_rotation_waits_for_a_cut_site_and_then_ends_the_old_trust(desk, tmp_path):
    tenant = desk.fleet.new_tenant("patient")
    old_operator = shutil.copytree(desk.folder.fleet, tmp_path / "old")
    desk.lab.kill(*NODES)
    assert "The fleet works as it is" in desk.refusal("rotate", "authority")
    tenant.boot("site-001", site="site-003")
    desk.lab.start(*NODES)
    desk.until_well(SITE)
    desk.run("rotate", "authority")

    shutil.copy(desk.folder.fleet / "authorities.crt", old_operator)
    assert (old_operator / "operator.key").read_text() != (
        desk.folder.fleet / "operator.key"
    ).read_text()
    with Register(old_operator) as register:
        assert not is_heard(desk, register.tls, NODES[0])
    everything = [process.name for process in desk.lab.processes() if process.role != "relay"]
    desk.lab.kill(*everything)
    desk.lab.start(*everything)
    eventually(lambda: tenant.boot("site-001", site=SITE))
    eventually(lambda: desk.attempt("rotate", "status").returncode == 0)


def test_a_nodes_https_certificate_is_renewed_with_no_restart(make_desk):
    desk, name, api = make_desk(sites=1), "site-001/node-4", free_address()
    desk.run("group", "add", name, "--address", free_address(), "--api", f"https://{api}")
    desk.spawn("node", "run", desk.enrol(name), log=desk.folder.log(name))
    desk.run("group", "promote", name)

    def served():
        authority = str(desk.folder.fleet / "api-authority.crt")
        return ssl.get_server_certificate(parse_address(api), ca_certs=authority)

    before = served()
    desk.run("rotate", "certificates")
    assert served() != before


def test_old_tokens_outlive_a_rotation_of_their_key_unless_it_is_withdrawn(desk):
    tenant = desk.fleet.new_tenant("signed")
    old = tenant.at("site-001").log_in(**tenant.account).at(desk.fleet.api(SITE))
    for _ in range(2):
        desk.run("rotate", "token-keys", "site-001")
        tenant.at("site-001").log_in(**tenant.account).at(old.url).get(SERVERS).expect(200)
        old.get(SERVERS).expect(200)
    desk.run("rotate", "token-keys", "site-001", "--withdraw-old")
    eventually(lambda: old.get(SERVERS).status == 401)
    tenant.at("site-001").log_in(**tenant.account).at(old.url).get(SERVERS).expect(200)


def test_a_retired_site_frees_its_rights_leaves_the_listings_and_cannot_return(desk, tmp_path):
    tenant = desk.fleet.new_tenant("bereaved", cores=4)
    lost = tenant.boot(SITE, "c4")
    eventually(lambda: lost in tenant.statuses("site-001"))
    keys = copy_of_keys(desk, NODES[0], tmp_path)
    assert "is not gone" in desk.refusal("site", "retire", SITE, "--yes")
    desk.lab.kill(SITE)
    assert "--yes" in desk.refusal("site", "retire", SITE)
    hub = desk.lab.cluster["regions"][0]["nodes"][0]["site"]
    assert "Move it first" in desk.refusal("site", "retire", hub, "--yes")
    desk.run("site", "retire", SITE, "--yes")

    eventually(lambda: tenant.statuses("site-001") == {})
    eventually(lambda: tenant.launch("site-001", "c4").status == 202)
    assert not is_heard(desk, keys, "region-01/node-1")
    assert "has no machine" in desk.refusal("fleet", "token", NODES[0])
    assert "is retired" in desk.refusal("group", "add", NODES[0], "--address", "127.0.0.1:1")


@pytest.mark.parametrize("has_record", [True, False])
def test_a_site_restored_from_an_old_backup_keeps_the_guests_that_it_forgot(
    desk, tmp_path, has_record
):
    tenant = desk.fleet.new_tenant("forgotten", cores=8)

    def boot(flavor):
        server = {"name": "vm", "flavorRef": flavor, "imageRef": IMAGES["cirros"]}
        server |= {"networks": "auto", "availability_zone": SITE}
        made = tenant.at(SITE).send("POST", SERVERS, {"server": server}).expect(202).json["server"]
        tenant.wait_for(SITE, made["id"], "ACTIVE")
        ((address, *_),) = tenant.show(SITE, made["id"]).json["server"]["addresses"].values()
        return made["id"], address["addr"]

    def guests():
        return {row["name"]: row["guests"] for row in desk.run("host", "list", SITE)}

    known, known_address = boot("c2")
    file = desk.run("group", "backup", SITE, "--to", tmp_path)["files"][SITE]
    assert known.encode() not in Path(file).read_bytes()
    forgotten, forgotten_address = boot("c4")
    host = desk.fleet.admin.get(f"{SERVERS}/{forgotten}").json["server"]["OS-EXT-SRV-ATTR:host"]
    # The backup's copy of the map predates these certificates.
    desk.run("rotate", "certificates", SITE)
    desk.lab.kill(agent := f"{SITE}/agent")
    if not has_record:
        for archive in desk.folder.data_dir(agent).glob(".seen/.archive-*"):
            archive.unlink()
    desk.run("group", "restore", SITE, file, "--yes", "--discard-current")
    desk.lab.start(agent)

    shown = dict.fromkeys([known, forgotten] if has_record else [known], "ACTIVE")
    eventually(lambda: tenant.statuses("site-001") == shown)
    _, new_address = eventually(lambda: boot("c2"))
    assert len({known_address, forgotten_address, new_address}) == 3
    assert sum(guests().values()) == 3
    assert eventually(lambda: tenant.launch("site-001").expect(202, 403)).status == 403
    if has_record:
        tenant.at(SITE).send("DELETE", f"{SERVERS}/{forgotten}").expect(204)
    else:
        desk.run("host", "remove-guest", host, forgotten, "--yes")
    eventually(lambda: tenant.launch("site-001", "c4").status == 202)
    assert list(desk.folder.data_dir(NODES[0]).glob("before-restore-*/log-*"))


def test_a_fleets_only_region_is_rebuilt_at_new_addresses_from_a_backup(desk, tmp_path):
    region, tenant = "region-01", desk.fleet.new_tenant("orphan", cores=6)
    file = desk.run("group", "backup", region, "--to", tmp_path)["files"][region]
    server = tenant.boot(SITE, "c4")
    keys = copy_of_keys(desk, AGENT, tmp_path)
    desk.run("revoke", AGENT, "--yes")
    desk.lab.kill(region)
    for name in (f"{region}/node-{number}" for number in (1, 2, 3)):
        desk.run("group", "replace", name, "--address", free_address(), "--yes")
    for name in (f"{region}/node-{number}" for number in (1, 2, 3)):
        desk.spawn("node", "run", desk.enrol(name), log=desk.folder.log(name))
    eventually(lambda: desk.attempt("group", "refresh").returncode == 0)
    assert "not a whole backup" in desk.refusal("group", "restore", region, __file__, "--yes")
    desk.run("group", "restore", region, file, "--yes")

    eventually(lambda: server in tenant.statuses("site-001"))
    eventually(lambda: tenant.boot("site-001", "c2"))
    assert eventually(lambda: tenant.launch("site-003").expect(202, 403)).status == 403
    assert not is_heard(desk, keys, NODES[0])


def hosts_running(desk, server_id):
    held = {}
    for event in read_events(desk.folder.data_dir("site-001/agent")):
        if event.server_id == server_id:
            held[event.host] = event.power
    return [host for host, power in held.items() if power == "running"]


def test_an_evacuated_guest_is_removed_from_a_host_that_returns(make_desk):
    desk = make_desk(sites=1, hosts=2)
    tenant = desk.fleet.new_tenant("moved")
    server = tenant.boot("site-001")
    (dead,) = [row["name"] for row in desk.run("host", "list") if row["guests"]]
    assert desk.run("host", "disable", dead, "--reason", "fan")[0]["reason"] == "fan"
    desk.run("host", "fence", dead, "--yes")
    assert "drain" in desk.refusal("host", "evacuate", dead, "--yes")
    desk.run("host", "fence", dead, "--yes", "--give-up-disks")
    assert "local disks" in desk.refusal("host", "evacuate", dead)
    assert desk.run("host", "evacuate", dead, "--yes")["moved"] == [server]
    tenant.wait_for("site-001", server, "ACTIVE")
    desk.run("host", "unfence", dead)
    eventually(lambda: dead not in hosts_running(desk, server))

    (other,) = hosts_running(desk, server)
    assert "still holds" in desk.refusal("host", "remove", other, "--yes")
    desk.run("host", "remove", dead, "--yes")
    assert [row["name"] for row in desk.run("host", "list")] == [other]
    assert desk.run("site", "settings", "site-001", "--cpu-ratio", 2)["cpu_ratio"] == 2
    assert "ratio is from" in desk.refusal("site", "settings", "site-001", "--ram-ratio", "nan")
    assert "has no host" in desk.refusal("host", "drain", "nowhere")


def test_a_restart_stops_at_a_node_that_would_not_start_and_skips_an_unwell_group(desk):
    for name in NODES:
        config = desk.folder.config(name)
        config.write_text("from_a_later_version = 1\n" + config.read_text())
    desk.lab.kill("site-001/node-1")
    done = desk.run("restart", "site-001", SITE, "region-01", status=1)
    assert done["restarted"] == {}
    stopped_at, skipped = sorted(done["failures"], reverse=True)
    assert skipped == "site-001"
    assert "from_a_later_version" in done["failures"][stopped_at]
    desk.run("group", "status", SITE)


def test_unknown_wire_and_disk_versions_are_refused_by_name(make_desk, monkeypatch):
    desk, node = make_desk(sites=1), "site-001/node-1"

    async def status():
        async with operate(desk.folder.fleet) as operator:
            return (await operator.statuses([node]))[node]

    monkeypatch.setattr(tls, "WIRE_VERSION", "skerry/2")
    assert "wire version skerry/2" in asyncio.run(status()).message
    eventually(lambda: "wire version skerry/1" in desk.folder.log(node).read_text())

    desk.lab.kill(node)
    (log,) = desk.folder.data_dir(node).glob("log-*")
    data = log.read_bytes()
    header = data[:8] + struct.pack(">H", 2) + data[10:18]
    log.write_bytes(later := header + struct.pack(">I", zlib.crc32(header)) + data[22:])
    assert "has format 2" in desk.refusal("node", "run", desk.folder.config(node))
    assert log.read_bytes() == later
