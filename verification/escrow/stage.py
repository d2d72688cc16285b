"""What the protocol's code is given in place of a store, a fleet map and a runtime."""

from collections import Counter
from random import Random
from types import SimpleNamespace

from skerry.models.directory import Project, Republication
from skerry.models.size import Size
from skerry.net.topology import Group, Topology
from skerry.quota.atlas import Atlas
from skerry.runtime.strain import Strain

PROJECT, LEDGER = "p", "ledger"
ONE = Size(cores=1)
RECORD = Project(id=PROJECT, name=PROJECT)

OVERSPENT = "the limit is never passed"
MADE = "no right is made"
LOST = "no right is lost for good"
ENDLESS = "a recount ends"
TAKEN = "no launch takes another site's reserve"
FALSE = "a 403 is true"


class Broken(Exception):
    """Its first argument names the promise."""


class Rows(list):
    """As much of a query as the protocol uses."""

    def where(self, project_id, era__lt=None):
        return self if era__lt is None else Rows(row for row in self if row.era < era__lt)

    def keep(self, test):
        return Rows(filter(test, self))

    def first(self):
        return self[0] if self else None

    def all(self):
        return self


class Store:
    """Plays a group's transactions."""

    now_ms, is_restoring = 0, False
    version = 0
    """Of the project's record, in a walk."""

    def __init__(self, rows=(), restored_at=0, project=RECORD):
        """`project` is the record in this group's directory, if it has one."""
        self._rows, self.project = {}, project
        self.restored_at, self.revision = restored_at, restored_at + 1
        for row in rows:
            self.put(row)

    def rows(self):
        return tuple(row for _, row in sorted(self._rows.items()))

    def get(self, kind, *key):
        if kind is Project:
            return self.project
        if kind is Republication:
            return None if self.is_restoring else SimpleNamespace(is_done=True)
        return self._rows.get((kind.__name__, key))

    def row(self, kind, *_key):
        return b"exists" if kind is Project and self.project else None

    def query(self, kind):
        return Rows(row for row in self.rows() if type(row) is kind)

    def put(self, record):
        self._rows[_key_of(record)] = record
        return record

    def delete(self, record):
        self._rows.pop(_key_of(record), None)


def _key_of(record):
    return type(record).__name__, tuple(record.schema.primary.values(record))


def group(name, number, is_retired=False):
    """Three sites make a region, and stand in a row."""
    region, position = f"region-{number // 3}", (10.0 * number, 0.0)
    return Group(
        name, "site", number, region, (), position=position, retired=is_retired, version=is_retired
    )


def topology_of(sites, retired=()):
    ledger = Group(LEDGER, "region", 0, LEDGER, (), True, (0.0, 50.0))
    return Topology([ledger, *(group(s, n, s in retired) for n, s in enumerate(sites))])


def atlas_of(topology, is_out_of_reach=lambda _: False):
    return Atlas(topology, lambda _: LEDGER, is_out_of_reach)


def runtime_of(seed=0, monotonic=lambda: 0.0):
    def fail(error, _doing):
        raise error

    clock = SimpleNamespace(monotonic=monotonic)
    return SimpleNamespace(
        counts=Counter(), random=Random(seed), clock=clock, strain=Strain(), report_bug=fail
    )
