"""A site keeps a project's rows for a cut, however large its first servers there were."""

import random
from string import ascii_letters

import pytest

HERE, THERE = "site-004", "site-003"


@pytest.mark.parametrize("items", [125, 0])
def test_a_cut_site_lists_a_project_whose_first_launch_there_was_bulky(make_fleet, items):
    fleet, chance = make_fleet(sites=4), random.Random(1)
    tenant = fleet.tenant.at(HERE)
    far = tenant.boot(1, THERE)
    fleet.world.run_for(6)
    # So that its rows take longer than a round to reach the index.
    fleet.world.internet.thin_sites[HERE] = 100_000
    texts = ["".join(chance.choices(ascii_letters, k=255)) for _ in range(items)]
    metadata = {text: text[::-1] for text in texts}
    tenant.launch(1, HERE, min_count=8, metadata=metadata).expect(202)
    fleet.world.run_for(30)
    fleet.cut(HERE)
    fleet.world.run_for(12)
    assert far in [row["id"] for row in tenant.list().expect(200).json["servers"]]
