"""Sorts a part of a history by VM, and traces every VM back to the launch that made it."""

from collections import defaultdict
from dataclasses import dataclass, field

from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.history import DELETED, NEVER, Change, Launch, Part, Read, Row

# A sighting's row, or None for a 404; the earliest and latest moment that it can describe.
Sighting = tuple[Row | None, float, float]


@dataclass(eq=False, slots=True)
class Server:
    id: str
    tenant: int
    site: int
    attempts: list[Launch]  # Its launch and any keyed repeats, unless they were refused.
    asked_at: float  # It did not exist before this,
    known_at: float  # and did by this.
    changes: list[Change] = field(default_factory=list)
    sightings: list[Sighting] = field(default_factory=list)
    doomed_at: float = NEVER  # When the first delete that was not refused was sent.
    gone_at: float = NEVER  # When it was first answered with 404.
    indexed_at: float = NEVER  # When it was first listed from an index.

    @property
    def launch(self) -> Launch:
        return self.attempts[0]


def gather_servers(part: Part, findings: Findings) -> dict[str, Server]:
    launches: defaultdict[str, list[Launch]] = defaultdict(list)
    made: defaultdict[str, dict[str, int]] = defaultdict(dict)
    for event in part.events:
        if isinstance(event, Launch):
            launches[event.label].append(event)
            if event.server:
                made[event.label][event.server] = event.home
    for row in part.rows:
        if row.status != DELETED:  # Such a row has lost its label.
            made[row.label][row.id] = row.site
    servers: dict[str, Server] = {}
    for label, sites in made.items():
        if attempts := _account_for(label, sites, launches.get(label, []), findings):
            asked_at = min(attempt.sent for attempt in attempts)
            known_at = min((a.answered for a in attempts if a.is_done), default=NEVER)
            tenant = attempts[0].tenant
            for id, site in sites.items():
                servers.setdefault(id, Server(id, tenant, site, attempts, asked_at, known_at))
    findings.checked["refusals"] += sum(
        not any(attempt.may_act for attempt in attempts) for attempts in launches.values()
    )
    _check_keys(launches, made, findings)
    for event in part.events:
        if isinstance(event, Change) and (server := servers.get(event.server)):
            server.changes.append(event)
            if event.action == "delete" and event.may_act:
                server.doomed_at = min(server.doomed_at, event.sent)
    return servers


def describe(call: Launch | Change | Read) -> str:
    what = "read"
    if isinstance(call, Launch):
        what = f"launch {call.label} of {call.cores} cores"
    elif isinstance(call, Change):
        what = f"{call.action} {call.text or call.cores or ''}".strip()
    elif call.poller:
        what = f"poll since {call.since:.3f} s"
    when = f"{call.sent:.3f}-{call.answered:.3f} s"
    where = f"site {call.site + 1} node {call.node + 1}"
    return f"{when} {what} at {where}: {call.status} {call.message}".strip()


def _account_for(
    label: str, sites: dict[str, int], attempts: list[Launch], findings: Findings
) -> list[Launch]:
    """The attempts that can have made those VMs."""
    possible = [attempt for attempt in attempts if attempt.may_act]
    story = "; ".join(map(describe, attempts)) or "nobody asked for it"
    if not possible:
        findings.violation("refusals", f"{min(sites)} ({label}) exists, though {story}")
        return []
    order = possible[0]
    if len(sites) > order.max_count:
        findings.violation("keys", f"one launch made {sorted(sites)}: {story}")
    elif len(sites) < order.min_count:
        findings.violation("durability", f"only {sorted(sites)} of {order.min_count}: {story}")
    homes = {site for site in (*sites.values(), order.home) if site >= 0}
    if len(homes) > 1:
        findings.violation("keys", f"{sorted(sites)} are not at the one site asked for: {story}")
    return possible


def _check_keys(
    launches: dict[str, list[Launch]], made: dict[str, dict[str, int]], findings: Findings
) -> None:
    keyed: defaultdict[tuple[int, int, str], list[Launch]] = defaultdict(list)
    for attempts in launches.values():
        if attempts[0].key:
            keyed[attempts[0].tenant, attempts[0].home, attempts[0].key] += attempts
    for attempts in keyed.values():
        findings.checked["keys"] += len(attempts) > 1
        done = [attempt for attempt in attempts if attempt.is_done]
        first = min(done, key=lambda attempt: attempt.answered, default=None)
        bodies = {attempt.label for attempt in attempts if attempt.label in made}
        is_forgotten = first is not None and any(
            attempt.sent > first.answered
            and attempt.status in ((403, 409) if attempt.label == first.label else (403,))
            for attempt in attempts
        )
        is_bound_falsely = any(
            "idempotency key" in attempt.message
            and not any(other.label != attempt.label and other.may_act for other in attempts)
            for attempt in attempts
        )
        if (
            is_forgotten
            or is_bound_falsely
            or len(bodies) > 1
            or len({attempt.server for attempt in done}) > 1
        ):
            story = "; ".join(f"{describe(attempt)} {attempt.server}" for attempt in attempts)
            findings.violation("keys", story)
