"""What can be known of one port, user, image or other thing, from the calls about it."""

from typing import NamedTuple

from verification.record.checks.record import INF
from verification.record.workload import GOOD, Line

AT_SITE = ("port", "floatingip", "server", "aggregate", "volume")
IN_PLAN = ("network", "subnet", "router", "security_group", "security_group_rule")
NEVER = dict(t0=INF, t1=INF, status=0)


class Sighting(NamedTuple):
    """A thing's fields at some moment from `since` to `end`, or None if it was absent."""

    since: float
    end: float
    seen: dict | None
    call: Line


class Thing:
    """`born` and `gone` are when it surely existed, and surely no longer did. Before `t0` it did
    not exist, and before `doomed` nothing had deleted it."""

    def __init__(self, key, kind, who):
        self.key, self.kind, self.who, self.make, self.ids = key, kind, who, None, set()
        self.writes, self.drops, self.refused, self.reads, self.facts = [], [], [], [], {}
        self.t0, self.born, self.doomed, self.gone, self.seen_until, self.spoilt = (
            -INF,
            INF,
            INF,
            INF,
            -INF,
            False,
        )

    def surely(self, t0, t1):
        return (
            self.born <= t0
            and t1 <= (max(self.doomed, self.seen_until) if self.make else self.seen_until)
            and not self.spoilt
        )

    def maybe(self, t0, t1):
        return self.t0 <= t1 and (self.gone >= t0 or self.spoilt)


def holds(thing: Thing, name: str, value, t0: float, t1: float, sure: bool):
    """Whether a field had that value all through that time, or may have had it at some moment."""
    mine = [w for w in thing.writes if name in w["set"]]
    if not (thing.surely(t0, t1) if sure else thing.maybe(t0, t1)):
        return False
    could = {
        w["set"][name]
        for w in mine
        if w["t0"] <= t1
        and (
            thing.spoilt
            or not w["status"]
            or not any(x["status"] in GOOD and w["t1"] < x["t0"] and x["t1"] < t0 for x in mine)
        )
    }
    return could == {value} if sure else value(could) if callable(value) else value in could
