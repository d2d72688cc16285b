"""A region's side of the directory: the records homed here, and the names in its hash slots.

A record takes a unique name only while it holds the claim on it, and only from the version that
the claim names. Nobody releases a claim in another region. Instead, a rival challenges it at its
owner's home, which either upholds it or moves the owner past that version for good. So a rename
that dies half-way blocks nothing, and a late one cannot take a name that was given away.
"""

from collections.abc import Callable

import msgspec

from skerry.directory import beside_0_8, endings, log, pacing, rules, sweeping
from skerry.directory.caller import Caller
from skerry.directory.copy import Copy
from skerry.directory.editor import name_taken
from skerry.directory.gate import require_restored as require_restored
from skerry.directory.lease import Lease
from skerry.directory.left_endings import adopt_left_endings, require_can_leave
from skerry.directory.placement import home_of
from skerry.directory.procedures import (
    CHALLENGE,
    CHANGE,
    CLAIM,
    CLAIMANT,
    FETCH,
    READ_LOG,
    Address,
    Change,
    Claim,
    Holder,
    Stored,
    may_read,
)
from skerry.directory.right_of_way import RightOfWay
from skerry.directory.taking_back import unheard_name_holders
from skerry.mapper import Homes, Reader, Transaction, carried_over, decode_record, encode_record
from skerry.models.directory import DirectoryRecord, Membership, NameClaim
from skerry.models.endings import Ending
from skerry.models.moves import Fence, Handover
from skerry.models.plans import NamesPart, NetworkNames
from skerry.recovery import tenure
from skerry.runtime.errors import Conflict, Forbidden, Invalid, NotFound, Unavailable


class DirectoryHome:
    def __init__(
        self, homes: Homes, copy: Copy, check: Callable[[str], Caller], lease: Lease
    ) -> None:
        self._homes, self._topology, self._copy = homes, homes.topology, copy
        self._check_token = check
        self._origin, self._lease = homes.topology.group(homes.group).number, lease
        self._right_of_way = RightOfWay(homes.runtime.clock.monotonic)
        self._rate = pacing.FleetRate(homes)
        homes.serve_read(FETCH, self._fetch, may_read)
        homes.serve_read(CLAIMANT, self._claimant, may_read)
        homes.serve_read(READ_LOG, self._read_log, may_read)
        homes.serve_write(CHANGE, self._change, may_read)
        homes.serve_write(CLAIM, self._claim, may_read)
        homes.serve_write(CHALLENGE, self._challenge, may_read)
        adopt_left_endings(homes)

    def _read_log(self, reader: Reader, cursors: list[log.Cursor]) -> list[log.LogBatch]:
        if any(cursor.origin == self._origin for cursor in cursors):
            self._require_last_word(reader)
        beside_0_8.hold_for_editor(self._homes, reader, cursors)
        return sweeping.read_log(self._topology, reader, cursors)

    def _fetch(self, reader: Reader, address: Address) -> Stored:
        self._require_last_word(reader)
        kind = self._kind_homed_here(reader, address)
        record = reader.get(kind, *address.key)
        body = None if record is None else encode_record(record)
        return Stored(body, log.version(reader, self._origin, kind, address.key))

    def _claimant(self, reader: Reader, name: Address) -> str | None:
        self._require_last_word(reader)
        tenure.require_home(self._homes, reader, "".join(name.key))
        claim = reader.get(NameClaim, name.kind, *name.key)
        if claim is None and name.kind == Membership.schema.name:
            self._require_every_name(reader)
        return claim.owner_id if claim else None

    def _require_last_word(self, reader: Reader) -> None:
        require_restored(reader)
        self._lease.require(reader)

    def _change(self, tx: Transaction, change: Change) -> bytes | None:
        context = self._context(tx, change.token)
        kind, key = self._kind_to_change(tx, change), change.address.key
        if kind in (NetworkNames, NamesPart):
            raise Forbidden("These names follow their project's plan. Change that.")
        before = tx.get(kind, *key)
        if change.basis is None and before is not None:
            raise Conflict(f"The {_noun(kind)} {key[-1]!r} already exists.", exists=True)
        if change.basis not in (None, version := log.version(tx, self._origin, kind, key)):
            self._right_of_way.note_loss(context, change.address)
            found = [None if before is None else encode_record(before), version]
            raise Conflict(
                f"The {_noun(kind)} was changed meanwhile. Try again.", stale=True, found=found
            )
        self._right_of_way.take_turn(context, change.address)
        after = None if change.body is None else _decode(kind, key, change.body, before)
        if before is None and after is None:
            raise NotFound(f"There is no such {_noun(kind)}.")
        self._rate.admit(context, before, after)
        after = rules.vet(context, before, after)

        old_name, new_name = (r.unique_name if r else None for r in (before, after))
        if new_name != old_name:
            if old_name is not None and tenure.holds(self._homes, tx, old_name):
                tx.delete(NameClaim(kind=kind.schema.name, name=old_name, owner_id="", basis=0))
            if new_name is not None and self._must_claim(tx, new_name, change):
                self._require_every_name(tx, kind.schema.name)
                holder = Holder(key[0], context.sequence)
                _take(tx, Claim(None, kind.schema.name, new_name, holder, change.lapsed))
        key = log.key_of(after) if after else key  # A revocation may have joined a share.
        body = log.append(tx, self._origin, kind, key, after)
        # What was sent can be the larger, as a set's user data is stored apart.
        larger = body and max(body, change.body or b"", key=len)
        pacing.charge_at_home(self._homes, context.caller, kind, larger)
        cascades = self._copy.cascades
        for record in rules.casualties(context, before, after)[: rules.MAX_CASUALTIES]:
            cascades.erase(tx, record)
        cascades.note(tx, kind, key, before, after, context.sequence)
        return body

    def _claim(self, tx: Transaction, claim: Claim) -> None:
        self._context(tx, claim.token).require("admin")
        tenure.require_home(self._homes, tx, claim.name)
        self._require_every_name(tx, claim.kind)
        _take(tx, claim)

    def _require_every_name(self, reader: Reader, kind: str = "") -> None:
        """The operator allots groups' numbers, and may need a change of the map for the repair."""
        unheard = unheard_name_holders(reader, self._topology)
        if unheard and kind != Membership.schema.name:
            raise Unavailable(
                f"The region that settles this name was restored without {unheard[0].name}, where "
                "it may be in use. Nothing was done. Start or restore that region."
            )

    def _challenge(self, tx: Transaction, claim: Claim) -> None:
        """Refuse if the claim's owner has the name; otherwise see to it that it never will."""
        self._context(tx, claim.token).require("admin")
        key = (claim.holder.owner_id,)
        kind = self._kind_homed_here(tx, Address(claim.kind, key))
        owner = tx.get(kind, *key)
        if owner is not None and owner.unique_name == claim.name:
            raise name_taken(kind, claim.name, key[0], endings.is_deleted(tx, kind, key))
        if log.version(tx, self._origin, kind, key) == claim.holder.basis:
            log.append(tx, self._origin, kind, key, owner)

    def _context(self, tx: Transaction, token: str | None) -> rules.Context:
        require_restored(tx)
        if token is None and tx.peer.role not in ("operator", "region"):
            raise Forbidden("A site may change the directory only with a user's token.")
        caller = None if token is None else self._check_token(token)
        sequence = log.next_sequence(tx, self._origin)
        return rules.Context(tx, self._topology, caller, sequence)

    def _must_claim(self, reader: Reader, name: str, change: Change) -> bool:
        """False if the editor has claimed it at another region, whose word still counts."""
        home = home_of(self._topology, name)
        if home.number == self._origin:
            tenure.require_home(self._homes, reader, name)
            return True
        problem = "The home of that name is moving. Nothing was done. Try again."
        if reader.row(Fence, home.name):
            raise Unavailable(problem)
        if change.name_home not in (None, home.name):
            raise Unavailable(problem, name_home=home.name)
        return False

    def _kind_to_change(self, reader: Reader, change: Change) -> type[DirectoryRecord]:
        address = change.address
        if address.kind == Ending.schema.name and change.body:
            ending = _decode(Ending, address.key, change.body, None)
            if isinstance(ending, Ending) and ending.origin:
                require_can_leave(self._homes, reader, ending)
                return Ending
        return self._kind_homed_here(reader, address)

    def _kind_homed_here(self, reader: Reader, address: Address) -> type[DirectoryRecord]:
        kind = log.KINDS.get(address.kind)
        if kind is None or len(address.key) != len(kind.schema.primary.fields):
            raise Invalid(f"This region knows no such record as {address.kind[:50]!r}.")
        if kind is Handover:
            raise Forbidden("Only a move changes a slot's home.")
        tenure.require_home(self._homes, reader, address.key[0])
        return kind


def _take(tx: Transaction, claim: Claim) -> None:
    held = tx.get(NameClaim, claim.kind, claim.name)
    owner_id, basis = claim.holder.owner_id, claim.holder.basis
    if held is not None and held.owner_id == owner_id:
        basis = max(basis, held.basis)
    elif held is not None and Holder(held.owner_id, held.basis) != claim.lapsed:
        raise Conflict(
            f"The name {claim.name!r} is being taken by another {claim.kind}.",
            holder=[held.owner_id, held.basis],
        )
    tx.put(NameClaim(kind=claim.kind, name=claim.name, owner_id=owner_id, basis=basis))


def _decode(
    kind: type[DirectoryRecord], key: log.Key, body: bytes, before: DirectoryRecord | None
) -> DirectoryRecord:
    """Fields that an older editor does not know keep their values."""
    try:
        if before is not None:
            body = carried_over(body, encode_record(before))
        record = decode_record(kind, body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Invalid(f"The {_noun(kind)} is not valid: {error}") from None
    if log.key_of(record) != key:
        raise Invalid(f"The key of a {_noun(kind)} cannot change.")
    return record


def _noun(kind: type[DirectoryRecord]) -> str:
    return kind.schema.name.replace("_", " ")
