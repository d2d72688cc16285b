import pytest

from tests.lab.chaos.stories import Story


@pytest.fixture
def story() -> Story:
    return Story()
