"""Good access works, and ended access does not."""

from verification.record.checks.record import Record, site_of
from verification.record.checks.thing_model import NEVER
from verification.record.workload import GOOD, UNSURE


def check_tokens(record: Record) -> None:
    revoked = {c["n"]: c for c in record.by["revoke"] if c["status"] in (204, *UNSURE)}
    for call in record.by["token"]:
        revocation = revoked.get(call["n"])
        record.checked["I3/I5/I6 uses of tokens"] += 1
        if call["status"] == 401 and (not revocation or revocation["t0"] > call["t1"]):
            record.flag("I5 a good token got 401", call)
        if (
            call["status"] == 200
            and revocation
            and revocation["status"] == 204
            and revocation["t1"] < call["t0"]
        ):
            late = (
                call["t0"] - revocation["t1"] > 5
                and not record.is_away(site_of(call), revocation["t0"] - 10, call["t1"])
                and not record.is_out(call["node"], call["t0"] - 10, call["t1"])
            )
            if late or call["node"] == revocation["node"]:
                record.flag("I3/I6 a revoked token works", call, revocation)


def check_access(record: Record) -> None:
    calls = [c for c in record.thing_calls if c["kind"] == "access"]
    ends = {c["key"]: c for c in calls if c["verb"] == "end"}
    for call in calls:
        end, is_good = ends.get(call["key"], NEVER), call["status"] in GOOD
        if call["verb"] not in ("use", "login"):
            continue
        record.checked["I8 uses of access that was to end"] += 1
        if (
            call["status"] == 401
            and (end["t0"] > call["t1"] or end["status"] not in GOOD + UNSURE)
            and record.things[call["key"]].doomed > call["t1"]
        ):
            record.flag("I5 good access got 401", call, end)
        if (
            is_good
            and end["status"] in GOOD
            and (
                end["t1"] < record.heard_to(site_of(call), call["t0"])
                or (end["t1"] < call["t0"] and end["node"] == call["node"])
            )
        ):
            record.flag(f"I8 ended access works ({end['how']})", call, end)
