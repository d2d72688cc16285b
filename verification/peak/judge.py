"""Sums the machines' digests, and applies the checks that need all of them at once."""

import io
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec
import zstandard
from msgspec.structs import replace

from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.hosts import Guest, Guests
from skerry.lab.chaos.checks.room import Occupancy, check_room
from skerry.lab.chaos.checks.service import RESUME_WITHIN_S, Spans, check_resumption
from skerry.lab.chaos.checks.verdict import Verdict
from skerry.lab.chaos.history import Episode, Run
from verification.peak.digest import FRESH_AFTER_HEAL, Digest, Write, knowing_faults
from verification.peak.inflict import Log


def judge(digests: list[Digest], logs: list[Log], records: Path, parts: int) -> Verdict:
    """`records` holds a SITE.jsonl.zst for each site. Whatever is missing is a violation."""
    findings, run = Findings(), knowing_faults(digests[0].run, logs)
    results = [result for digest in digests for result in digest.results]
    occupancy = Occupancy()
    for result in results:
        findings.merge(result.findings)
        occupancy.merge(result.occupancy)
    run = replace(
        run,
        # Only the sums of guests by project ask for it, and they trust the machines' clocks.
        has_one_clock=True,
        projects={id: number for digest in digests for id, number in digest.run.projects.items()},
        episodes=list(_episodes(run, logs, [w for d in digests for w in d.writes], findings)),
        relays_late_p99_ms=max(digest.run.relays_late_p99_ms for digest in digests),
        load_late_p99_ms=max(digest.run.load_late_p99_ms for digest in digests),
    )
    check_resumption(run, findings)
    _check_schedule(run, logs, findings)
    _check_digests(digests, parts, findings)
    # Each part has tenants of its own under the same numbers, so they are numbered by project.
    numbers = {id: number for number, id in enumerate(run.projects)}
    limits: dict[int, tuple[int, int]] = {}
    for digest in digests:
        own = {tenant: most for r in digest.results for tenant, most in r.highest_limits.items()}
        limits |= {numbers[id]: own[tenant] for id, tenant in digest.run.projects.items()}
    launched = set[str]().union(*(result.launched for result in results))
    guests = Guests(replace(run, projects=numbers), launched, findings)
    for site in run.sites:
        if (path := records / f"{site.name}.jsonl.zst").exists():
            with zstandard.open(path, "rb") as file:
                guests.take(site, map(msgspec.json.Decoder(Guest).decode, io.BufferedReader(file)))
        else:
            findings.violation("hosts", f"there is no record of the hypervisors of {site.name}")
    guests.check_quotas(limits)
    check_room(run, occupancy, guests.shared_sites, findings)
    return Verdict(run, findings, records)


def _episodes(
    run: Run, logs: list[Log], writes: list[Write], findings: Findings
) -> Iterator[Episode]:
    """The time to a site's next write includes the wait for a client to send one.

    So a long time counts only if a write that needed nobody else was sent in the first half of
    what is allowed.
    """
    numbers = {node: number for number, site in enumerate(run.sites) for node in site.nodes}
    for episode in (episode for log in logs for episode in log.episodes):
        if episode.kind == "cut" and episode not in logs[0].episodes:
            continue  # Every machine logs it.
        findings.counts[f"faults: {episode.kind}, {episode.target.partition('-')[0]}"] += 1
        if episode.kind.endswith("leader") and episode.target in numbers:
            site, began = numbers[episode.target], episode.began
            own = [write for write in writes if write.site == site and write.sent > began]
            took_s = min((w.answered for w in own if w.is_done), default=float("inf")) - began
            was_asked = any(w.needs_only_home and w.sent < began + RESUME_WITHIN_S / 2 for w in own)
            if took_s <= RESUME_WITHIN_S or was_asked:
                episode = replace(episode, resumed_s=took_s)
            else:
                findings.counts[f"{episode.kind}: no write was sent in time to tell"] += 1
        yield replace(
            episode, began=episode.began - run.began_wall_s, ended=episode.ended - run.began_wall_s
        )


def _check_digests(digests: list[Digest], parts: int, findings: Findings) -> None:
    """No two parts of the load have a project in common."""
    if len(digests) != parts:
        findings.violation("progress", f"there are {len(digests)} digests of {parts} parts")
    projects = Counter(id for digest in digests for id in digest.run.projects)
    if shared := sum(count > 1 for count in projects.values()):
        findings.violation("progress", f"a digest repeats another: {shared} projects are in both")


def _check_schedule(run: Run, logs: list[Log], findings: Findings) -> None:
    findings.counts["faults planned"] = logs[0].planned
    findings.counts["faults skipped"] = sum(len(log.skipped) for log in logs)
    flaws = [f"machine {log.machine}: {failure}" for log in logs for failure in log.failures]
    if (logged := sorted(log.machine for log in logs)) != list(range(logs[0].machines)):
        flaws.append(f"there are logs of machines {logged}, and the lab has {logs[0].machines}")
    if not findings.counts[FRESH_AFTER_HEAL]:
        flaws.append("no listing was answered after a heal")
    scheduled = knowing_faults(run, [replace(log, power_losses=[]) for log in logs]).outages
    for nodes in [site.nodes for site in run.sites] + list(run.regions.values()):
        spans = [(outage.began, outage.ended) for outage in scheduled if outage.name in nodes]
        if lost := Spans(spans, len(nodes) // 2 + 1).spans:
            flaws.append(f"the schedule took a majority of {nodes} at {lost}")
    findings.checked["progress"] += len(logs)
    for flaw in flaws:
        findings.violation("progress", flaw)
