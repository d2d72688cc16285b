"""Recomputing a site's books from its records, and naming whatever an operator should look at."""

from collections import defaultdict
from collections.abc import Iterator

from skerry.compute import attachments
from skerry.compute.attachments.pins import books as pins
from skerry.compute.claims import claims_of, is_declared_off, is_unheard
from skerry.compute.orders import Finding
from skerry.compute.server_groups.groups import is_deleted
from skerry.compute.steps.boot import is_unanswered
from skerry.compute.steps.stage import is_awaited
from skerry.mapper import Reader
from skerry.models.directory import Image
from skerry.models.hosts import Claim, Host
from skerry.models.kept_room import KeptRoom
from skerry.models.servers import Server, Shape
from skerry.models.size import Size
from skerry.models.volumes import VolumeClaim
from skerry.runtime.release import FORMAT

STUCK_AFTER_S = 120
# The kind of finding for each state of a host's BMC.
_SWITCHED_OFF = {"off": "switched_off", "on_again": "switched_off"}
_NOT_FENCED = {"held": "fence_held", "failed": "fence_failed", "unfit": "bmc"}
_LEAVES_A_GAP = (
    "It is unheard since its site's restore, so reports of usage that span the restore get 503. "
    "Start its agent. If you remove it, that gap stays."
)

# None marks a step that found nothing, after which other work may run.
Steps = Iterator[Finding | None]


def findings(reader: Reader, quota_used: dict[str, Size], now_ms: int) -> Steps:
    """`reader` must not change meanwhile. Each step reads a few records, and keeps none."""
    charged: dict[str, Size] = defaultdict(Size)
    for host in reader.query(Host):
        yield from _host(reader, host, now_ms)
    yield from _drivers(reader)
    unregistered: dict[str, None] = {}
    for claim in reader.query(Claim):
        if reader.row(Host, claim.host) is None:
            unregistered[claim.host] = None
        yield from _claim(reader, claim)
        if claim.unknown and claim.guest:
            charged[claim.guest.project_id] += claim.guest.size
        yield None
    for name in unregistered:
        yield Finding("host_books", name, "It has claims, but is not registered.")
    affinity_hosts = defaultdict[str, set[str]](set)
    for server in reader.query(Server):
        yield from _server(reader, server)
        charged[server.project_id] += server.charge
        if server.group_id and server.host and _binds_its_group(reader, server):
            affinity_hosts[server.group_id].add(server.host)
        yield None
    for group_id, names in affinity_hosts.items():
        if len(names) > 1:
            message = f"This affinity group has members on {' and '.join(sorted(names))}."
            yield Finding("split_group", group_id, message)
    for kept in reader.query(KeptRoom):
        message = f"No host has room for {kept.lacking} of the servers that its reserve is for."
        yield Finding("short_room", kept.project_id, message) if kept.lacking else None
    yield from attachments.check(reader)
    yield from (flaw and Finding("pins", *flaw) for flaw in pins.flaws(reader))
    for project_id in sorted({*charged, *quota_used}):
        recorded, counted = quota_used.get(project_id, Size()), charged[project_id]
        if recorded != counted:
            yield Finding("quota_books", project_id, f"It is charged {recorded} for {counted}.")
        yield None


def _host(reader: Reader, host: Host, now_ms: int) -> Steps:
    name, used, guests, tombstones = host.name, Shape(), 0, 0
    waits = defaultdict(list)
    for claim in reader.query(Claim).where(host=name):
        used += claim.reserved
        guests, tombstones = guests + (not claim.tombstone), tombstones + claim.tombstone
        task, since_ms = _wait(reader, host, claim)
        if task and now_ms - since_ms > STUCK_AFTER_S * 1000:
            waits[task].append((since_ms, claim.server_id))
        yield None
    used += Shape(disk_gb=reader.query(VolumeClaim).where(host=name).sum("reserved_gb"))
    counted, recorded = (used, guests, tombstones), (host.used, host.guests, host.tombstones)
    if counted != recorded:
        yield Finding("host_books", name, f"It records {recorded}; its claims make {counted}.")
    if not host.capacity.covers(host.used):
        yield Finding("overcommit", name, f"{host.used} is claimed of {host.capacity}.")
    if host.refusal:
        yield Finding(host.refusal, name, f"{host.trouble}. It holds {host.guests} guests.")
    elif host.fenced and host.guests:
        yield Finding("fenced", name, f"It is fenced with {host.guests} guests. Evacuate it.")
    elif is_declared_off(reader, host) and is_unheard(reader, name):
        yield Finding("fenced", name, _LEAVES_A_GAP)
    elif not host.up and not host.fenced:
        cause = host.trouble or "Its agent is silent"
        yield Finding("down", name, f"{cause}, and it holds {host.guests} guests.")
    if host.failure:
        yield Finding("failing", name, host.failure)
    kind = (_SWITCHED_OFF if host.fenced else _NOT_FENCED).get(host.bmc_state or "")
    if kind and host.bmc_note:
        yield Finding(kind, name, host.bmc_note)
    for task, found in waits.items():
        since_ms, server_id = min(found)
        message = f"{server_id} has been {task} for {(now_ms - since_ms) // 1000} s"
        others = f", and {len(found) - 1} more for over {STUCK_AFTER_S} s" * (len(found) > 1)
        yield Finding("stuck", name, f"{message}{others}.")
    yield None


def _drivers(reader: Reader) -> Steps:
    """A site with no real host is taken to be a trial, unless a real image runs there."""
    hosts = reader.query(Host).all()
    has_real_hosts = any(host.real_guests for host in hosts)
    real_images = set()
    for image in reader.query(Image):
        if image.location:
            real_images.add(image.id)
        yield None
    for host in (host for host in hosts if host.up and host.format < FORMAT):
        message = "Its agent runs an older release, and is given no step that it does not know."
        yield Finding("old_release", host.name, message)
    for host in (host for host in hosts if host.hypervisor and host.hypervisor.has_old_guard):
        message = "Its guard runs an older release, so its packets cross the WAN in plain text."
        yield Finding("old_release", host.name, f"{message} Restart that.")
    for host in (host for host in hosts if host.filter_trouble and not host.fenced):
        message = f"{host.filter_trouble}. It boots no guest with a NIC, and holds {host.guests}."
        yield Finding("unfiltered", host.name, message)
    for host in (host for host in hosts if not host.real_guests):
        if has_real_hosts and host.takes_guests:
            yield Finding("fake_host", host.name, "It has the fake driver, beside real hosts.")
        for claim in reader.query(Claim).where(host=host.name) if real_images else ():
            if claim.guest and not claim.is_removal and claim.guest.image_id in real_images:
                message = f"Its image is real, but {host.name} has the fake driver."
                yield Finding("fake_guest", claim.server_id, message)
            yield None


def _wait(reader: Reader, host: Host, claim: Claim) -> tuple[str | None, int]:
    """Every task waits for a report on some instruction, so this finds it whatever the cause."""
    server = None if claim.tombstone or claim.unknown else reader.get(Server, claim.server_id)
    if server and is_awaited(server, claim):
        return server.task, claim.instructed_ms or server.updated_at
    is_removing = claim.is_removal and claim.instructed_ms and not host.fenced
    return "removing" if is_removing else None, claim.instructed_ms


def _claim(reader: Reader, claim: Claim) -> Iterator[Finding]:
    if claim.unknown:
        message = f"{claim.host} runs it, and no server accounts for it. Its room stays held."
        if claim.guest and not claim.guest.is_on:
            message = f"{claim.host} has it stopped, and no server uses it. Its room stays held."
        if server := reader.get(Server, claim.server_id):
            message = (
                f"{claim.host} keeps an older copy of its disk, stopped. The server itself is on "
                f"{server.host or 'no host'}. The copy's room and quota stay held."
            )
        if is_unheard(reader, claim.host):
            message = (
                f"{claim.host} had it at the backup, and has not been heard since the restore. It "
                "may hold the newest copy. Its room and quota stay held."
            )
        yield Finding("unknown_guest", claim.server_id, message)
    elif not claim.tombstone:
        server = reader.get(Server, claim.server_id)
        if server is None or claim not in claims_of(reader, server):
            yield Finding("leaked_claim", claim.server_id, f"It holds room on {claim.host}.")


def _server(reader: Reader, server: Server) -> Iterator[Finding]:
    if server.host is not None and server.task is None:
        if not any(
            claim.host == server.host and claim.reserved.covers(server.flavor.shape)
            for claim in claims_of(reader, server)
        ):
            yield Finding("missing_claim", server.id, f"It has no room claimed on {server.host}.")
        if server.power == "absent" and not is_unanswered(server):
            yield Finding("missing_guest", server.id, f"{server.host} does not have its guest.")


def _binds_its_group(reader: Reader, server: Server) -> bool:
    """One that has no guest, or whose host is fenced, is named in other ways."""
    rule, host = server.group, reader.get(Host, server.host or "")
    if rule is None or rule.policy != "affinity" or host is None or host.fenced:
        return False
    return server.power != "absent" and server.move is None and not is_deleted(reader, rule)
