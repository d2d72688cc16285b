"""Whether a group has enrolled is stored once, and no later repair changes it."""

from collections.abc import Iterator

import msgspec
import pytest
from msgspec.structs import replace

from skerry.net.topology import Member, Topology
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory
from tests.node.test_old_register import EXAMPLE


@pytest.fixture
def register(tmp_path) -> Iterator[Register]:
    with Register.create(tmp_path / "fleet", read_inventory(EXAMPLE)) as register:
        yield register


def is_waited_for(register):
    return register.group("oslo") in Topology(register.groups()).served_sites()


@pytest.mark.parametrize("repair", ["replace", "rotate"])
def test_a_repair_does_not_make_an_unbuilt_site_count(register, repair):
    site = register.group("oslo")
    is_replaced = repair == "replace"
    register.put_group(site.revoking("oslo/node-1") if is_replaced else replace(site, valid_from=1))
    assert not is_waited_for(register)


@pytest.mark.parametrize("is_of_an_earlier_release", [False, True])
def test_a_site_still_counts_when_most_of_its_nodes_are_new(register, is_of_an_earlier_release):
    site = register.group("oslo")
    site = replace(site, members=tuple(replace(m, token_keys=(b"key",)) for m in site.members))
    register.put_group(site)
    if is_of_an_earlier_release:
        fields = msgspec.to_builtins(site)
        fields.pop("has_enrolled", None)
        body = msgspec.json.encode(fields)
        register.db.execute("UPDATE groups SET body = ? WHERE name = 'oslo'", (body,))
    for number in range(len(site.members) + 1):
        site, added = register.group("oslo"), Member(f"oslo/new-{number}", "oslo", "a:1", "a:1")
        register.put_group(replace(site, members=(*site.members, added)))
        assert is_waited_for(register)


@pytest.mark.parametrize("replaced", [1, 2, 3])
def test_a_site_that_an_earlier_release_corrected_counts_only_if_it_may_have_served(
    register, replaced
):
    """That release wrote the same rows for a node that had served as for one that had not."""
    site = replace(register.group("oslo"), has_enrolled=None)
    for member in site.members[:replaced]:
        site = site.revoking(member.name)
        register.db.execute("UPDATE machines SET founds = 0 WHERE name = ?", (member.name,))
    register.db.execute(
        "UPDATE groups SET body = ? WHERE name = 'oslo'", (msgspec.json.encode(site),)
    )
    register.put_group(site)
    assert is_waited_for(register) == (2 * replaced >= len(site.members))
