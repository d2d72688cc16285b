"""The systemd unit that runs an enrolled machine."""

import getpass
import sys
from importlib import resources
from pathlib import Path
from string import Template

from skerry.node.config import AgentConfig, ProcessConfig


def write_unit(name: str, config_path: Path, config: ProcessConfig) -> Path:
    """It runs this installation of Skerry, as the user who owns the machine's keys."""
    unit = "skerry-" + name.replace("/", "-")
    template = Template(resources.files(__package__).joinpath("skerry.service").read_text())
    config_path = config_path.absolute()
    path = config_path.with_name(f"{unit}.service")
    fields = {
        "name": name,
        "command": "agent" if isinstance(config, AgentConfig) else "node",
        "user": getpass.getuser(),
        "python": _quoted(sys.executable),
        # Only in a command's arguments does a "$" begin a variable.
        "config": _quoted(config_path).replace("$", "$$"),
        "config_dir": _quoted(config_path.parent),
        "data_dir": _quoted(config.data_dir),
    }
    path.write_text(template.substitute(fields))
    return path


def _quoted(path: Path | str) -> str:
    """As systemd.syntax(7) quotes a word. A "%" would begin a specifier."""
    return '"' + str(path).replace("\\", "\\\\").replace('"', '\\"').replace("%", "%%") + '"'
