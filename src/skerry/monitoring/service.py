"""Monitoring as one node holds it. While nobody looks and nothing changes, it does nothing."""

from pathlib import Path

from skerry.identity import Tokens
from skerry.mapper import Homes
from skerry.monitoring.access import Onlookers
from skerry.monitoring.audit.receipts import Receipts
from skerry.monitoring.audit.search import Searches
from skerry.monitoring.audit.trail import Trail
from skerry.monitoring.audit.witness import Witness
from skerry.monitoring.books import serve_books
from skerry.monitoring.headroom import serve_headroom
from skerry.monitoring.metrics import Meter
from skerry.monitoring.overspending import serve_amounts
from skerry.monitoring.overview import RegionSurveyor
from skerry.monitoring.reports import Reporter
from skerry.monitoring.request_log import RequestLog


class Monitoring:
    def __init__(self, homes: Homes, tokens: Tokens, audit_directory: Path | None = None) -> None:
        self.onlookers = onlookers = Onlookers(homes, tokens)
        self.meter = Meter(homes, onlookers)
        self.trail = Trail(homes)
        if audit_directory:  # Before `Receipts`, which at once shelves those of the replayed log.
            self.trail.keep_in(audit_directory)
        self.request_log = RequestLog(homes.runtime)
        Witness(homes, self.trail, self.request_log)
        self.receipts = Receipts(homes, self.trail)
        Searches(homes, onlookers, self.trail, self.receipts)
        Reporter(homes, onlookers)
        serve_books(homes)
        serve_amounts(homes)
        if homes.rpc.identity.role == "region":
            RegionSurveyor(homes, onlookers)
        else:
            serve_headroom(homes, tokens)
