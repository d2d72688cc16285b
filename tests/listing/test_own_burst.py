import random

import pytest

from skerry.listing import BOUND_MS
from tests.listing import test_bursts
from tests.listing.test_bursts import READERS, SITE, age_ms

fleet = test_bursts.fleet


@pytest.mark.slow
def test_a_burst_is_paced_so_that_its_own_rows_stay_within_the_bound(fleet):
    chance, ideographs = random.Random(1), [chr(code) for code in range(0x20000, 0x2A000)]
    for _ in range(200):
        metadata = {str(n): "".join(chance.choices(ideographs, k=255)) for n in range(128)}
        fleet.heavy.at(SITE).launch(1, SITE, metadata=metadata).expect(202, 429)
    for _ in range(30):
        assert max(age_ms(fleet.heavy, at) for at in READERS) <= BOUND_MS
        fleet.world.run_for(0.3)
