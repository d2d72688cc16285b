"""Prints what was checked and found."""

import json
from collections import Counter

from verification.record.checks.record import Record


def brief(record: Record, value):
    if isinstance(value, dict) and value.get("op") == "x":
        value = {
            k: (v.get(value.get("key"), len(v)) if k == "saw" else v[-60:] if k == "path" else v)
            for k, v in value.items()
            if k not in ("op", "digest", "query")
        }
    if isinstance(value, tuple):
        return tuple(brief(record, y) for y in value)
    if isinstance(value, dict):
        return {
            k: round(v - record.zero, 3) if k in ("t0", "t1", "t") else len(v) if k == "rows" else v
            for k, v in value.items()
            if v not in (None, False) and k != "req"
        }
    return [brief(record, y) for y in value] if isinstance(value, list) else value


def report(record: Record, show: int) -> None:
    idle = sorted(c["idle"] for c in record.by["cpu"])
    calls = record.calls + record.by["x"]
    print(
        f"{len(calls)} calls {dict(sorted(Counter(c['status'] for c in calls).items()))}; "
        f"idle CPU least {idle[0]}, median {idle[len(idle) // 2]}"
    )
    print("faults", dict(Counter(f["kind"] for f in record.faults if f["kind"] != "mending")))
    if show:
        print("checked", json.dumps(dict(sorted(record.checked.items()))))
    for kind, cases in sorted(record.found.items()):
        print(f"{kind} [{len(cases)}]")
        for call, why in cases[:: max(1, len(cases) // max(show, 1))][
            : min(show, 1) if kind.startswith("note") else show
        ]:
            t0, t1 = call.get("t0", 0), call.get("t1", 0)
            near = [
                f"{f['kind']} {','.join(f.get('nodes', f['targets']))} "
                f"{f['t0'] - record.zero:.1f}-{f['t1'] - record.zero:.1f}"
                + (f" by {f['error_s']} s" if "error_s" in f else "")
                for f in record.faults
                if f["t0"] < t1 and f["t1"] > t0 - 12 and f["kind"] != "mending"
            ]
            print(
                "   ",
                str(brief(record, call))[:700],
                "\n      why:",
                str(brief(record, why))[:900],
                "\n      faults:",
                "; ".join(near),
            )


def violations(record: Record) -> list[str]:
    return [
        f'expected none, got {len(cases)} of "{kind}"'
        for kind, cases in sorted(record.found.items())
        if not kind.startswith("note")
    ]
