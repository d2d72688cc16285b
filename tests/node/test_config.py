import json
import logging
import os
from pathlib import Path

import pytest
from click.testing import CliRunner

from skerry.cli import main
from skerry.node.config import NodeConfig, load_config, save_config
from skerry.node.logs import JsonLines
from skerry.node.private_files import refuse_root_in, require_private
from skerry.runtime.errors import Invalid

VALID = """
data_dir = "data"
fleet_map = "../fleet.json"
listen = "0.0.0.0:7400"
token_key = "token.key"

[tls]
authorities = "authorities.crt"
certificate = "tls.crt"
key = "/etc/elsewhere/tls.key"

[api]
listen = "127.0.0.1:8774"
url = "https://oslo.example.net"
"""


def test_paths_start_at_the_file_and_survive_a_rewrite(tmp_path):
    path = tmp_path / "skerry.toml"
    path.write_text(VALID)
    config = load_config(path, NodeConfig)
    assert (config.data_dir, config.tls.key) == (tmp_path / "data", Path("/etc/elsewhere/tls.key"))
    save_config(path, config)
    assert load_config(path, NodeConfig) == config
    assert str(tmp_path) not in path.read_text()


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ('listen = "127.0.0.1:8774"', 'listen = "0.0.0.0:8774"', "HTTPS"),
        ("https://oslo", "http://oslo", "must be https"),
        ("[api]", '[api]\nkey = "api.key"', "both `certificate` and `key`"),
        ("0.0.0.0:7400", "0.0.0.0:74000", "HOST:PORT"),
        ("data_dir", "datadir", "unknown field `datadir`"),
        ('token_key = "token.key"', "", "missing required field `token_key`"),
        ('"tls.crt"', "7", "`tls.certificate`"),
        ('"data"', '"data"\nlog_level = "loud"', "`log_level`"),
        ('"data"', '"data"\nboot_memory = "data/mark"', "outside `data_dir`"),
        ("[tls]", "[tls", "line 7"),
        ("", "", "No such file"),
    ],
)
def test_a_bad_file_stops_the_node_with_its_cause(tmp_path, old, new, cause):
    path = tmp_path / "skerry.toml"
    path.write_text(VALID.replace(old, new))
    result = CliRunner().invoke(main, ["node", "run", str(path)], catch_exceptions=False)
    assert result.exit_code == 1
    assert cause in result.stderr
    assert list(tmp_path.iterdir()) == [path]


def test_a_key_that_every_user_can_read_is_refused(tmp_path):
    key = tmp_path / "tls.key"
    key.touch()
    key.chmod(0o644)
    with pytest.raises(Invalid, match="chmod 600"):
        require_private(key)


def test_a_users_text_cannot_forge_a_log_line():
    record = logging.makeLogRecord(
        {"msg": "no server %s", "args": ('x"\n{"level":\ud800',), "request_id": "req-1"}
    )
    line = JsonLines("site-001/node-1").format(record)
    assert "\n" not in line
    assert json.loads(line)["request_id"] == "req-1"


def test_root_is_refused_another_users_data(tmp_path, monkeypatch):
    assert refuse_root_in(tmp_path) == tmp_path
    if os.geteuid() == 0:
        os.chown(tmp_path, 65534, -1)
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    with pytest.raises(Invalid, match="not as root"):
        refuse_root_in(tmp_path)
