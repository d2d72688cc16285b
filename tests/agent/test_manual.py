"""The steps that docs/reference/guests.md gives for a host."""

import re
import subprocess
from pathlib import Path

from skerry.compute.orders import HostSpec
from skerry.node.config import AgentConfig, Tls, load_config, save_config

MANUAL = (Path(__file__).parents[2] / "docs/reference/guests.md").read_text()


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
