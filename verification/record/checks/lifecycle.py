"""A model of one server, and the search for an order of its calls that the model allows."""

from typing import Any, NamedTuple

from verification.record.checks.record import INF
from verification.record.workload import FLAVOR, STATUS, TASK, TEXT, UNSURE, Line

GONE, UNBORN = "gone", "unborn"
FROM = {
    "stop": ("ACTIVE",),
    "start": ("SHUTOFF",),
    "pause": ("ACTIVE",),
    "unpause": ("PAUSED",),
    "hard_reboot": ("ACTIVE", "SHUTOFF", "PAUSED"),
    "rebuild": ("ACTIVE", "SHUTOFF"),
    "resize": ("ACTIVE", "SHUTOFF"),
    "migrate": ("ACTIVE", "SHUTOFF"),
    "live_migrate": ("ACTIVE",),
    "confirm": ("VERIFY_RESIZE",),
    "revert": ("VERIFY_RESIZE",),
}
MEANWHILE = {
    "stop": (None, "powering-off"),
    "start": (None, "powering-on"),
    "pause": (None, "pausing"),
    "unpause": (None, "unpausing"),
    "hard_reboot": ("HARD_REBOOT", "rebooting_hard"),
    "resize": ("RESIZE", "resize_migrating"),
    "migrate": ("RESIZE", "resize_migrating"),
    "live_migrate": ("MIGRATING", "migrating"),
    "rebuild": ("REBUILD", "rebuilding"),
    "confirm": (None, "resize_confirming"),
    "revert": ("REVERT_RESIZE", "resize_reverting"),
}
# The second half of a move counts as the first.
SAME = {"resize_finish": "resize_migrating"}


class Read(NamedTuple):
    """The server was as `seen` says at some moment from `since` to `end`, or `promise` broke."""

    since: float
    end: float
    seen: Any
    call: Line
    promise: str


# A server's state: (status, task, flavor, former flavor, description, status to return to).
def allowed(state, verb: str):
    if state[1] == "deleting":
        return False
    return verb == "edit" or (
        state[0] in FROM[verb]
        and (state[1] is None or (verb == "hard_reboot" and state[1] in ("pausing", "unpausing")))
    )


def written(state, verb: str, value):
    if verb == "create":
        return ("BUILD", "spawning", value, None, "0", None) if state == UNBORN else None
    if state in (GONE, UNBORN):
        return None
    status, task, flavor, former, text, back = state
    if verb == "delete":
        return status, "deleting", flavor, former, text, back
    if not allowed(state, verb) or (verb == "resize" and value == flavor):
        return None
    if verb == "edit":
        return status, task, flavor, former, value, back
    if verb in ("resize", "migrate"):
        flavor, former, back = value or flavor, flavor, status
    back = status if verb == "rebuild" else back
    return MEANWHILE[verb][0] or status, MEANWHILE[verb][1], flavor, former, text, back


def followed(state):
    """What the agent's report makes of it."""
    if state in (GONE, UNBORN) or state[1] is None:
        return None
    _, task, flavor, former, text, back = state
    if task == "deleting":
        return GONE
    if task == "resize_migrating":
        return "VERIFY_RESIZE", None, flavor, former, text, back
    if task in ("resize_confirming", "resize_reverting", "rebuilding"):
        return back, None, former if task == "resize_reverting" else flavor, None, text, None
    return (
        {"powering-off": "SHUTOFF", "pausing": "PAUSED"}.get(task, "ACTIVE"),
        None,
        flavor,
        None,
        text,
        None,
    )


def matches(state, seen):
    if seen[0] == "absent":
        return state in (GONE, UNBORN)
    if seen[0] == "filtered":
        return state in (GONE, UNBORN) or state[0] != seen[1]
    if seen[0] == "deleted" or state in (GONE, UNBORN):
        return state == GONE and seen[0] == "deleted"
    if seen[0] == "refused":
        _, verb, status, task = seen
        return (
            not allowed(state, verb)
            and status in (None, state[0])
            and SAME.get(task, task) in (None, state[1])
        )
    if seen[0] == "text":
        return seen[1] == state[4]
    if seen[0] == "flavor":
        return seen[1] in state[2:4]
    _, status, task, flavor, text = seen
    task = SAME.get(task, task)
    moving = state[0] in ("RESIZE", "REVERT_RESIZE") or state[1] == "deleting"
    return (
        text == state[4]
        and (status == "UNKNOWN" or (status, task) == state[:2])
        and (flavor == state[2] or (moving and flavor == state[3]))
    )


def seen_in(row):
    return (
        ("deleted",)
        if row[STATUS] == "DELETED"
        else ("row", row[STATUS], row[TASK], row[FLAVOR], row[TEXT])
    )


def linearize(writes: list[Line], reads: list[Read]):
    """Searches every order. Returns None, or the call that no order explains and the states before
    it."""
    fences = sorted((w["t0"], w["t1"]) for w in writes if w["status"] in (200, 202, 204))
    events = [(r.since, 0, "r", k) for k, r in enumerate(reads)] + [
        (r.end, 1, "r", k) for k, r in enumerate(reads)
    ]
    for k, write in enumerate(writes):
        end = (
            INF
            if write["status"] == 0
            else min((t1 for t0, t1 in fences if t0 > write["t1"]), default=INF)
            if write["status"] == 504
            else write["t1"]
        )
        events += [(write["t0"], 0, "w", k)] + [(end, 1, "w", k)] * (end < INF)
    worlds = {(UNBORN, frozenset(), frozenset())}
    for _, is_end, kind, k in sorted(events):
        if not is_end:
            worlds = {
                (s, ws | {k}, rs)
                if kind == "w"
                else (s, ws, rs if matches(s, reads[k].seen) else rs | {k})
                for s, ws, rs in worlds
            }
            todo = list(worlds)
            while todo:
                state, open_writes, open_reads = todo.pop()
                steps = [(followed(state), open_writes)]
                for j in open_writes:
                    write = writes[j]
                    after = written(state, write["verb"], write.get("value"))
                    if after and (
                        write["verb"] != "edit"
                        or "row" not in write
                        or matches(after, seen_in(write["row"]))
                    ):
                        steps.append((after, open_writes - {j}))
                for after, left in steps:
                    if (
                        after
                        and (
                            new := (
                                after,
                                left,
                                frozenset(
                                    j for j in open_reads if not matches(after, reads[j].seen)
                                ),
                            )
                        )
                        not in worlds
                    ):
                        worlds.add(new)
                        todo.append(new)
            continue
        before = worlds
        if kind == "r":
            worlds = {w for w in worlds if k not in w[2]}
        elif writes[k]["status"] in UNSURE:
            worlds = {(s, ws - {k}, rs) for s, ws, rs in worlds}
        else:
            worlds = {w for w in worlds if k not in w[1]}
        if not worlds:
            return reads[k] if kind == "r" else Read(0, 0, "write", writes[k], "B1/S1"), {
                w[0] for w in before
            }
