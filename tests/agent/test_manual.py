"""The steps that docs/guests.md gives for a host."""

import re
import subprocess
from pathlib import Path

import pytest

from skerry.compute.orders import HostSpec
from skerry.lab.real_guests import SESSION_USER
from skerry.node.config import AgentConfig, Tls, load_config, save_config
from tests.agent.machines import domains_at, need_real_guests
from tests.lab.waiting import eventually

MANUAL = (Path(__file__).parents[2] / "docs" / "guests.md").read_text()


def test_its_commands_change_the_driver_of_an_enrolled_agent(tmp_path):
    tls = Tls(authorities=tmp_path, certificate=tmp_path, key=tmp_path)
    hosts, path = (HostSpec("h", 1, 1, 1),), tmp_path / "skerry.toml"
    save_config(
        path, AgentConfig(data_dir=tmp_path, fleet_map=path, tls=tls, driver="fake", hosts=hosts)
    )
    (commands,) = re.findall(r"```sh\n(sed .*?)```", MANUAL, re.DOTALL)
    subprocess.run(["sh", "-ec", commands], cwd=tmp_path, check=True)
    config = load_config(path, AgentConfig)
    assert (config.driver, config.libvirt.bridge, config.hosts) == ("libvirt", "site0", hosts)


@pytest.mark.slow
def test_its_unit_runs_a_guest_for_a_user_who_has_no_home(tmp_path):
    """With its directories moved below one that stands in for the root."""
    need_real_guests()
    unit = dict(re.findall(r"^(\w+)=(.*)$", MANUAL, re.MULTILINE))
    for parent, made in (("var/lib", "StateDirectory"), ("run", "RuntimeDirectory")):
        (tmp_path / parent / unit[made]).mkdir(parents=True)
    moved = unit["Environment"].replace("=/", "=/proc/1/cwd/")
    user = f"--map-user={SESSION_USER} --map-group={SESSION_USER}"
    machine = f"unshare {user} --pid --mount-proc --kill-child"
    command = f"{machine} env -i PATH=/usr/bin:/usr/sbin {moved} sh -c"
    socket = tmp_path / re.search('socket = "/(.*)"', MANUAL)[1]
    # The shell stays, to reap what the daemon leaves.
    with subprocess.Popen(
        [*command.split(), f"{unit['ExecStart']} & wait"], cwd=tmp_path
    ) as daemon:
        try:
            eventually(socket.exists)
            assert domains_at(socket).can_run("qemu", tmp_path)
        finally:
            daemon.kill()
