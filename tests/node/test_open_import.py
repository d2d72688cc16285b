"""An import puts no site in a retired region."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from skerry.node.install.new_groups import plan_additions
from skerry.node.install.spreadsheet import read_inventory
from skerry.runtime.errors import Conflict, Invalid
from tests.node.test_inventory import EXAMPLE, NEW_SITE


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/import-accepts-a-retired-region.md"
)
def test_no_site_is_added_to_a_retired_region(tmp_path):
    (path := tmp_path / "inventory.csv").write_text(EXAMPLE)
    groups, machines = plan_additions([], [], read_inventory(path))
    groups = [replace(group, retired=group.name == "north") for group in groups]
    path.write_text(EXAMPLE + NEW_SITE)
    added = []
    with suppress(Conflict, Invalid):
        added, _ = plan_additions(groups, machines, read_inventory(path))
    assert ("alta", "north") not in [(group.name, group.region) for group in added]
