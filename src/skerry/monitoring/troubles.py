"""The rules that turn a group's report into what is wrong with it, for doctor and console alike."""

from collections.abc import Iterator
from typing import Literal

from msgspec import Struct

from skerry.listing.query import BOUND_MS
from skerry.monitoring.health import health_of
from skerry.monitoring.reports import GroupReport
from skerry.runtime.release import FORMAT
from skerry.store.interface import Status, left_behind
from skerry.store.messages import node_of

MAX_FEED_SILENCE_S = 5.0
MAX_REPLICA_LAG = 10_000
MAX_SHORT_OF_ARCHIVES_S = 30.0
# Automatic renewal of a 45-day certificate comes when 15 are left.
RENEW_WITHIN_S = 14 * 86_400
DAY_S = 86_400

Severity = Literal["critical", "warning"]
# What to do about each kind. The kinds from "down" on come from a site's cross-check.
ADVICE = {
    "unreachable": "Check its power and its WAN link. A site that is only cut serves its clients.",
    "cut_off": "Check its WAN link. It still serves its own clients, within the rights it holds.",
    "no_leader": "Start its stopped nodes. After a power cut, see `skerry group vouch`.",
    "replica": "Start it, or mend its disk or link. If it is lost, see `skerry group replace`.",
    "old_release": "Install the fleet's version on it, and run `skerry restart` for its group.",
    "held_up": "Start that replica or those hosts. Else: `skerry group vouch --without-witnesses`.",
    "left_out": "A power cut might now need a vouch. Check its disk, its CPU and its link.",
    "resumed": "Nothing was lost. Mend the silent replica, as the site can lose no other.",
    "parent": (
        "Mend the parent or its link, or see `skerry site set-parent`. If a file is named, move it "
        "elsewhere."
    ),
    "replaced": "If it returns, it is the next spare. If not: `skerry group remove`, and add one.",
    "replica_lag": "Check its disk and its link.",
    "archives": "Upgrade its agents, or mend their disks. Until then, back it up often.",
    "short_of_cpu": "See what else runs on its machine, and whether it swaps. Give it more cores.",
    "failed_job": "Report it as a bug, with that node's log. If it has stopped, restart the node.",
    "full_link": "Check whether either site is on a backup link. Clients can ask for fewer rows.",
    "image_copy": "Make room, or bring back a site that has it. If every keeper has lost its "
    "disks, the data is gone: delete the image, and upload a new one.",
    "certificate": "Renew `api.certificate`: `skerry rotate status` says how.",
    "token_key": "Once it answers, run `skerry rotate token-keys` for its group.",
    "directory_feed": "It may not know of new users and revocations. Check its link to the region.",
    "listing_feed": "Other sites list its servers as UNKNOWN. Check its link to the region.",
    "index": "Listings use another index node meanwhile. If it lasts, check its link.",
    "stranded_rights": "They return when it does. If it is gone for good: `skerry site retire`.",
    "pending_limit": "The limit takes effect once those sites are reached or retired.",
    "overspent": "A site may have made up rights. After a break-in, see `skerry revoke --site`.",
    "restoring": "To give an option, run its `group restore` or `group vouch` again.",
    "home_down": "Start or restore it. If it is lost for good: `skerry region rehome`.",
    "rehoming": "Run `skerry region rehome` again. It names whom it still needs.",
    "moving": "If it lasts, run `skerry region balance`, or re-home a region that is lost.",
    "no_region": "Run `skerry region retire` for that region again, which moves the site.",
    "no_share": "Give it its share with `skerry region balance`.",
    "awaiting": "Start or reconnect those. Fence or retire any that are gone for good.",
    "unchecked": "Run the doctor again once it answers.",
    "down": "Start its agent and libvirt. If it is dead, `skerry host fence` and `evacuate`.",
    "another_disk": "Mount its disk and restart its agent. If the disk was replaced, and its "
    "guests are gone for good: `skerry host accept-disk`.",
    "incomplete_disk": "Mount all of its data, or start the right machine, and restart its agent. "
    "If what it lacks is gone for good: `skerry host accept-disk`.",
    "second_agent": "Switch off the one that is the copy, and erase it only once the host is up "
    "with its guests. Enrol each machine as a host of its own.",
    "fake_host": "Give it the libvirt driver, as docs/reference/guests.md says, or disable it.",
    "unfiltered": "Give it a guard and a system libvirt daemon, as docs/reference/guests.md says.",
    "fake_guest": "It has never run. Stop its host's agent, fence and evacuate it, or delete it.",
    "failing": "Launches go around it. Mend it, and it is tried again within ten minutes, or at "
    "once after `skerry host enable`.",
    "switched_off": "Its servers with HA_Enabled=True are evacuated as room allows. Mend it, "
    "switch it on, and run `skerry host unfence`.",
    "fence_held": "Start its agent. If it is dead, switch it off and run `skerry host fence`.",
    "fence_failed": "Its site keeps trying. Or switch it off, and run `skerry host fence`.",
    "bmc": "Its site would not fence it. Mend that, or run `skerry host set-bmc` again.",
    "fenced": "See `skerry host evacuate`. If it will never return, `skerry host remove` it then.",
    "unknown_guest": "A restore leaves these. If nobody needs it: `skerry host remove-guest`.",
    "missing_guest": "Rebuild or delete the server.",
    "split_group": "A restore forgot a fence. Migrate the members on one host to the other.",
    "short_volume": "Bring its host back, or fence that. The site needs a host with room for it.",
    "failed_volume": "Mend its image or its host's disk, and restart that agent. Or delete it.",
    "short_set": "`GET /fleet/v1/server-sets/ID` says more. It may need quota or room at the site.",
    "lost_set": "If the set or its project is gone, nothing else will delete these servers.",
    "short_room": "Return a host to service, or free some room. The reserve then takes it.",
    "stuck": "The host has not reported on it. Read the logs of its agent and its site's leader.",
    "overcommit": "Move servers off the host, or raise the site's overcommit ratios.",
}
BROKEN_BOOKS = "This should never happen. Take a backup of the group, and report it as a bug."


class Trouble(Struct, frozen=True):
    severity: Severity
    kind: str
    subject: str
    message: str


def group_troubles(group: str, report: GroupReport) -> Iterator[Trouble]:
    is_led = report.has_leader
    if not is_led:
        heard = f"{len(report.heard)} of its {len(report.members)} replicas answer"
        yield Trouble("critical", "no_leader", group, f"It has no leader, and {heard}.")
    commit = max((node.status.commit for node in report.heard.values()), default=0)
    shut_out = left_behind(node.status for node in report.heard.values())
    for name, node in report.members.items():
        if isinstance(node, str):
            yield Trouble("warning", "replica", name, node)
            continue
        if name in shut_out:
            message = "It runs an older release than its group, and so counts as down."
            yield Trouble("warning", "old_release", name, message)
            continue
        if node.status.own_format < FORMAT:
            message = "It runs an older release, so the upgrade has not ended."
            yield Trouble("warning", "old_release", name, message)
        health = health_of(node.status)
        yield from _done_by_itself(report, node.status)
        for message in node.status.at_parent:
            yield Trouble("warning", "parent", group, message)
        if node.status.held_up:
            yield Trouble(
                "critical", "held_up", name, f"It commits nothing: {node.status.held_up}."
            )
        elif health.detail or (is_led and health.health != "ok"):
            message = f"{health.health.capitalize()}: {health.detail or 'it cannot serve.'}"
            yield Trouble("warning", "replica", name, message)
        elif (lag := commit - node.status.applied) > MAX_REPLICA_LAG:
            yield Trouble("warning", "replica_lag", name, f"It is {lag} entries behind.")
        if node.feed_silence_s > MAX_FEED_SILENCE_S:
            message = f"Its directory feed has been silent for {node.feed_silence_s:.0f} s."
            yield Trouble("warning", "directory_feed", group, message)
        if node.is_rebuilding_index:
            yield Trouble("warning", "index", name, "It is rebuilding its listing index.")
        if node.short_of_archives_s > MAX_SHORT_OF_ARCHIVES_S:
            message = "Too few of its hosts keep its archive, so a restore could lack its changes."
            yield Trouble("warning", "archives", group, message)
        if node.cpu_trouble:
            yield Trouble("warning", "short_of_cpu", name, node.cpu_trouble)
        for message in node.failed_jobs:
            yield Trouble("warning", "failed_job", name, message)
        if sites := node.full_links:
            named = ", ".join(sites[:3]) + (f" and {len(sites) - 3} more" if sites[3:] else "")
            message = f"It has refused listings, as its link to {named} is full."
            yield Trouble("warning", "full_link", name, message)
        yield from _certificate(name, node.certificate_seconds_left)


def _done_by_itself(report: GroupReport, status: Status) -> Iterator[Trouble]:
    """Each is shown for as long as the fault that called for it lasts."""
    if status.resumed_by and (
        silent := [name for name in status.voters if not (name in report.heard or node_of(name))]
    ):
        proof = "its clean stop" if status.resumed_by == "clean_stop" else "its witnesses"
        message = (
            f"It resumed without {', '.join(silent)}, as {proof} showed that nothing is missing."
        )
        yield Trouble("warning", "resumed", status.name, message)
    for name in status.left_out:
        yield Trouble("warning", "left_out", name, "It is too slow, so writes do not wait for it.")
    if status.role == "leader" and status.replaced and status.replaced[0] not in report.heard:
        dead, spare = status.replaced
        yield Trouble(
            "warning", "replaced", dead, f"It stayed dead, so the spare {spare} has its vote."
        )


def is_stale(listing_age_ms: int | None) -> bool:
    return listing_age_ms is None or listing_age_ms > BOUND_MS


def stale_listing(site: str, age_ms: int | None, index: str) -> Trouble:
    age = "has no rows of it" if age_ms is None else f"last heard it {age_ms / 1000:.0f} s ago"
    return Trouble("warning", "listing_feed", site, f"{index} {age}.")


def _certificate(name: str, left_s: float | None) -> Iterator[Trouble]:
    if left_s is not None and left_s <= 0:
        yield Trouble("critical", "certificate", name, "Its HTTPS certificate has expired.")
    elif left_s is not None and left_s < RENEW_WITHIN_S:
        message = f"Its HTTPS certificate expires in {left_s / DAY_S:.0f} days."
        yield Trouble("warning", "certificate", name, message)
