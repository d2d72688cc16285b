import pytest


@pytest.fixture
def wide(make_fleet):
    """Two regions of four sites. site-004 and site-008 host no region replica."""
    return make_fleet(sites=8, regions=2, replicas=1, hosts=1)
