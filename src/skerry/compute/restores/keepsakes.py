"""A server's whole record, which its host keeps so that a restored site can have it back.

It goes to the host whenever the server's claim there is written, so an edit writes the claims too.
The site stores nothing for it. `adoption.py` is the way back.
"""

from contextlib import suppress

import msgspec

from skerry.compute import claims
from skerry.compute.agents.protocol import Deleted, Keepsake
from skerry.compute.restores import recalled_keys
from skerry.compute.servers.lifecycle import DELETING
from skerry.compute.sets import members
from skerry.compute.usage import meter
from skerry.listing import rows
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Claim, Guest
from skerry.models.servers import GuestSetup, History, LaunchKey, PastAction, Server
from skerry.models.usage import UsedSpan
from skerry.net.topology import Group


class Kept(msgspec.Struct, frozen=True, array_like=True, gc=False):
    server: Server
    # Of its other servers it names only the first, which a repeat is answered with.
    key: LaunchKey | None = None
    # Without the password, which is erased once the guest has it.
    setup: GuestSetup | None = None
    # Its use of earlier flavors.
    used: tuple[UsedSpan, ...] = ()
    actions: tuple[PastAction, ...] = ()
    # Only for a set's member.
    has_whole_history: bool = False


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Kept).decode


def keepsake_of(reader: Reader, host: str, server_id: str) -> Keepsake | None:
    """None unless the server has a guest there that is its own."""
    claim = reader.get(Claim, host, server_id)
    if claim is None or not is_kept(claim) or (server := reader.get(Server, server_id)) is None:
        return None
    key = setup = past = None
    if not claim.is_removal:
        past = reader.get(History, server_id)
        key = recalled_keys.key_of(reader, server)
        if server.has_setup and (setup := reader.get(GuestSetup, server_id)):
            setup = replace(setup, sealed_password=None)
    deleted = None
    if server.task == DELETING:
        deleted = delete_of(
            reader, server, claim.revision, bool(server.evacuated_from or server.move)
        )
    used = meter.earlier_spans(reader, server)
    is_whole = bool(server.in_set and not claim.is_removal) and members.has_whole_history(
        reader, server
    )
    kept = Kept(server, key, setup, used, past.actions if past else (), is_whole)
    return Keepsake(host, server_id, claim.revision, _encode(kept), deleted)


def delete_of(reader: Reader, server: Server, revision: int, may_have_copy: bool) -> Deleted:
    used, key = meter.final_spans(reader, server), recalled_keys.for_delete(reader, server)
    return Deleted(server.id, revision, may_have_copy, server.updated_at, used, key)


def is_kept(claim: Claim) -> bool:
    return claim.guest is not None and not (claim.tombstone or claim.unknown)


def lacking(reader: Reader, host: str, revisions: dict[str, int]) -> list[str]:
    """The servers of which a host that has those keepsakes needs another."""
    held = reader.query(Claim).where(host=host)
    return [c.server_id for c in held if is_kept(c) and revisions.get(c.server_id) != c.revision]


def edited(tx: Transaction, server: Server) -> Server:
    """After a change to what only its record holds."""
    claims.touch(tx, server)
    return replace(server, edited_at=tx.revision)


def opened(bodies: dict[str, bytes], guests: list[Guest], site: Group) -> dict[str, Kept]:
    """By server: those that this site can have made, and for those guests."""
    found = {}
    for guest in guests if bodies else ():
        with suppress(msgspec.DecodeError, ValueError, OverflowError):
            kept = _decode(bodies.get(guest.server_id, b""))
            server, key, setup = kept.server, kept.key, kept.setup
            if (
                (server.id, server.project_id) == (guest.server_id, guest.project_id)
                and server.site == site.name
                and rows.is_well_formed(rows.pack(server), site.number)
                and (key is None or key.project_id == server.project_id)
                and (setup is None or setup.server_id == server.id)
                and all(
                    (s.project_id, s.server_id) == (server.project_id, server.id) for s in kept.used
                )
            ):
                found[server.id] = kept
    return found
