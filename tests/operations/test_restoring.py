"""Orders that come twice, or late, cannot make one node restore by itself."""

import asyncio
import errno
import hashlib
import os
import shutil

import pytest

from skerry.node.care import restoring
from skerry.node.care.orders import Hold
from skerry.runtime.errors import Conflict
from tests.store.group import SimulatedGroup
from tests.store.test_operations import back_up


@pytest.fixture
def hold(world, tmp_path):
    group = SimulatedGroup(world)
    backup = back_up(group)

    def hold(attempt, upload=True):
        if upload:
            restoring.receive(tmp_path, 0, backup)
        restoring.hold(
            tmp_path, group.name, Hold(attempt, group.voters, hashlib.sha256(backup).digest())
        )

    return hold


def test_repeated_orders_have_one_effect(hold, tmp_path):
    hold(1)
    hold(1, upload=False)
    assert [restoring.release(tmp_path, 1) for _ in range(2)] == [True, False]
    with pytest.raises(FileNotFoundError):
        hold(1, upload=False)
    assert [file.name for file in tmp_path.iterdir()] == [restoring.RELEASED]


def test_an_earlier_attempt_does_not_release_a_later_one(hold, tmp_path):
    hold(1)
    hold(2)
    assert not restoring.release(tmp_path, 1)
    assert restoring.why_held(tmp_path)
    assert restoring.release(tmp_path, 2)
    assert not restoring.why_held(tmp_path)


def test_a_restore_that_an_earlier_version_began_stays_stopped(tmp_path):
    (tmp_path / "backup.pending").write_bytes(b"a backup")
    asyncio.run(restoring.restore_if_released(None, tmp_path, None, "site-1"))
    assert restoring.why_held(tmp_path)


def test_a_backup_that_would_fill_the_disk_is_refused_before_any_of_it_is_kept(tmp_path):
    with pytest.raises(Conflict, match="bytes free"):
        restoring.receive(tmp_path, 0, b"its first piece", size=shutil.disk_usage(tmp_path).total)
    assert not list(tmp_path.iterdir())


def test_a_hold_that_fails_leaves_nothing_once_the_node_has_started(hold, tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "replace", fail)
    with pytest.raises(OSError, match="No space"):
        hold(1)
    assert [file.name for file in tmp_path.iterdir()] == [restoring.UPLOAD]
    asyncio.run(restoring.restore_if_released(None, tmp_path, None, "site-1"))
    assert not list(tmp_path.iterdir())
