"""Fixtures for a region that goes back, and whose trustees may have lost their copies too."""

import asyncio
from contextlib import nullcontext

import pytest

from simulation.knobs import deposits_lost
from skerry.directory import gate


@pytest.fixture(params=["kept", "lost"])
def deposits(request):
    with deposits_lost() if request.param == "lost" else nullcontext():
        yield request.param


only_if_lost = pytest.mark.parametrize("deposits", ["lost"], indirect=True)


def lose_deposited_logs(fleet):
    """From its next start, no region finds the directory in its deposit."""
    for node in (node for region in fleet.regions for node in fleet.nodes(region)):

        async def start(process, main=node.main):
            program = await main(process)
            deposits = program.quota._deposits
            deposits._merges[:] = (each for each in deposits._merges if each is not gate._take_back)
            deposits._salvage_directory = lambda _: asyncio.sleep(0)
            return program

        node.main = start
