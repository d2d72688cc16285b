from pathlib import Path

import pytest

from skerry.node.install.register import Register
from skerry.node.install.spreadsheet import read_inventory
from skerry.node.repair.backup_files import HEADER, decrypt, encrypt
from skerry.runtime.errors import Invalid

INVENTORY = Path(__file__).parents[2] / "examples" / "inventory.csv"
SNAPSHOT = b"a tenant's user data"


@pytest.fixture
def register(tmp_path):
    with Register.create(tmp_path / "fleet", read_inventory(INVENTORY)) as register:
        yield register


def test_only_its_fleets_directory_opens_a_backup(register, tmp_path):
    file = encrypt(register, SNAPSHOT)
    assert SNAPSHOT not in file
    with Register(register.path) as reopened:
        assert decrypt(reopened, file) == SNAPSHOT
    other = Register.create(tmp_path / "other", read_inventory(INVENTORY))
    with other, pytest.raises(Invalid, match="another operator's directory"):
        decrypt(other, file)


@pytest.mark.parametrize("length", [len(HEADER), len(HEADER) + 5, -1])
def test_a_backup_that_was_cut_short_is_refused(register, length):
    with pytest.raises(Invalid, match="damaged"):
        decrypt(register, encrypt(register, SNAPSHOT)[:length])


def test_a_backup_from_before_encryption_is_still_read(register):
    assert decrypt(register, SNAPSHOT) == SNAPSHOT
