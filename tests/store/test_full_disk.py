import pytest

from skerry.runtime.errors import Unavailable


@pytest.mark.parametrize("needs", ["entries", "a snapshot"])
def test_a_follower_that_its_full_disk_holds_back_says_so_at_once(group, short_logs, needs):
    leader, _, full = group.roles()
    if needs == "a snapshot":
        group.isolate(full)
    full.drive.full = True
    for _ in range(12):
        group.do("put", b"big=" + bytes(1 << 20), via=leader)
        group.world.run_for(0.3)
    group.world.internet.heal()
    group.do("add", via=leader)
    group.world.run_for(3)

    began_at = group.world.now
    with pytest.raises(Unavailable, match=f"{full.name} is held up by its disk.*No space left"):
        full.run(group.replica(full).sync(8.0))
    assert group.do("get", via=full) == b"1"
    assert group.world.now - began_at < 0.1

    full.drive.full = False
    group.settle()
    full.run(group.replica(full).sync(8.0))


def test_a_disk_that_is_mended_while_its_node_follows_can_lead_again(group):
    first = group.leader()
    first.drive.full = True
    written = group.begin(first, "add")
    second = group.leader(besides=first)
    assert group.status(first).disk_trouble

    first.drive.full = False
    written.result()
    group.settle()
    group.world.run_for(1)
    assert second.run(group.replica(second).hand_over(first.name))
    assert group.leader() is first
