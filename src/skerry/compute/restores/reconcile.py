"""Comparing a host's claims with the guests that its agent really found.

They differ only by instructions in flight, unless the site went back past all its archives, a
fence wrote off a task that had been carried out, a guest stopped by itself, or someone changed the
hypervisor by hand. Then the guests are the newer truth: nothing is destroyed or booted to make them
match, and whatever they occupy is claimed so that it is not sold again.

A guest belongs to the server of its id, on whatever host. Of several copies, the one with the
highest generation is the server. The others are stopped, and kept until an operator removes them.

A guest with a step under way may yet appear or grow, so nothing is freed for it. Its agent lists it
again when that step has ended, unless a report will tell.

A guest that was absent and returns is the server again, unless that has since been deleted,
evacuated or started from another disk.

A restored site numbers its orders above every guest, so an order says nothing of a guest on a host
that it has yet to hear. That guest is ranked by what the server's own has obeyed, and is erased
only if its server was deleted or evacuated from there.
"""

from skerry.compute import attachments, claims
from skerry.compute.attachments import addresses
from skerry.compute.attachments.pins.books import lost_by
from skerry.compute.attachments.ports.recovery import make_way
from skerry.compute.restores.strays import unknown_copies
from skerry.compute.server_groups import groups
from skerry.compute.servers import history, left_copies
from skerry.compute.servers.lifecycle import DELETING, NO_GUEST, STATUS_AT_REST
from skerry.compute.site import hosts, silence
from skerry.compute.site.settings import any_unheard
from skerry.compute.steps import boot, confirm, delete, engine, found, live, power, rebuild
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import Answer, in_error, is_awaited
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Claim, Guest, Stranded
from skerry.models.operations import ARRIVE, RESIZE
from skerry.models.servers import Server

CHANGED = (
    "Its guest was resized or rebuilt after the backup that this site was restored from, just "
    "as its host was fenced, or by a step that then failed. It is as it was found. A hard reboot "
    "returns it to the flavor shown, if its host has room, and keeps its disk."
)
# That release may have said so only because a disk had been measured.
CHANGED_IN_0_5_0 = (
    "Its guest was resized or rebuilt after the backup that this site was restored from, or just "
    "as its host was fenced. It still runs. A hard reboot returns it to the flavor shown, and "
    "keeps its disk."
)
ON_A_COPY = (
    "Its host no longer has its guest. It now has another copy of its disk, which had been set "
    "aside and may be older. A hard reboot starts it from that."
)
NO_ROOM = (
    "It was deleted or moved after the backup that this site was restored from, and other guests "
    "have its room. Delete it."
)
_MAY_BUILD = [stage.task for stage in engine.STAGES.values() if stage.operation.may_build]

# A server's id, and the guest that was found for it.
Pair = tuple[str, Guest | None]


def to_compare(reader: Reader, host: str, guests: list[Guest]) -> list[Pair]:
    """The host's guests, and then its claims that have none, when the true use is known."""
    found = {guest.server_id: guest for guest in guests}
    claimed = [claim.server_id for claim in reader.query(Claim).where(host=host)]
    return [*found.items(), *((server_id, None) for server_id in claimed if server_id not in found)]


def put_off(reader: Reader, host: str, guests: list[Guest]) -> list[str]:
    """Servers whose guest is not what its records say, and which a step keeps from showing that."""
    found = {guest.server_id: guest for guest in guests}
    return [
        claim.server_id
        for claim in reader.query(Claim).where(host=host)
        if (server := reader.get(Server, claim.server_id))
        and _hides_a_difference(server, claim, found.get(claim.server_id))
    ]


def _hides_a_difference(server: Server, claim: Claim, guest: Guest | None) -> bool:
    if guest and server.task and not server.flavor.shape.covers(guest.shape):
        return True  # If the step fails, its report gives no size.
    if claim.guest is None or server.move is None or is_awaited(server, claim):
        return False
    told = claim.guest
    return guest is None or (told.generation, told.power) != (guest.generation, guest.power)


class Reconciler:
    def __init__(self, books: Books) -> None:
        self._books, self._strays = books, books.strays

    def reconcile(
        self,
        tx: Transaction,
        host: str,
        pairs: list[Pair],
        up_to: int,
        unfinished: tuple[str, ...],
    ) -> tuple[list[Guest], list[Pair]]:
        """Compare one batch of the pairs. The host counts as up after the last.

        Returns the instructions up to that revision that await a report, and the pairs left.
        """
        hosts.existing(tx, host)
        due, rest = [], iter(pairs)
        for server_id, guest in tx.while_room(rest):
            if self._check(tx, host, server_id, guest, server_id in unfinished):
                claim = left_copies.as_told(tx, claims.claim_on(tx, host, server_id))
                if claim.guest and claim.instructed_at <= up_to:
                    due.append(claim.guest)
        left, record = list(rest), claims.host_named(tx, host)
        is_up = record.trouble is None
        heard = replace(record, up=is_up, is_awaited=False, doubted_at=0)
        # A step that a restore has forgotten may yet take room, quota or an address.
        if all((held := tx.get(Claim, host, each)) and held.is_removal for each in unfinished):
            heard = replace(heard, reconciled_restore=tx.restored_at)
        if not left and heard != record:
            silence.put_host(tx, heard)
        return due, left

    def _check(
        self, tx: Transaction, host: str, server_id: str, guest: Guest | None, is_unfinished: bool
    ) -> bool:
        """Whether the host has an instruction for that server that is still to be carried out."""
        claim, server = tx.get(Claim, host, server_id), tx.get(Server, server_id)
        erases = _erases(tx, server, claim, guest)
        if guest and server and not erases and _is_the_server(tx, server, host, claim, guest):
            self._follow(tx, server, host, guest)
        elif claim and not (claim.tombstone or claim.unknown):
            assert server is not None, f"the claim of {server_id} outlived it"
            if is_unfinished and not (server.move or claims.is_unheard(tx, host)):
                return is_awaited(server, claim)
            is_gone = guest is None and not is_unfinished and claim.is_blind
            if is_gone and server.task == DELETING:
                engine.take(tx, self._books, server, "removed", Answer(claim, "absent"))
                return False
            return self._check_own(tx, server, claim, guest)
        elif claim and is_unfinished and guest is None:
            return erases and not claims.is_unheard(tx, host)
        elif claim and claim.tombstone:
            return self._check_tombstone(tx, server, claim, guest)
        elif erases:
            return True
        elif guest is None:
            if claim:
                self._strays.release(tx, claim)
        elif not _is_held_already(claim, guest, server):
            self._adopt(tx, host, guest, claim, server)
        elif claim and claim.guest and claim.guest.address is None:
            addresses.set_aside(tx, host, guest)  # 0.5.0 noted no address for it.
        if guest and server and server.power == "absent":
            self.fall_back(tx, server_id)
        return False

    def fall_back(self, tx: Transaction, server_id: str) -> None:
        """Put a server that has lost its guest on the newest copy that was set aside.

        That disk may be older than the lost one, so it stays off until its tenant asks.
        """
        books, server = self._books, tx.get(Server, server_id)
        if server is None or _fault_of(server) != NO_GUEST or server.power != "absent":
            return
        if server.task or server.move or server.left_on or any_unheard(tx):
            return
        copies = _unknown_copies(tx, server_id)
        if not copies:
            return
        claim, copy = max(copies, key=lambda each: _rank(each[1]))
        is_fenced = claims.host_named(tx, claim.host).fenced
        if is_fenced or copy.is_on or groups.is_bound_elsewhere(tx, server, claim.host):
            return
        copy = replace(addresses.bring_back(tx, claim.host, copy), task="")
        server = found.note(tx, books, found.follow(tx, books, server, claim.host, copy), copy)
        engine.save(tx, books, in_error(tx, server, ON_A_COPY))

    def _check_tombstone(
        self, tx: Transaction, server: Server | None, claim: Claim, guest: Guest | None
    ) -> bool:
        if guest is None:
            claims.clear_tombstone(tx, claim)
        elif server and claim.is_left_copy and claim.host in server.left_on:
            left_copies.keep(tx, claim, guest)
        elif server and not server.left_on and _is_still_leaving(tx, server):
            # 0.5.0 gave the disk up as soon as its evacuation began.
            left_copies.keep(tx, claim, guest)
            tx.put(replace(server, left_on=(claim.host,)))
        elif claim.is_left_copy:
            claims.instruct(tx, claim, claims.removal_of(tx, guest))
        elif _erases(tx, server, claim, guest):
            return True
        else:
            self._adopt(tx, claim.host, guest, claim, server)
        return False

    def _check_own(
        self, tx: Transaction, server: Server, claim: Claim, guest: Guest | None
    ) -> bool:
        """The guest, if there is one, has obeyed nothing that the record has forgotten."""
        books, is_first = self._books, claims.is_unheard(tx, claim.host)
        if is_first and server.task != DELETING and not live.outlasts_restores(tx, server):
            if is_awaited(server, claim) and guest and guest.generation < server.generation:
                history.record_failure(tx, server, history.NOT_DONE)
            if guest and not server.move:
                self._follow(tx, server, claim.host, guest, keeps_error=server.task is None)
                return False
            if server.task is not None:
                server = engine.take(tx, books, server, "forgotten", Answer(claim, server.power))
                claim = claims.claim_on(tx, claim.host, server.id)
        elif guest is None and claim.guest and _needs_its_guest(tx, server, claim):
            # Or a host that has lost its disks might make a blank one, and call that success.
            claim = claims.withdraw(tx, claim, claim.guest)
            engine.take(tx, books, server, "failed", Answer(claim, "absent", NO_GUEST))
            return False
        if server.task is not None:
            return self._check_busy(tx, server, claim, guest)
        if server.move is not None:
            self._check_unconfirmed(tx, server, claim, guest)
        elif boot.is_unanswered(server):
            if guest:
                self._follow(tx, server, claim.host, guest)
            else:
                engine.save(tx, books, boot.never_built(tx, server, claim))
        else:
            self._believe(tx, server, claim, guest)
        return False

    def _check_busy(
        self, tx: Transaction, server: Server, claim: Claim, guest: Guest | None
    ) -> bool:
        wanted = claim.guest
        if guest is None or wanted is None:
            return is_awaited(server, claim)
        if server.move or server.task == DELETING:
            claims.cover(tx, claim, guest.shape)
            # A fence may have answered for the stop that keeps a move's guest from running twice.
            return is_awaited(server, claim) or (wanted.power == "stopped" and guest.is_on)
        if guest.generation < wanted.generation:
            seen = server if wanted.operation.builds else rebuild.end(tx, server, guest.generation)
            seen = found.note(tx, self._books, seen, guest)
            if seen.flavor.shape != wanted.shape:
                claim = claims.claim_on(tx, claim.host, server.id)
                claims.instruct(tx, claim, replace(wanted, shape=seen.flavor.shape))
            if seen != server:
                engine.save(tx, self._books, seen)
        return is_awaited(server, claim)

    def _check_unconfirmed(
        self, tx: Transaction, server: Server, claim: Claim, guest: Guest | None
    ) -> None:
        """Or a confirmation, which also comes by itself, could destroy the live guest."""
        books = self._books
        if guest:
            guest = _unless_outrun(tx, claim, guest)
            claim = claims.claim_on(tx, claim.host, server.id)
        if guest and claims.host_named(tx, claim.host).real_guests:
            server = self._measure_move(tx, server, claim, guest)
        move = server.move
        assert move is not None
        if guest and claim.host == server.host and guest.power != server.power:
            if not claims.is_unheard(tx, claim.host):
                server = confirm.found_with(server, guest.power)
            server = engine.save(tx, books, replace(server, power=guest.power))
        if move.source == move.target:
            if guest is None:
                self._miss_guest(tx, engine.save(tx, books, found.lose_guest(tx, books, server)))
            elif guest.shape != move.new_flavor.shape:
                self._follow(tx, server, claim.host, guest)
            else:
                claims.cover(tx, claim, guest.shape)
            return
        if guest is None:
            server = engine.save(tx, books, confirm.lose_copy(tx, books, server, claim))
            (kept,) = claims.claims_of(tx, server)
            if claims.is_unheard(tx, claim.host) and not claims.is_unheard(tx, kept.host):
                self._believe(tx, server, kept, kept.guest)
            return
        if claim.guest is None or replace(claim.guest, options=None) != guest:
            claim = claims.withdraw(tx, claim, guest)
        claims.cover(tx, claim, guest.shape)
        self._compare_ends(tx, server, claim.host)

    def _compare_ends(self, tx: Transaction, server: Server, host: str) -> None:
        """Of a move between hosts, one of which has just listed its guest."""
        unheard = [name for name in claims.hosts_of(server) if claims.is_unheard(tx, name)]
        source, target = claims.claims_of(tx, server)
        if unheard not in ([], [host]) or source.guest is None or target.guest is None:
            return
        # At any other time a claim may hold an instruction that failed, and not its guest.
        is_found = unheard or source.guest.operation is RESIZE
        has_never_run = unheard and target.guest.operation.has_never_run
        if has_never_run or (is_found and source.guest.generation > target.guest.generation):
            self._follow(tx, server, source.host, source.guest)
        elif source.guest.is_on:
            left_copies.stop(tx, source)  # A fence wrote off the revert that started it.

    def _measure_move(self, tx: Transaction, server: Server, claim: Claim, guest: Guest) -> Server:
        """A move of 0.5.0 may have a flavor with no disk, where the guest has its image's size."""
        move = server.move
        assert move is not None
        here = move.new_flavor if claim.host == move.target else move.old_flavor
        if here.shape.disk_gb or not guest.shape.disk_gb:
            return server
        old, new = (
            flavor if flavor.shape.disk_gb else replace(flavor, disk_gb=guest.shape.disk_gb)
            for flavor in (move.old_flavor, move.new_flavor)
        )
        measured = replace(move, old_flavor=old, new_flavor=new)
        return engine.save(tx, self._books, replace(server, flavor=new, move=measured))

    def _follow(
        self, tx: Transaction, server: Server, host: str, guest: Guest, keeps_error: bool = False
    ) -> None:
        """Make that guest the server. Whatever the record awaited has been overtaken."""
        books, before = self._books, server
        attached = addresses.as_found(server, guest)
        if attached != server and self._recover(tx, guest):
            server = attached
        server = replace(server, left_on=tuple(name for name in server.left_on if name != host))
        server = found.follow(tx, books, server, host, guest)
        if before.task == DELETING:
            engine.save(tx, books, delete.start(tx, found.note(tx, books, server, guest)))
            return
        if keeps_error and before.status == "ERROR":
            server = replace(server, status="ERROR", fault=before.fault)
        if server != before:
            server = engine.save(tx, books, server)
        self._believe(tx, server, claims.claim_on(tx, host, server.id), guest)

    def _believe(self, tx: Transaction, server: Server, claim: Claim, guest: Guest | None) -> None:
        """Make a server at rest show what its guest is."""
        if guest is None:
            return self._miss_guest(tx, server)
        guest = _unless_outrun(tx, claim, guest)
        seen = rebuild.end(tx, replace(server, power=guest.power), guest.generation)
        shape = guest.shape
        if not seen.flavor.shape.disk_gb and claims.host_named(tx, claim.host).real_guests:
            shape = replace(shape, disk_gb=0)  # Its disk rightly has its image's size.
        is_as_recorded = (shape, guest.image_id) == (seen.flavor.shape, seen.image_id)
        seen = found.note(tx, self._books, seen, guest)
        if guest.image_id != seen.image_id:
            seen = replace(seen, image_id=guest.image_id, image_minimum=None)
        is_back = server.power == "absent" and _fault_of(server) == NO_GUEST
        is_in_doubt = is_back or _fault_of(server) == CHANGED_IN_0_5_0
        if is_in_doubt:
            seen = replace(seen, fault=None)
        if server.status != "ERROR" or is_in_doubt:
            at_rest = replace(seen, status=STATUS_AT_REST[guest.power])
            seen = at_rest if is_as_recorded else in_error(tx, seen, CHANGED)
        if guest.is_on and addresses.as_found(seen, guest) != seen:
            seen = power.start(tx, seen, "stop")
        if seen != server:
            engine.save(tx, self._books, seen)

    def _miss_guest(self, tx: Transaction, server: Server) -> None:
        (claim,) = claims.claims_of(tx, server)
        host, seen = claims.host_named(tx, claim.host), replace(server, power="absent")
        is_crowded = claims.is_unheard(tx, host.name) and not host.capacity.covers(host.used)
        if is_crowded or (tx.restored_at and lost_by(tx, claim)):
            # Or its next instruction would put a guest where another now is.
            claims.release(tx, claim)
            seen = in_error(tx, replace(attachments.release(tx, seen), host=None), NO_ROOM)
        elif server.status != "ERROR" or server.fault is None or server.power != "absent":
            seen = in_error(tx, seen, NO_GUEST)
        if seen != server:
            engine.save(tx, self._books, seen)
        self.fall_back(tx, server.id)

    def _adopt(
        self, tx: Transaction, host: str, guest: Guest, claim: Claim | None, server: Server | None
    ) -> None:
        if claim:
            self._strays.forget(tx, claim)
        if claim and claim.guest and server is None:
            addresses.release_stray(tx, claim.guest)
        # A server that was both made and moved since the backup has two unknown guests.
        twins = [] if server else _unknown_copies(tx, guest.server_id)
        is_newest = server is None and all(_rank(g) <= _rank(guest) for _, g in twins)
        if is_newest:
            self._set_aside(tx, twins)
        if is_newest and self._recover(tx, guest):
            self._strays.hold(tx, host, guest)
        else:
            self._strays.set_aside(tx, host, guest)

    def _set_aside(self, tx: Transaction, copies: list[tuple[Claim, Guest]]) -> None:
        for claim, _ in copies:
            self._strays.supersede(tx, claim)

    def _recover(self, tx: Transaction, guest: Guest) -> bool:
        def evict(server_id: str, loser: Server | None) -> None:
            if loser is None:
                return self._set_aside(tx, _unknown_copies(tx, server_id))
            self._deprive(tx, loser)

        return all([make_way(tx, guest), addresses.recover(tx, guest, evict)])

    def _deprive(self, tx: Transaction, server: Server) -> None:
        """A guest on a host that has yet to be heard is stopped when it is found."""
        books = self._books
        if server.host and not server.task and not claims.is_unheard(tx, server.host):
            guest = claims.claim_on(tx, server.host, server.id).guest
            if guest and server.power in ("running", "paused"):
                if server.move:
                    server = found.follow(tx, books, server, server.host, guest)
                server = power.start(tx, server, "stop")
        engine.save(tx, books, server)


def _erases(
    reader: Reader, server: Server | None, claim: Claim | None, guest: Guest | None
) -> bool:
    """Whether the claim gives that guest up. A guest that has obeyed more since is not meant."""
    if claim is None or claim.guest is None or not claim.is_removal:
        return False
    if guest is not None:
        is_wanted = server and server.task != DELETING and claim.evacuated_at < reader.restored_at
        if guest.generation > claim.guest.generation or (claim.is_blind and is_wanted):
            return False
    return claim.tombstone or claim.unknown


def _is_the_server(
    reader: Reader, server: Server, host: str, claim: Claim | None, guest: Guest
) -> bool:
    """Whether that guest, which is not given up, is newer than what the record has for it."""
    if claim and claim.guest and _is_superseded(reader, claim, claim.guest, guest):
        return False
    if guest.operation.has_never_run and server.power != "absent":
        return False
    if guest.generation > server.generation:
        return True
    is_its_last_move = guest.operation is ARRIVE and guest.generation == server.generation
    if is_its_last_move and claim is None and server.status == "ERROR":
        return True  # The server fell back to the disk that it had left, and has not started it.
    if claim is None and _fault_of(server) == ON_A_COPY and not server.task:
        own = [each.guest for each in claims.claims_of(reader, server) if each.guest]
        return all(each.generation < guest.generation for each in own)  # The lost one is back.
    is_unaccounted = claim is None or claim.unknown or (claim.tombstone and claim.is_removal)
    if not (is_unaccounted and claims.is_unheard(reader, host)):
        return False
    if server.task in (DELETING, *_MAY_BUILD):
        return False
    if server.power == "absent":
        return True
    # An instruction that the guest may have obeyed since the restore is above any that is found.
    own = [each.guest for each in claims.claims_of(reader, server) if each.guest]
    if server.move:
        return all(each.generation < guest.generation for each in own)
    return all(_rank(each) < _rank(guest) for each in own)


def _unless_outrun(tx: Transaction, claim: Claim, guest: Guest) -> Guest:
    """A live migration's copy that was never told to run loses its power, and keeps its rank."""
    if guest.is_on and guest.operation.has_never_run:
        claims.instruct(tx, claim, guest := left_copies.stopped(guest))
    return guest


def _rank(guest: Guest) -> tuple[bool, int]:
    """A live migration's copy has a later number than its source, which may have run on."""
    return not guest.operation.has_never_run, guest.generation


def _fault_of(server: Server) -> str | None:
    return server.fault.message if server.fault else None


def _is_superseded(reader: Reader, claim: Claim, held: Guest, found: Guest) -> bool:
    """Whatever its number. After a restore, 0.5.0 gave the same numbers out again."""
    if claim.unknown and not claim.is_removal:
        return held.generation == found.generation
    is_reused = claim.instructed_at >= reader.restored_at >= held.generation
    return is_reused and claim.tombstone and claim.is_removal


def _is_still_leaving(reader: Reader, server: Server) -> bool:
    return server.task == boot.RECREATING.task or reader.get(Stranded, server.id) is not None


def _is_held_already(claim: Claim | None, guest: Guest, server: Server | None) -> bool:
    held = claim.guest if claim else None
    if held is None or (held.generation, held.shape) != (guest.generation, guest.shape):
        return False
    return not guest.is_on or (server is None and held.address == guest.address and held.is_on)


def _unknown_copies(reader: Reader, server_id: str) -> list[tuple[Claim, Guest]]:
    return [copy for copy in unknown_copies(reader, server_id) if not copy[0].is_removal]


def _needs_its_guest(reader: Reader, server: Server, claim: Claim) -> bool:
    if claim.guest is None or claim.is_removal or not is_awaited(server, claim):
        return False
    if server.move:
        return not engine.staged(server, claim)[1].operation.brings_guest
    return not claim.guest.operation.builds and server.power != "absent"
