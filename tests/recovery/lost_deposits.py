"""Fixtures for a region that goes back, and whose trustees may have lost their copies too."""

from contextlib import nullcontext

import pytest

from simulation.knobs import deposits_lost


@pytest.fixture(params=["kept", "lost"])
def deposits(request):
    with deposits_lost() if request.param == "lost" else nullcontext():
        yield request.param


only_if_lost = pytest.mark.parametrize("deposits", ["lost"], indirect=True)
