"""Open bugs of listings and polls that concern a cut site."""

import pytest

from tests.listing.test_narrow_paths import HERE, NarrowPath


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/named-sites-server-comes-and-goes.md"
)
def test_a_server_that_one_listing_showed_is_in_the_next_at_another_site(make_fleet):
    path = NarrowPath(make_fleet)
    path.fleet.world.run_for(8)
    was_shown = path.new in path.listed(path.site)
    path.fleet.world.run_for(8)
    assert path.new in path.listed(HERE) or not was_shown
