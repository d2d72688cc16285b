"""A site believes one agent for each host, and only with the directory that holds its guests."""

import pytest
from msgspec.structs import asdict

from simulation.fleet.client import COMPUTE
from skerry.agent.agent import MAX_ATTACHES_AT_ONCE, Agent
from skerry.agent.fake import FakeHypervisor
from skerry.agent.identity import FILE_NAME
from skerry.agent.witness import SAVE_GAP_S
from skerry.compute.agents.protocol import HELLO, HOLD_S, Greeting
from skerry.compute.agents.sessions import ROUND_S
from skerry.compute.orders import HostSpec
from skerry.mapper import replace
from skerry.models.hosts import Host, Hypervisor, SiteSettings
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology
from skerry.runtime.errors import Conflict
from skerry.runtime.release import FORMAT
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_erasing_last import migrate
from tests.compute.test_restore import back_up, restore

RACK = HostSpec("rack", 8, 65_536, 1000)


class Files:
    """An agent's own files, which a test can copy."""

    def __init__(self, files=()):
        self.files = dict(files)

    async def names(self):
        return list(self.files)

    async def read(self, name):
        if name not in self.files:
            raise FileNotFoundError(name)
        return self.files[name]

    async def replace(self, name, chunks):
        self.files[name] = b"".join(chunks)

    async def write_synced(self, name, offset, data):
        before = await self.read(name)
        self.files[name] = before[:offset] + data + before[offset + len(data) :]

    async def remove(self, name):
        self.files.pop(name, None)


class Machine:
    """One with the certificate of RACK. It is a copy of `original`, or else empty."""

    def __init__(self, site, name, original=None):
        async def main(process):
            rpc = Rpc(process.runtime, process.network, Topology(site.fleet.groups.values()))
            return Agent(rpc, self.hypervisor, self.disk)

        self.hypervisor, self.disk = FakeHypervisor([RACK]), Files()
        if original:
            self.disk = Files(original.disk.files)
            for guest in original.hypervisor.guests(RACK.name):
                self.hypervisor._place(RACK.name, guest)
        # A world needs a name for each process, which its peers never see.
        self.agent = site.world.add(Identity("agent", site.name, name), main)
        self.agent.identity = Identity("agent", site.name, RACK.name)

    def generations(self):
        return [guest.generation for guest in self.hypervisor.guests(RACK.name)]


@pytest.fixture
def site(make_site):
    return make_site(hosts=2)


@pytest.fixture
def machine(site):
    machine = Machine(site, "first")
    machine.agent.start()
    site.world.run_for(3)
    return machine


def boot(site):
    server_id = site.admin.boot(1, f"{site.name}:{RACK.name}")
    site.world.run_for(2 * SAVE_GAP_S)
    return server_id


def status(site, server_id):
    return site.admin.show(server_id).server["status"]


def kinds(site):
    return [found.kind for found in site.findings()]


def accept_disk(site):
    site.run(site.hosts.accept_disk(None, site.host(RACK.name)))


def test_an_empty_directory_is_not_believed_and_gets_no_instruction(site, machine):
    kept, deleted = boot(site), boot(site)
    machine.agent.kill()
    (blank := Machine(site, "blank")).agent.start()
    site.world.run_for(2)
    assert (site.host(RACK.name).up, kinds(site)) == (False, ["another_disk"])
    site.admin.act(kept, "reboot", {"type": "HARD"}).expect(202)
    site.admin.delete(f"{COMPUTE}/servers/{deleted}").expect(204)
    site.world.run_for(60)
    assert (status(site, deleted), blank.generations()) == ("ACTIVE", [])

    blank.agent.kill()
    machine.agent.start()
    site.world.run_for(2)
    assert (status(site, kept), site.admin.show(deleted).status) == ("ACTIVE", 404)
    assert kinds(site) == []


def test_nor_is_it_at_the_upgrade_before_any_identity_is_known(site, machine):
    async def as_0_6_0():
        await leader.program.homes.write_now(
            lambda tx: tx.put(replace(tx.get(Host, RACK.name), directory=""))
        )

    server_id, leader = boot(site), site.fleet.leader(site.name)
    machine.agent.kill()
    leader.run(as_0_6_0())
    (blank := Machine(site, "blank")).agent.start()
    site.world.run_for(10)
    assert (status(site, server_id), kinds(site)) == ("ACTIVE", ["incomplete_disk"])
    blank.agent.kill()
    machine.agent.start()
    site.world.run_for(2)
    assert kinds(site) == []


def test_a_replaced_disk_is_believed_once_an_operator_accepts_it(site, machine):
    server_id = boot(site)
    with pytest.raises(Conflict, match="is up"):
        accept_disk(site)
    machine.agent.kill()
    (blank := Machine(site, "blank")).agent.start()
    accept_disk(site)
    site.world.run_for(3)
    assert (status(site, server_id), site.host(RACK.name).up) == ("ERROR", True)

    blank.agent.kill()
    machine.agent.start()
    site.world.run_for(3)
    assert "another_disk" in kinds(site)
    accept_disk(site)
    site.world.run_for(3)
    assert (status(site, server_id), kinds(site)) == ("ACTIVE", [])


def test_a_mount_under_a_running_agent_is_not_accepted_with_its_empty_list(site, machine):
    server_id = boot(site)
    machine.agent.kill()
    (blank := Machine(site, "blank")).agent.start()
    site.world.run_for(3)
    blank.disk.files = dict(machine.disk.files)
    site.world.run_for(3)
    accept_disk(site)
    site.world.run_for(10)
    assert (status(site, server_id), site.host(RACK.name).up) == ("ACTIVE", False)


def make_real(site, machine):
    machine.agent.kill()
    machine.hypervisor.hosts = [replace(RACK, real_guests=True)]
    machine.agent.start()
    site.world.run_for(3)


def test_a_real_host_takes_no_step_while_its_directory_is_gone_from_under_it(site, machine):
    server_id = boot(site)
    make_real(site, machine)
    mounted, machine.disk.files = machine.disk.files, {}
    site.admin.delete(f"{COMPUTE}/servers/{server_id}").expect(204)
    site.world.run_for(30)
    assert (status(site, server_id), site.host(RACK.name).up) == ("ACTIVE", False)
    machine.disk.files = mounted
    site.world.run_for(5)
    assert (site.admin.show(server_id).status, site.host(RACK.name).up) == (404, True)


@pytest.mark.usefixtures("no_archives")
def test_a_restored_site_believes_no_host_that_has_domains_without_directories(site, machine):
    backup = back_up(site)
    boot(site)
    machine.agent.kill()
    partial = Machine(site, "partial")
    partial.disk, lost = Files(machine.disk.files), machine.hypervisor.guests(RACK.name)
    partial.hypervisor.unrecorded = lambda _: [guest.server_id for guest in lost]
    restore(site, backup)
    partial.agent.start()
    site.world.run_for(10)
    assert site.host(RACK.name).refusal == "incomplete_disk"


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_clone_is_named_and_changes_no_server(site, machine, leader_dies):
    server_id = boot(site)
    (clone := Machine(site, "clone", machine)).agent.start()
    site.world.run_for(5)
    if leader_dies:
        site.fleet.leader(site.name).kill()
        machine.agent.kill()
        site.world.run_for(5)
        machine.agent.start()
        site.world.run_for(10)
    assert (site.host(RACK.name).up, kinds(site)) == (False, ["second_agent"])
    with pytest.raises(Conflict, match="Two machines"):
        accept_disk(site)
    site.admin.act(server_id, "reboot", {"type": "HARD"}).expect(202)
    site.admin.wait_for(server_id, "ACTIVE")
    assert machine.generations()[0] > clone.generations()[0]
    assert clone.disk.files[FILE_NAME] != machine.disk.files[FILE_NAME]

    clone.agent.kill()
    site.world.run_for(25)
    assert (site.host(RACK.name).up, kinds(site)) == (True, [])


def test_an_old_copy_is_not_believed_while_the_original_is_away(site, machine):
    clone = Machine(site, "clone", machine)
    server_id = boot(site)
    machine.agent.kill()
    clone.agent.start()
    site.world.run_for(30)
    assert (status(site, server_id), kinds(site)) == ("ACTIVE", ["incomplete_disk"])


def stop(site, server_id):
    site.admin.act(server_id, "os-stop").expect(202)
    site.admin.wait_for(server_id, "SHUTOFF")
    site.world.run_for(SAVE_GAP_S + 2 * HOLD_S + ROUND_S)


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_copy_from_before_a_step_is_not_believed_though_it_has_every_guest(
    site, machine, leader_dies
):
    server_id = boot(site)
    old = Machine(site, "old", machine)
    stop(site, server_id)
    machine.agent.kill()
    if leader_dies:
        site.fleet.leader(site.name).kill()
    old.agent.start()
    site.world.run_for(10)
    assert (status(site, server_id), kinds(site)) == ("SHUTOFF", ["incomplete_disk"])
    accept_disk(site)
    site.world.run_for(5)
    old.agent.kill()
    old.agent.start()
    site.world.run_for(5)
    assert (status(site, server_id), kinds(site)) == ("ACTIVE", [])


@pytest.mark.parametrize("hosts", [MAX_ATTACHES_AT_ONCE, MAX_ATTACHES_AT_ONCE + 1])
def test_every_host_of_an_agent_that_was_rolled_back_is_down(make_site, hosts):
    site = make_site(hosts=hosts)
    agent, server_id = site.fleet.agent(site.name), site.admin.boot(1, site.name)
    site.world.run_for(2 * SAVE_GAP_S)
    old = agent.drive.image()
    stop(site, server_id)
    agent.kill()
    new = agent.drive.image()
    agent.drive.restore(old)
    agent.start()
    site.world.run_for(60)
    assert [spec.name for spec in site.hypervisor.hosts if site.host(spec.name).up] == []
    site.admin.launch(1, site.name).expect(409)

    agent.kill()
    agent.drive.restore(new)
    agent.start()
    site.world.run_for(5)
    assert all(site.host(spec.name).up for spec in site.hypervisor.hosts)


def outlived_by_its_copy(site, machine):
    (clone := Machine(site, "clone", machine)).agent.start()
    machine.agent.pause()
    site.world.run_for(10)
    assert clone.agent.program.attached.is_set()
    return clone


def test_an_agent_that_was_silent_takes_its_host_back_from_a_copy(site, machine):
    server_id, identity = boot(site), machine.disk.files[FILE_NAME]
    site.world.run_for(2 * ROUND_S)
    clone = outlived_by_its_copy(site, machine)
    machine.agent.resume()
    site.world.run_for(10)
    stop(site, server_id)
    assert machine.generations()[0] > clone.generations()[0]
    assert machine.disk.files[FILE_NAME] == identity != clone.disk.files[FILE_NAME]
    assert kinds(site) == ["second_agent"]
    clone.agent.kill()
    site.world.run_for(25)
    assert (site.host(RACK.name).up, kinds(site)) == (True, [])


def test_a_dead_agents_late_hellos_do_not_make_its_successor_a_copy(site, machine):
    dead, identity = machine.agent.program, machine.disk.files[FILE_NAME]
    known = {"directory": identity.decode(), "run": dead._run_number, "since": dead._attached_since}
    hello = [Greeting(**asdict(RACK), **known, format=FORMAT)]
    machine.agent.kill()
    machine.agent.start()

    async def connect(process):
        return Rpc(process.runtime, process.network, Topology(site.fleet.groups.values()))

    kernel = site.world.add(Identity("agent", site.name, "what it had sent"), connect)
    kernel.identity = machine.agent.identity
    kernel.start()
    site.world.run_for(3)
    for _ in range(2):
        with pytest.raises(Conflict, match="second machine"):
            kernel.run(kernel.program.call_group(site.name, HELLO, hello, 3))
    kernel.kill()
    site.world.run_for(30)
    assert (machine.disk.files[FILE_NAME], kinds(site)) == (identity, [])


def test_neither_is_believed_if_the_copy_has_taken_a_step(site, machine):
    server_id = boot(site)
    site.world.run_for(2 * ROUND_S)
    clone = outlived_by_its_copy(site, machine)
    stop(site, server_id)
    machine.agent.resume()
    site.world.run_for(10)
    site.admin.delete(f"{COMPUTE}/servers/{server_id}").expect(204)
    for _ in range(10):
        site.world.run_for(3)
        with pytest.raises(Conflict, match="Two machines"):
            accept_disk(site)
    assert len(machine.generations()) == len(clone.generations()) == 1
    clone.agent.kill()
    site.world.run_for(20)
    assert kinds(site) == ["incomplete_disk"]
    accept_disk(site)
    site.world.run_for(5)
    assert (site.admin.show(server_id).status, machine.generations()) == (404, [])


def test_a_restart_is_no_second_agent_and_does_not_wait(site, machine):
    server_id = boot(site)
    machine.agent.kill()
    machine.agent.start()
    site.world.run_for(0.5)
    assert machine.agent.program.attached.is_set()
    assert (status(site, server_id), kinds(site)) == ("ACTIVE", [])


def test_the_disk_that_a_server_moved_to_is_its_own_again_when_it_returns(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    migrate(site, server_id)
    newer = site.hypervisor.guest(HOST_2, server_id)
    site.hypervisor._place(HOST_2, replace(newer, power="absent"))
    site.findings()
    assert (status(site, server_id), site.host_of(server_id)) == ("ERROR", HOST_1)
    site.hypervisor._place(HOST_2, newer)
    site.world.run_for(ROUND_S)  # No doctor makes agents list their guests more often.
    (finding,) = site.findings()
    assert (status(site, server_id), site.host_of(server_id)) == ("ACTIVE", HOST_2)
    assert finding.message.startswith(f"{HOST_1} keeps an older copy")


def test_a_move_ends_on_its_source_if_its_target_has_only_a_copy_from_before_it(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    oldest = site.hypervisor.guest(HOST_1, server_id)
    migrate(site, server_id)
    site.admin.act(server_id, "confirmResize").expect(204)
    site.admin.wait_for(server_id, "ACTIVE")
    site.admin.act(server_id, "migrate", {"host": HOST_1}).expect(202)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")
    site.hypervisor._place(HOST_1, oldest)  # As after its old disk was accepted.
    site.findings()
    site.admin.act(server_id, "confirmResize").expect(409)
    site.world.run_for(5)
    assert (status(site, server_id), site.host_of(server_id)) == ("SHUTOFF", HOST_2)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "stopped"}


def test_a_host_whose_agent_answers_is_not_evacuated(site, machine):
    server_id = boot(site)
    site.change(RACK.name, fenced=True, gives_up_disks=False)
    with pytest.raises(Conflict, match="drain"):
        site.run(site.hosts.evacuate(None, site.host(RACK.name)))
    site.admin.act(server_id, "evacuate", {}).expect(409)
    assert len(machine.generations()) == 1

    machine.agent.kill()
    assert site.run(site.hosts.evacuate(None, site.host(RACK.name))).moving == (server_id,)


@pytest.mark.parametrize("trouble", ["unmounted", "daemon"])
def test_nor_is_one_whose_agent_answers_with_a_trouble(site, machine, trouble):
    server_id = boot(site)
    machine.agent.kill()
    if trouble == "unmounted":
        machine = Machine(site, "blank")
    else:
        hung = Hypervisor(False, True, "Its libvirt daemon does not answer")
        machine.hypervisor.hosts = [replace(RACK, hypervisor=hung)]
    machine.agent.start()
    site.world.run_for(25)
    site.change(RACK.name, fenced=True, gives_up_disks=False)
    with pytest.raises(Conflict, match="mend that first"):
        site.run(site.hosts.evacuate(None, site.host(RACK.name)))
    site.admin.act(server_id, "evacuate", {}).expect(409)

    machine.agent.kill()
    site.world.run_for(20)
    assert site.run(site.hosts.evacuate(None, site.host(RACK.name))).moving == (server_id,)


def test_no_timer_confirms_a_move_unless_an_operator_has_set_it(site):
    async def as_0_6_0():
        await leader.program.homes.write_now(
            lambda tx: tx.put(replace(tx.get(SiteSettings, site.name), confirm_resize_after_s=day))
        )

    def timer_s():
        return site.run(site.hosts.settings(site.name)).confirm_timer_s

    day, leader = 86_400, site.fleet.leader(site.name)
    assert timer_s() == 0
    leader.run(as_0_6_0())
    site.configure(cpu_ratio=2)
    assert timer_s() == 0
    site.configure(confirm_resize_after_s=day)
    assert timer_s() == day


def test_a_tenant_is_told_that_nothing_is_known_of_a_guest_on_a_dead_host(site, machine):
    def shown():
        rows = site.tenant.get(f"{COMPUTE}/servers/detail").expect(200).json["servers"]
        rows.append(site.tenant.show(server_id).server)
        return {(row["OS-EXT-STS:power_state"], row.get("host_status")) for row in rows}

    site.change(HOST_1, disabled=True), site.change(HOST_2, disabled=True)
    server_id = site.tenant.boot(1, site.name)
    machine.agent.kill()
    site.world.run_for(25)
    assert shown() == {(0, "UNKNOWN")}
    machine.agent.start()
    site.world.run_for(5)
    assert shown() == {(1, None)}


def test_that_ends_although_a_leader_of_0_6_0_has_rewritten_the_host(site, machine):
    async def as_0_6_0():
        await leader.program.homes.write_now(
            lambda tx: tx.put(replace(tx.get(Host, RACK.name), directory="", is_shown_silent=False))
        )

    server_id, leader = boot(site), site.fleet.leader(site.name)
    machine.agent.kill()
    site.world.run_for(25)
    leader.run(as_0_6_0())
    machine.agent.start()
    site.world.run_for(1)
    assert site.admin.show(server_id).server["OS-EXT-STS:power_state"] == 1
