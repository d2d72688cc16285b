"""Recomputing a site's books from its records, and naming whatever an operator should look at."""

from collections import defaultdict
from collections.abc import Iterator

from skerry.compute.claims import claims_of
from skerry.compute.orders import Finding
from skerry.compute.progress import is_awaited
from skerry.mapper import Reader
from skerry.models.hosts import Address, Claim, Host
from skerry.models.servers import Server, Shape
from skerry.models.size import Size

STUCK_AFTER_S = 120


def findings(reader: Reader, quota_used: dict[str, Size], now_ms: int) -> Iterator[Finding]:
    servers = {server.id: server for server in reader.query(Server)}
    claims = reader.query(Claim).all()
    yield from _hosts(reader, claims)
    yield from _claims(reader, servers, claims)
    yield from _stuck(reader, servers, claims, now_ms)
    yield from _addresses(reader, servers, claims)
    yield from _quota(servers, claims, quota_used)


def _hosts(reader: Reader, claims: list[Claim]) -> Iterator[Finding]:
    by_host = defaultdict(list)
    for claim in claims:
        by_host[claim.host].append(claim)
    for host in reader.query(Host):
        name, held = host.name, by_host.pop(host.name, [])
        tombstones = sum(claim.tombstone for claim in held)
        counted = (sum((c.reserved for c in held), Shape()), len(held) - tombstones, tombstones)
        recorded = (host.used, host.guests, host.tombstones)
        if counted != recorded:
            yield Finding("host_books", name, f"It records {recorded}; its claims make {counted}.")
        if not host.capacity.covers(host.used):
            yield Finding("overcommit", name, f"{host.used} is claimed of {host.capacity}.")
        if host.fenced and host.guests:
            yield Finding("fenced", name, f"It is fenced with {host.guests} guests. Evacuate it.")
        elif not host.up and not host.fenced:
            yield Finding("down", name, f"Its agent is silent, and it holds {host.guests} guests.")
    for name in by_host:
        yield Finding("host_books", name, "It has claims, but is not registered.")


def _claims(reader: Reader, servers: dict[str, Server], claims: list[Claim]) -> Iterator[Finding]:
    owned: set[tuple[str, str]] = set()
    for server in servers.values():
        held = claims_of(reader, server)
        owned.update((claim.host, server.id) for claim in held)
        needs_room = server.host is not None and server.task is None
        if needs_room and not any(
            claim.host == server.host and claim.reserved.covers(server.flavor.shape)
            for claim in held
        ):
            yield Finding("missing_claim", server.id, f"It has no room claimed on {server.host}.")
        if needs_room and server.power == "absent":
            yield Finding("missing_guest", server.id, f"{server.host} does not have its guest.")
    for claim in claims:
        if claim.unknown:
            message = f"{claim.host} runs it, and no server accounts for it. Its room stays held."
            yield Finding("unknown_guest", claim.server_id, message)
        elif not claim.tombstone and (claim.host, claim.server_id) not in owned:
            yield Finding("leaked_claim", claim.server_id, f"It holds room on {claim.host}.")


def _stuck(
    reader: Reader, servers: dict[str, Server], claims: list[Claim], now_ms: int
) -> Iterator[Finding]:
    """Every task waits for a report on some instruction, so this finds it whatever the cause."""
    waits = defaultdict(list)
    fenced = {host.name for host in reader.query(Host) if host.fenced}
    for claim in claims:
        server = None if claim.tombstone or claim.unknown else servers.get(claim.server_id)
        if server and is_awaited(server, claim):
            task, since_ms = server.task, claim.instructed_ms or server.updated_at
        elif claim.is_removal and claim.instructed_ms and claim.host not in fenced:
            task, since_ms = "removing", claim.instructed_ms
        else:
            continue
        if now_ms - since_ms > STUCK_AFTER_S * 1000:
            waits[claim.host, task].append((since_ms, claim.server_id))
    for (host, task), found in waits.items():
        since_ms, server_id = min(found)
        message = f"{server_id} has been {task} for {(now_ms - since_ms) // 1000} s"
        others = f", and {len(found) - 1} more for over {STUCK_AFTER_S} s" * (len(found) > 1)
        yield Finding("stuck", host, f"{message}{others}.")


def _addresses(
    reader: Reader, servers: dict[str, Server], claims: list[Claim]
) -> Iterator[Finding]:
    recorded = {(row.address, row.server_id) for row in reader.query(Address)}
    in_use = {(server.address, server.id) for server in servers.values() if server.address}
    in_use |= {
        (claim.guest.address, claim.server_id)
        for claim in claims
        if claim.unknown and claim.guest and claim.guest.address
    }
    for address, server_id in sorted(recorded - in_use):
        yield Finding("leaked_address", address, f"It is held for {server_id}, which lacks it.")
    for address, server_id in sorted(in_use - recorded):
        yield Finding("unclaimed_address", address, f"{server_id} has it without a claim.")


def _quota(
    servers: dict[str, Server], claims: list[Claim], used: dict[str, Size]
) -> Iterator[Finding]:
    charged: dict[str, Size] = defaultdict(Size)
    for server in servers.values():
        charged[server.project_id] += server.charge
    for claim in claims:
        if claim.unknown and claim.guest:
            charged[claim.guest.project_id] += claim.guest.size
    for project_id in sorted({*charged, *used}):
        recorded, counted = used.get(project_id, Size()), charged[project_id]
        if recorded != counted:
            yield Finding("quota_books", project_id, f"It is charged {recorded} for {counted}.")
