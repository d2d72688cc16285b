import pytest

from tests.hubs.hub import Hub
from tests.operations.conftest import make_office  # noqa: F401


@pytest.fixture
def make_hub(make_office):  # noqa: F811
    """A hub of so many servers, whose parent is the fourth of four large sites."""
    return lambda servers: Hub(make_office(sites=4, hubs=(servers,)))
