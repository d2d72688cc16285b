"""Real API workers, for a test."""

import asyncio

import pytest

from skerry.lab.crowd import crowd
from skerry.lab.status import workers_of
from skerry.node.workers.processes import ProcessSpawner
from tests.lab.waiting import PATIENCE_S

needs_two_cores = pytest.mark.skipif(
    not ProcessSpawner("", "").most_workers(), reason="a node with one core starts no workers"
)


def start_workers(pid, url, tls=None):
    asyncio.run(crowd(url, PATIENCE_S, tls))
    workers = workers_of(pid)
    assert workers, "a crowd brought no workers"
    return workers
