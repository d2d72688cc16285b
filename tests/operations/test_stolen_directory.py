import shutil

import pytest

from skerry.operator.install.register import Register
from skerry.operator.repair.backup_files import decrypt
from skerry.store.frames import Damaged


@pytest.mark.slow
def test_a_stolen_directory_opens_no_backup_from_after_the_keys_were_replaced(make_desk, tmp_path):
    desk = make_desk(sites=1, hosts=1)
    shutil.copytree(desk.folder.fleet, tmp_path / "stolen")
    desk.run("rotate", "api-authority")
    desk.run("rotate", "api-authority", "--switch")
    desk.run("rotate", "authority")
    desk.run("group", "backup", "site-001", "--to", tmp_path / "backups")
    (backup,) = (tmp_path / "backups").iterdir()
    with Register(tmp_path / "stolen") as stolen, pytest.raises(Damaged):
        decrypt(stolen, backup.read_bytes())
