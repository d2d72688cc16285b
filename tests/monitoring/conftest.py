import os
from collections.abc import Iterator

import pytest

from skerry.lab import launch
from tests.lab.real_fleet import RealFleet


@pytest.fixture(scope="module")
def real(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RealFleet]:
    """Four sites of real processes. Only site-002 holds no node of the region."""
    lab = launch.up(tmp_path_factory.mktemp("lab"), owner=os.getpid(), sites=4, hosts=2)
    try:
        yield RealFleet(lab)
    finally:
        lab.down()
