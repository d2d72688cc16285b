"""What a centre leaves at a site where the project has no server."""

import pytest

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota import placement
from skerry.quota.notes import Ask, Report
from skerry.quota.picture import Picture
from skerry.quota.policy import Policy
from skerry.quota.step import Site
from tests.quota.probes import FAR, NEAR, usage
from verification.escrow import stage
from verification.escrow.stage import ONE, PROJECT


def left_at_empty_site(held: int, target: int, elsewhere: int) -> Size:
    atlas = stage.atlas_of(stage.topology_of("abc"), lambda _: False)
    picture = Picture(Site("c", atlas, Policy(), stage.runtime_of(), lambda: True), PROJECT)
    empty = picture.hear(Report("c", 0, ONE * held, NOTHING, 0.0, [], []), 0.0)
    empty.target = ONE * target
    picture.hear(Report("a", 0, ONE * elsewhere, ONE, 0.0, [], []), 0.0)
    for payer, payee, amount in placement.transfers(picture, NOTHING):
        picture.book(payer.name, Ask(payee.name, 0, amount), 0.0)
    return empty.spare


@pytest.mark.parametrize("held", [25, 28, 29, 30, 31, 60])
def test_an_empty_site_keeps_a_margin_for_launches_that_are_not_yet_reported(held):
    assert left_at_empty_site(held, target=24, elsewhere=60 - held) == ONE * 24


def test_a_target_from_when_it_had_servers_is_lowered():
    assert left_at_empty_site(32, target=29, elsewhere=28) == ONE * 24


def test_a_target_falls_with_the_spare():
    assert left_at_empty_site(24, target=24, elsewhere=30) == ONE * 21


def test_an_empty_site_with_less_keeps_it():
    assert left_at_empty_site(23, target=0, elsewhere=37) == ONE * 23


@pytest.mark.parametrize("first", [NEAR, FAR])
def test_at_rest_no_empty_site_has_half_of_the_spare_whatever_went_unreported(fleet, first):
    tenant = fleet.new_tenant("web", cores=60)
    for used in range(1, 31):
        tenant.at(first).launch(1, first).expect(202)
        fleet.world.run_for(12)
        empty = [holding for holding in usage(tenant).holdings if not holding.used]
        assert all(2 * holding.idle.cores < 60 - used for holding in empty), (used, empty)
