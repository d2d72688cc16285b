"""Room on hosts.

A host's `used` is the sum of its claims' `reserved`, always: this module alone changes either,
and changes both together. A claim is released by deleting it, so it cannot be released twice.
No claim takes a host past its capacity, unless it records a guest that is there already.
"""

from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Claim, Guest, Host
from skerry.models.servers import Server, Shape


def host_named(reader: Reader, name: str) -> Host:
    host = reader.get(Host, name)
    assert host is not None, f"{name} has a claim but no record"
    return host


def is_unheard(reader: Reader, host: str) -> bool:
    """Whether the site was restored, and the host has yet to say which guests it has."""
    return host_named(reader, host).reconciled_restore < reader.restored_at


def claim_on(reader: Reader, host: str, server_id: str) -> Claim:
    claim = reader.get(Claim, host, server_id)
    assert claim is not None, f"{server_id} has no claim on {host}"
    return claim


def claims_of(reader: Reader, server: Server) -> list[Claim]:
    move = server.move
    hosts = dict.fromkeys((move.source, move.target)) if move else (server.host,)
    found = (reader.get(Claim, host, server.id) for host in hosts if host is not None)
    return [claim for claim in found if claim and not (claim.tombstone or claim.unknown)]


def hold(tx: Transaction, host: Host, claim: Claim) -> None:
    """Record a new claim. `host` must be its host's current record."""
    if not claim.unknown:
        _assert_room(host, claim.reserved)
    tx.add(replace(claim, instructed_at=tx.revision, instructed_ms=tx.now_ms))
    tx.put(replace(host, used=host.used + claim.reserved, guests=host.guests + 1))


def instruct(tx: Transaction, claim: Claim, guest: Guest) -> None:
    tx.put(replace(claim, guest=guest, instructed_at=tx.revision, instructed_ms=tx.now_ms))


def reserve(tx: Transaction, claim: Claim, shape: Shape) -> Claim:
    if not claim.reserved.covers(shape):
        _assert_room(host_named(tx, claim.host), shape - claim.reserved)
    return _resize(tx, claim, shape)


def cover(tx: Transaction, claim: Claim, found: Guest) -> None:
    """Claim what a guest really occupies, whether or not its host has that much."""
    _resize(tx, claim, claim.reserved.at_least(found.shape))


def _assert_room(host: Host, growth: Shape) -> None:
    """A host may be over its capacity already, and then only what it lacks is barred."""
    assert host.free.at_least(Shape()).covers(growth), f"{host} has no room for {growth} more"


def _resize(tx: Transaction, claim: Claim, shape: Shape) -> Claim:
    if shape == claim.reserved:
        return claim
    host = host_named(tx, claim.host)
    tx.put(replace(host, used=host.used - claim.reserved + shape))
    return tx.put(replace(claim, reserved=shape))


def release(tx: Transaction, claim: Claim) -> None:
    """Free a claim whose guest is gone, or whose host is fenced.

    Only the operator's word says that a fenced host runs nothing. A tombstone stays behind, so
    that the host removes the guest if it ever returns.
    """
    host = host_named(tx, claim.host)
    host = replace(host, used=host.used - claim.reserved, guests=host.guests - 1)
    if host.fenced and claim.guest is not None:
        removal = replace(claim.guest, generation=claim.guest.generation + 1, power="absent")
        tombstone = replace(claim, reserved=Shape(), group_id=None, tombstone=True, unknown=False)
        instruct(tx, tombstone, removal)
        host = replace(host, tombstones=host.tombstones + 1)
    else:
        tx.delete(claim)
    tx.put(host)


def clear_tombstone(tx: Transaction, tombstone: Claim) -> None:
    host = host_named(tx, tombstone.host)
    tx.delete(tombstone)
    tx.put(replace(host, tombstones=host.tombstones - 1))
