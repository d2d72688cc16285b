"""Histories written by hand, a call at a time. Each call takes a tenth of a second."""

from typing import Any

from skerry.lab.chaos.checks.verdict import check_part
from skerry.lab.chaos.history import (
    Change,
    Event,
    Host,
    Launch,
    Limit,
    Outage,
    Part,
    Read,
    Row,
    Run,
    Site,
    Tally,
)

CALL_S = 0.1


def three_sites() -> Run:
    names = [f"site-{number}" for number in range(3)]
    return Run(
        seed=0,
        began_wall_s=0,
        sites=[
            Site(name, [f"{name}/node-{n}" for n in range(3)], [Host(f"{name}-host", 8, 800, 80)])
            for name in names
        ],
        regions={"region": [f"region/node-{n}" for n in range(3)]},
        parts=1,
        projects={"web": 0},
    )


def row(id: str, status: str = "ACTIVE", task: str = "", cores: int = 1, **fields: Any) -> Row:
    return Row(id, fields.pop("label", id), fields.pop("site", 0), status, task, cores, **fields)


class Story:
    """One tenant, whose VMs live at site 0 and are labelled with their own ids."""

    def __init__(self) -> None:
        self.run = three_sites()
        self.events: list[Event] = []
        self._rows: list[Row] = []
        self._reads: list[Read] = []
        self.limit(0, instances=10, cores=8)

    def launch(self, at: float, id: str, status: int = 202, cores: int = 1, **fields: Any) -> None:
        made = {"label": id, "server": id if status == 202 else "", "cores": cores}
        self.events.append(Launch(**_call(at, status) | made | fields))

    def change(self, at: float, id: str, action: str, status: int = 202, **fields: Any) -> None:
        self.events.append(Change(**_call(at, status) | {"server": id, "action": action} | fields))

    def limit(self, at: float, status: int = 200, **fields: Any) -> None:
        self.events.append(Limit(**_call(at, status) | {"home": -1, "instances": 10} | fields))

    def show(self, at: float, shown: Row, **fields: Any) -> None:
        self._read(at, [shown], {"server": shown.id} | fields)

    def miss(self, at: float, id: str, status: int = 404, **fields: Any) -> None:
        self._reads.append(Read(**_call(at, status) | {"server": id} | fields))

    def listing(self, at: float, *rows: Row, **fields: Any) -> None:
        """At site 1, half a second old."""
        self._read(at, list(rows), {"site": 1, "home": -1, "age_ms": 500} | fields)

    def poll(self, at: float, since: float, *rows: Row, **fields: Any) -> None:
        self.listing(at, *rows, poller="poller", since=since, **fields)

    def out(self, name: str, how: Any, began: float, ended: float) -> None:
        self.run.outages.append(Outage(name, how, began, ended))

    @property
    def broken(self) -> set[str]:
        events = sorted(self.events, key=lambda e: 0 if isinstance(e, Tally) else e.answered)
        reads = sorted(self._reads, key=lambda read: read.answered)
        return set(check_part(self.run, Part(events, self._rows, reads)).findings.broken)

    def _read(self, at: float, rows: list[Row], fields: dict[str, Any]) -> None:
        self._rows += [shown for shown in dict.fromkeys(rows) if shown not in self._rows]
        read = {
            "rows": [self._rows.index(shown) for shown in rows],
            "row_ages_ms": [fields.get("age_ms", 0)] * len(rows),
            "bound_ms": 5000,
        }
        self._reads.append(Read(**_call(at, 200) | read | fields))


def _call(at: float, status: int) -> dict[str, Any]:
    return {
        "tenant": 0,
        "site": 0,
        "home": 0,
        "sent": at,
        "answered": at + CALL_S,
        "status": status,
    }
