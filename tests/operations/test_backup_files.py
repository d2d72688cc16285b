import shutil
from pathlib import Path

import pytest

from skerry.net.certificates import Authority
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory
from skerry.operator.repair.backup_files import (
    HEADER,
    decrypt,
    encrypt,
    refuse_if_behind,
    replace_key,
    save,
)
from skerry.runtime.errors import Conflict, Invalid
from skerry.store import frames
from skerry.store.messages import Base
from skerry.store.snapshot import Snapshot, SnapshotHead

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


def test_a_new_key_leaves_earlier_backups_open_and_earlier_copies_out(
    register, tmp_path, monkeypatch
):
    files = [encrypt(register, SNAPSHOT)]
    for copy in (tmp_path / "first", tmp_path / "second"):
        shutil.copytree(register.path, copy)
        monkeypatch.setattr(Register, "authority", Authority.create())
        replace_key(register)
        files.append(encrypt(register, SNAPSHOT))
        with Register(copy) as earlier, pytest.raises(Invalid, match="rotate authority"):
            decrypt(earlier, files[-1])
    assert [decrypt(register, file) for file in files] == [SNAPSHOT] * 3


@pytest.mark.parametrize("length", [len(HEADER), len(HEADER) + 5, -1])
def test_a_backup_that_was_cut_short_is_refused(register, length):
    with pytest.raises(Invalid, match="damaged"):
        decrypt(register, encrypt(register, SNAPSHOT)[:length])


def test_a_backup_from_before_encryption_is_still_read(register):
    assert decrypt(register, SNAPSHOT) == SNAPSHOT


def snapshot_at(index, group="oslo"):
    head = SnapshotHead(group, Base(index, 1), term=1, stamp_floor_ms=0, keys=0)
    return b"".join(Snapshot(head, {}).pieces(bytes(frames.SALT_BYTES)))


def saved(directory, *files):
    paths = [directory / f"oslo.{day}.backup" for day in range(len(files))]
    for path, file in zip(paths, files, strict=True):
        path.write_bytes(file)
    return paths


@pytest.mark.parametrize("latest", ["cut short", "empty", "a stale survivor's", "another group's"])
def test_the_latest_file_does_not_hide_a_backup_that_holds_more(register, tmp_path, latest):
    last = {
        "cut short": encrypt(register, snapshot_at(30))[:-1],
        "empty": b"",
        "a stale survivor's": encrypt(register, snapshot_at(5)),
        "another group's": encrypt(register, snapshot_at(30, "oslo.east")),
    }[latest]
    paths = saved(tmp_path, *(encrypt(register, snapshot_at(n)) for n in (15, 20)), last)
    with pytest.raises(Conflict, match=r"holds less than .*oslo\.1\.backup"):
        refuse_if_behind(register, snapshot_at(10), paths)
    refuse_if_behind(register, snapshot_at(20), paths)


def test_a_backup_in_a_later_format_is_not_taken_for_a_damaged_one(register, tmp_path, monkeypatch):
    with monkeypatch.context() as later:
        later.setattr(frames, "FORMAT_VERSION", frames.FORMAT_VERSION + 1)
        paths = saved(tmp_path, encrypt(register, snapshot_at(20)))
    with pytest.raises(Invalid, match="the version of Skerry that wrote it"):
        refuse_if_behind(register, snapshot_at(10), paths)


def test_a_survivor_that_is_behind_a_backup_elsewhere_never_gets_the_latest_name(
    register, tmp_path_factory
):
    nightly, other = map(tmp_path_factory.mktemp, ("nightly", "other"))
    fuller = save(register, snapshot_at(20), nightly, is_salvaged=False)
    with pytest.raises(Conflict, match=f"holds less than {fuller}"):
        save(register, snapshot_at(10), other, is_salvaged=True)
    fuller.unlink()
    assert save(register, snapshot_at(10), other, is_salvaged=True).name.startswith("behind-oslo.")
    assert save(register, snapshot_at(20), other, is_salvaged=True).name.startswith("oslo.")
