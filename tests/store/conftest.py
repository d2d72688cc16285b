import pytest

from simulation.world import World
from skerry.store import compaction, feeds, snapshot
from tests.store.group import SimulatedGroup


@pytest.fixture
def group(world: World) -> SimulatedGroup:
    return SimulatedGroup(world)


@pytest.fixture
def short_logs(monkeypatch: pytest.MonkeyPatch) -> None:
    """Compaction comes after a few dozen writes."""
    monkeypatch.setattr(compaction, "MIN_LOG_FILE_BYTES", 8000)
    monkeypatch.setattr(compaction, "FLOOD_GROWTH", 1)
    monkeypatch.setattr(compaction, "KEPT_ENTRIES", 4)
    monkeypatch.setattr(compaction, "TRIM_EVERY_S", 0.01)
    monkeypatch.setattr(snapshot, "CHUNK_BYTES", 200)
    monkeypatch.setattr(feeds, "MIN_KEPT_CHANGES", 4)
