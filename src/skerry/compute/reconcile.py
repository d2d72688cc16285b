"""Comparing a host's claims with the guests that its agent really found.

They differ only by instructions in flight, unless the site was restored from a backup, a fence
wrote off a task that had been carried out, a guest stopped by itself, or someone changed the
hypervisor by hand. Then the guests are the newer truth: nothing is destroyed or booted to make them
match, and whatever they occupy is claimed so that it is not sold again.
"""

from skerry.compute import addresses, claims, hosts
from skerry.compute.lifecycle import ARRIVING, DELETING, STATUS_AT_REST, STEPS
from skerry.compute.progress import Progress, in_error, is_awaited
from skerry.compute.restored_tasks import hold_back
from skerry.compute.settings import settings_of
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Address, Claim, Guest
from skerry.models.servers import Move, Server

NO_GUEST = "Its host no longer has its guest. Rebuild or delete it."

# A server's id, and the guest that was found for it.
Pair = tuple[str, Guest | None]


def _is_newer(guest: Guest | None, claim: Claim) -> bool:
    return guest is not None and guest.generation > (claim.guest.generation if claim.guest else 0)


def to_compare(reader: Reader, host: str, guests: list[Guest]) -> list[Pair]:
    """The host's guests, and then its claims that have none, when the true use is known."""
    found = {guest.server_id: guest for guest in guests}
    claimed = [claim.server_id for claim in reader.query(Claim).where(host=host)]
    return [*found.items(), *((server_id, None) for server_id in claimed if server_id not in found)]


def put_off(reader: Reader, host: str, guests: list[Guest]) -> list[str]:
    """Servers whose guest is not what its claim says, and which a move keeps from showing that."""
    found = {guest.server_id: (guest.generation, guest.power) for guest in guests}
    return [
        claim.server_id
        for claim in reader.query(Claim).where(host=host)
        if claim.guest
        and (claim.guest.generation, claim.guest.power) != found.get(claim.server_id)
        and (server := reader.get(Server, claim.server_id))
        and server.move
        and not is_awaited(server, claim)
    ]


class Reconciler:
    def __init__(self, progress: Progress) -> None:
        self._progress = progress

    def reconcile(
        self, tx: Transaction, host: str, pairs: list[Pair], up_to: int
    ) -> tuple[list[Guest], list[Pair]]:
        """Compare one batch of the pairs. The host counts as up after the last.

        Returns the instructions up to that revision that await a report, and the pairs left.
        """
        hosts.existing(tx, host)
        due, rest = [], iter(pairs)
        for server_id, guest in tx.while_room(rest):
            if claim := tx.get(Claim, host, server_id):
                if self._check(tx, claim, guest) and claim.guest and claim.instructed_at <= up_to:
                    due.append(claim.guest)
                kept = tx.get(Claim, host, server_id)
                if guest and kept and not (kept.unknown or kept.tombstone):
                    self._progress.charge_found(tx, guest)
            elif guest is not None:
                self._adopt(tx, host, guest)
        left, record = list(rest), claims.host_named(tx, host)
        is_up = record.trouble is None
        if not left and (record.up != is_up or record.reconciled_restore < tx.restored_at):
            tx.put(replace(record, up=is_up, reconciled_restore=tx.restored_at))
        return due, left

    def _check(self, tx: Transaction, claim: Claim, guest: Guest | None) -> bool:
        """Whether the claim's instruction is still to be carried out."""
        if claim.tombstone:
            is_newer = _is_newer(guest, claim)
            if guest and is_newer:
                claims.clear_tombstone(tx, claim)
                self._adopt(tx, claim.host, guest)
            return not is_newer
        if claim.unknown:
            if guest is None:
                self._progress.release_unknown(tx, claim)
            return guest is not None and claim.is_removal
        server = tx.get(Server, claim.server_id)
        assert server is not None, f"the claim of {claim.server_id} outlived it"
        is_first = claims.is_unheard(tx, claim.host)
        if is_first and server.task != DELETING:
            server = hold_back(tx, self._progress, server, claim, guest)
            if (remaining := tx.get(Claim, claim.host, server.id)) is None:
                return False
            claim = remaining
        is_newer = _is_newer(guest, claim)
        if (move := server.move) and server.task is None:
            # Or a confirmation, which also comes by itself, could destroy the only guest.
            if guest is None and move.source != move.target:
                (kept,) = (c for c in claims.claims_of(tx, server) if c.host != claim.host)
                flavor = move.new_flavor if kept.host == move.target else move.old_flavor
                self._progress.save(tx, self._progress.keep_only(tx, server, kept, flavor))
                return False
            if move.source == move.target and (guest is None or is_newer):
                server = self._end_at_source(tx, server, move, claim, guest)
        elif move and server.task in (STEPS["resize"].task, ARRIVING, STEPS["revert"].task):
            # Or the move would stop a guest that has gone on living here, and boot another.
            if claim.host == move.source and is_newer:
                server = self._end_at_source(tx, server, move, claim, guest)
            elif claim.host != move.source and server.task == ARRIVING and guest is None:
                source = claims.claim_on(tx, move.source, server.id)
                if claims.is_unheard(tx, source.host):
                    self._leave_again(tx, server, claim, source)
                    return False
        host = claims.host_named(tx, claim.host)
        if is_first and guest is None and not (server.move or claim.is_removal):
            # It may have been deleted since the backup, and its room or its quota sold again.
            if not host.capacity.covers(host.used):
                self._give_up_room(tx, server, claim)
                return False
            if server.task:
                server = in_error(tx, replace(server, power="absent"), NO_GUEST)
                server = self._progress.save(tx, server)
        is_due = is_awaited(server, claim)
        if guest and is_newer:
            self._catch_up(tx, server, claim, guest)
            return False
        if server.task is None and server.move is None:
            self._believe(tx, server, claim, guest)
        elif guest is not None:
            claims.cover(tx, claim, guest)
        return is_due

    def _end_at_source(
        self, tx: Transaction, server: Server, move: Move, claim: Claim, guest: Guest | None
    ) -> Server:
        has_old_shape = guest is not None and guest.shape == move.old_flavor.shape
        flavor = move.old_flavor if has_old_shape or move.source != move.target else move.new_flavor
        return self._progress.save(tx, self._progress.keep_only(tx, server, claim, flavor))

    def _leave_again(self, tx: Transaction, server: Server, target: Claim, source: Claim) -> None:
        """Take a move one step back, so that it boots nothing until its source has been heard."""
        assert source.guest is not None
        tx.put(replace(target, guest=None))
        claims.instruct(tx, source, source.guest)
        leaving = replace(server, task=STEPS["resize"].task, generation=source.guest.generation)
        self._progress.save(tx, leaving)

    def _give_up_room(self, tx: Transaction, server: Server, claim: Claim) -> None:
        """Or its next instruction would put a guest where another now is."""
        claims.release(tx, claim)
        addresses.release(tx, server.address, server.id)
        message = (
            "It was deleted or moved after the backup that this site was restored from, and other "
            "guests have its room. Delete it."
        )
        homeless = replace(server, host=None, address=None, power="absent")
        self._progress.save(tx, in_error(tx, homeless, message))

    def _catch_up(self, tx: Transaction, server: Server, claim: Claim, guest: Guest) -> None:
        """The guest has obeyed instructions that this store has forgotten."""
        # Whatever the record awaits of this guest ended before those later instructions.
        has_ended = is_awaited(server, claim) and server.task != DELETING
        if has_ended:
            server = self._progress.succeeded(tx, server, claim)
        server = self._progress.save(tx, _outranking(tx, server, guest.generation))
        remaining = tx.get(Claim, claim.host, claim.server_id)
        if remaining is None:
            self._adopt(tx, claim.host, guest)
        elif server.task is None and server.move is None and not remaining.tombstone:
            self._believe(tx, server, tx.put(replace(remaining, guest=guest)), guest)

    def _believe(self, tx: Transaction, server: Server, claim: Claim, guest: Guest | None) -> None:
        """Make a server at rest show what its guest is."""
        seen = replace(server, power=guest.power if guest else "absent")
        if guest is not None:
            claims.cover(tx, claim, guest)
        if server.status == "ERROR":
            pass
        elif guest is None:
            seen = in_error(tx, seen, NO_GUEST)
        elif (guest.shape, guest.image_id) != (server.flavor.shape, server.image_id):
            seen = in_error(
                tx,
                seen,
                "Its guest was resized or rebuilt after the backup that this site was restored "
                "from, or just as its host was fenced. It still runs. A hard reboot returns it to "
                "the flavor shown, and keeps its disk.",
            )
        else:
            seen = replace(seen, status=STATUS_AT_REST[guest.power])
        if seen != server:
            self._progress.save(tx, seen)

    def _adopt(self, tx: Transaction, host: str, guest: Guest) -> None:
        self._progress.hold_unknown(tx, host, guest)
        if guest.address is not None:
            _take_address(tx, claims.host_named(tx, host).site, guest)


def _outranking(tx: Transaction, server: Server, generation: int) -> Server:
    """Number the server's instructions, any in flight included, above a forgotten one."""
    awaited = [claim for claim in claims.claims_of(tx, server) if is_awaited(server, claim)]
    server = replace(server, generation=max(server.generation, generation) + 1)
    for claim in awaited:
        assert claim.guest is not None
        claims.instruct(tx, claim, replace(claim.guest, generation=server.generation))
    return server


def _take_address(tx: Transaction, site: str, guest: Guest) -> None:
    """A backup may show the address on a server that has since been deleted.

    At any other time that server really has it, and the cross-check reports the clash.
    """
    assert guest.address is not None
    held = tx.get(Address, guest.address)
    former = tx.get(Server, held.server_id) if held else None
    if former is not None and former.id != guest.server_id:
        if settings_of(tx, site).reconciled_restore >= tx.restored_at:
            return
        tx.put(replace(former, address=None, updated_at=tx.now_ms))
    tx.put(Address(address=guest.address, server_id=guest.server_id))
