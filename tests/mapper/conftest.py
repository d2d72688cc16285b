from random import Random

import pytest

from skerry.mapper import Transaction
from skerry.net.topology import Identity


class PlainKeys:
    """The store's key-value interface on a dict."""

    def __init__(self):
        self.pairs, self.revision, self.now_ms, self.random = {}, 1, 0, Random(0)
        self.get, self.put = self.pairs.get, self.pairs.__setitem__
        self.delete = self.pairs.__delitem__

    def scan(self, start, end, reverse=False):
        return (p for p in sorted(self.pairs.items(), reverse=reverse) if start <= p[0] < end)


@pytest.fixture(scope="session")
def new_home():
    def make():
        keys = PlainKeys()
        return Transaction(keys, Identity("site", "a", "a/1"), "site"), keys

    return make
