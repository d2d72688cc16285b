"""Orders that come twice, or late, cannot make one node restore by itself."""

import asyncio
import hashlib

import pytest

from skerry.node.care import restoring
from skerry.node.care.orders import Hold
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
