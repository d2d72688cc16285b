from collections.abc import Callable

import pytest

from simulation.fleet import Fleet


@pytest.fixture
def fleet(make_fleet: Callable[..., Fleet]) -> Fleet:
    """Two regions of five one-node sites. The last two of each host neither pool nor ledger."""
    return make_fleet(sites=10, regions=2, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
