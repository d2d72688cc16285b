import asyncio
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from skerry.net.topology import Group
from skerry.operator.connection import HAS_RUN, operate
from skerry.operator.install.old_register import OldRegister, refuse_old_register
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory

EXAMPLE = Path(__file__).parents[2] / "examples" / "inventory.csv"


@pytest.fixture
def latest(tmp_path) -> Iterator[Register]:
    with Register.create(tmp_path / "fleet", read_inventory(EXAMPLE)) as register:
        register.mark_published(register.groups())
        yield register


def copy_of(register: Register) -> Register:
    return Register(shutil.copytree(register.path, register.path.with_name("copy")))


def change(register: Register, after: Group | None = None) -> Group:
    """Later than `after`, also within one millisecond."""
    register.put_group(after or register.group("oslo"))
    return register.group("oslo")


def test_a_change_in_an_old_copy_does_not_hide_the_one_that_it_missed(latest):
    with copy_of(latest) as old:
        missed = change(latest)
        assert change(old, after=missed).version > missed.version
        with pytest.raises(OldRegister, match=r"changes to oslo\."):
            refuse_old_register(old, [missed])


def test_a_site_that_the_fleet_already_has_cannot_be_added_by_an_old_copy(latest):
    theirs = replace(latest.group("oslo"), name="alta")
    with pytest.raises(OldRegister):
        refuse_old_register(latest, [theirs])
    latest.put_group(theirs)
    with pytest.raises(OldRegister):
        refuse_old_register(latest, [theirs])


def test_a_register_accepts_every_version_that_it_has_had(latest):
    had = [latest.group("oslo"), change(latest)]
    latest.mark_published(had)
    # The fleet may have taken any of these, and its answer been lost.
    had += [change(latest), change(latest), change(latest)]
    refuse_old_register(latest, had)


def test_a_copy_that_has_missed_only_the_publishing_of_its_changes_is_good(latest):
    waiting = change(latest)
    with copy_of(latest) as copy:
        change(copy)
        refuse_old_register(copy, [waiting])


def test_a_register_from_an_earlier_release_is_checked_too(latest):
    latest.db.execute("DROP TABLE former")
    published = latest.group("oslo")
    refuse_old_register(latest, [published])
    missed = replace(published, version=published.version + 1)
    change(latest, after=missed)
    with pytest.raises(OldRegister):
        refuse_old_register(latest, [missed])


def test_a_change_that_an_earlier_release_left_unpublished_is_published_once(latest):
    change(latest)
    latest.db.execute(
        "UPDATE groups SET body = CAST(json_remove(CAST(body AS TEXT), '$.must_open') AS BLOB)"
    )
    latest.mark_published(latest.groups(unpublished=True))
    assert not latest.groups(unpublished=True)


@pytest.mark.parametrize("changes_meanwhile", [0, 1])
def test_publishing_ends_though_the_home_drops_a_field_that_it_does_not_know(
    latest, changes_meanwhile
):
    sent = []

    async def store_as_an_earlier_release(token, name, overwrite):
        sent.append(group := overwrite(None))
        assert len(sent) <= 1 + changes_meanwhile, "The same group was published again."
        if len(sent) <= changes_meanwhile:
            change(latest)
        return replace(group, has_enrolled=None)

    async def publish():
        async with operate(latest.path) as operator:
            operator._memberships.change = store_as_an_earlier_release
            await operator.publish()

    change(latest)
    (latest.path / HAS_RUN).touch()
    asyncio.run(publish())
    assert sent[-1] == latest.group("oslo")
    assert not latest.groups(unpublished=True)
