"""Starting a server's steps, and carrying them on as agents report.

Room and quota are taken before an instruction is given, and freed only on a report that the guest
is gone or smaller, or because its host is fenced. So the books never show less than what runs.

Each method takes a server and returns its next state, and `save` writes that once.
"""

from skerry.compute import addresses, claims, drivers, history
from skerry.compute.lifecycle import (
    ARRIVING,
    AWAITING_IMAGE,
    DELETING,
    STATUS_AT_REST,
    STEPS,
    Step,
    kept_power,
)
from skerry.compute.placement import Need, Scheduler, suits
from skerry.compute.protocol import Report
from skerry.listing import deletions
from skerry.mapper import Transaction, replace
from skerry.models.directory import Image
from skerry.models.hosts import Claim, Guest, GuestOptions, Host, Stranded
from skerry.models.servers import (
    Fault,
    GuestSetup,
    Move,
    Power,
    Server,
    ServerFlavor,
    UnconfirmedResize,
)
from skerry.quota import SiteQuota
from skerry.runtime.errors import Conflict, NoCapacity

MAX_HOSTS_TRIED = 3

_BOOTING = (STEPS["create"].task, STEPS["evacuate"].task)
_LEAVING = STEPS["resize"].task


def guest_of(server: Server, power: Power, flavor: ServerFlavor | None = None) -> Guest:
    """The instruction for the server's current task and generation."""
    flavor, options = flavor or server.flavor, None
    is_plain = not (flavor.extra_specs or flavor.rxtx_factor or server.config_drive)
    if not is_plain or server.disk_config != "MANUAL":
        specs = tuple(sorted(flavor.extra_specs.items()))
        factor = flavor.rxtx_factor or 1.0
        options = GuestOptions(server.config_drive, server.disk_config, factor, specs)
    return Guest(
        server.id,
        server.project_id,
        server.generation,
        power,
        flavor.shape,
        server.image_id,
        server.address,
        server.task or "",
        server.has_setup,
        options,
    )


def hold_for(
    tx: Transaction, host: Host, server: Server, flavor: ServerFlavor, guest: Guest | None
) -> None:
    claim = Claim(
        host=host.name,
        server_id=server.id,
        reserved=flavor.shape,
        guest=guest,
        group_id=server.group_id,
    )
    claims.hold(tx, host, claim)


def is_awaited(server: Server, claim: Claim) -> bool:
    """Whether the server is waiting for a report on this claim."""
    if claim.guest is None or server.task is None:
        return False
    return claim.is_removal or claim.guest.generation == server.generation


class Progress:
    def __init__(self, quota: SiteQuota, scheduler: Scheduler) -> None:
        self._quota = quota
        self._scheduler = scheduler

    def save(self, tx: Transaction, server: Server) -> Server:
        """Write the server, once every instruction to a fenced host has been answered for it."""
        while server.task is not None and (claim := _stuck_on_fence(tx, server)):
            server = self._answer_for_fenced(tx, server, claim)
        if server.status != "DELETED":
            return tx.put(server, updated_at=tx.now_ms)
        server = replace(server, revision=tx.revision, updated_at=tx.now_ms)
        self._quota.release(tx, server.project_id, server.charge)
        addresses.release(tx, server.address, server.id)
        history.forget(tx, server)
        if server.has_setup:
            tx.delete(GuestSetup(server_id=server.id))
        tx.delete(server)
        deletions.record(tx, server)
        return server

    # Starting steps.

    def begin(self, tx: Transaction, server: Server, step: Step) -> Server:
        """A step that needs only the guest where it is."""
        assert server.host is not None
        claim = claims.claim_on(tx, server.host, server.id)
        return _instruct(tx, _entering(server, step), claim, step.power or kept_power(server))

    def delete(self, tx: Transaction, server: Server) -> Server:
        if server.task == DELETING:
            return server
        if server.status == "VERIFY_RESIZE":
            tx.delete(UnconfirmedResize(server_id=server.id))
        server = replace(server, task=DELETING, generation=server.generation + 1)
        is_waiting = False
        for claim in claims.claims_of(tx, server):
            if claim.guest is None:
                claims.release(tx, claim)
            else:
                claims.instruct(tx, claim, guest_of(server, "absent"))
                is_waiting = True
        if is_waiting:
            return server
        tx.delete(Stranded(server_id=server.id))
        return replace(server, status="DELETED", task=None)

    def evacuate(self, tx: Transaction, server: Server, named_host: str | None) -> Server:
        """For a server that is stranded, or whose host is fenced. A refusal writes nothing."""
        move = server.move
        if move is not None and not claims.host_named(tx, move.source).fenced:
            if named_host not in (None, move.source):
                raise Conflict(
                    f"Instance {server.id} still has its disk on {move.source}. Nothing was done. "
                    "Name that host or none."
                )
            return self.revert(tx, server)
        host = self._scheduler.choose(tx, _boot_need(tx, server, named_host))
        for claim in claims.claims_of(tx, server):
            claims.release(tx, claim)
        if move is not None:
            tx.delete(UnconfirmedResize(server_id=server.id))
            server = self._settle(tx, server, move.target, move.new_flavor)
        tx.delete(Stranded(server_id=server.id))
        server = _entering(server, STEPS["evacuate"])
        return _boot_on(tx, replace(server, host_was_named=named_host is not None), host)

    def move(
        self,
        tx: Transaction,
        server: Server,
        flavor: ServerFlavor | None,
        named_host: str | None = None,
        confirms_itself: bool = False,
    ) -> Server:
        """Resize, in place if there is room; or, with no flavor, migrate."""
        assert server.host is not None
        claim = claims.claim_on(tx, server.host, server.id)
        target = claims.host_named(tx, server.host)
        new = flavor or server.flavor
        either = claim.reserved.at_least(new.shape)
        stays = flavor and suits(target, new) and (target.free + claim.reserved).covers(either)
        if target.real_guests and new.disk_gb < server.flavor.disk_gb:
            raise Conflict(f"The disk of instance {server.id} cannot shrink. Nothing was done.")
        if not stays:
            if obstacle := _why_it_cannot_leave(tx, target, server):
                raise Conflict(f"Instance {server.id} cannot leave its host: {obstacle}")
            target = self._scheduler.choose(tx, _move_need(server, target, new, named_host))
        move = Move(server.host, target.name, server.flavor, new, confirms_itself)
        moving = replace(server, move=move, host_was_named=named_host is not None)
        if growth := moving.charge - server.charge:
            self._quota.spend(tx, server.project_id, growth)
        moving = _entering(moving, STEPS["resize"])
        if stays:
            claim = claims.reserve(tx, claim, either)
            return _instruct(tx, moving, claim, kept_power(moving), new)
        return _leave_for(tx, moving, target)

    def confirm(self, tx: Transaction, server: Server) -> Server:
        move = server.move
        assert move is not None
        tx.delete(UnconfirmedResize(server_id=server.id))
        if move.source == move.target:
            return self._end_move(tx, server, move.target, move.new_flavor)
        source = claims.claim_on(tx, move.source, server.id)
        return _instruct(tx, _entering(server, STEPS["confirm"]), source, "absent")

    def revert(self, tx: Transaction, server: Server) -> Server:
        move = server.move
        assert move is not None
        tx.delete(UnconfirmedResize(server_id=server.id))
        server = _entering(server, STEPS["revert"])
        if move.source == move.target:
            # A restore may have forgotten a confirmation, which freed the old flavor's quota.
            is_old = claims.claim_on(tx, move.source, server.id).instructed_at < tx.restored_at
            if is_old and server.charge != move.new_flavor.size:
                self._quota.require_covered(tx, server.project_id)
            return _restart_at_source(tx, server, move)
        return _instruct(tx, server, claims.claim_on(tx, move.target, server.id), "absent")

    def keep_only(
        self, tx: Transaction, server: Server, kept: Claim, flavor: ServerFlavor
    ) -> Server:
        """End a move with no instruction, as its other copy is found to be gone."""
        assert kept.guest is not None
        tx.delete(UnconfirmedResize(server_id=server.id))
        for claim in claims.claims_of(tx, server):
            if claim.host != kept.host:
                claims.release(tx, claim)
        server = self._end_move(tx, replace(server, power=kept.guest.power), kept.host, flavor)
        # Its guest may be larger than the record says.
        at_most = replace(kept.guest, shape=kept.reserved)
        claims.cover(tx, claims.claim_on(tx, kept.host, server.id), at_most)
        return server

    # Carrying them on.

    def take_report(self, tx: Transaction, report: Report) -> None:
        claim = tx.get(Claim, report.host, report.server_id)
        if claim is None or claim.guest is None or claim.guest.generation != report.generation:
            return
        if claim.is_removal and (report.error or report.power != "absent"):
            return
        if claim.tombstone:
            claims.clear_tombstone(tx, claim)
        elif claim.unknown:
            if claim.is_removal:
                self.release_unknown(tx, claim)
        elif (server := tx.get(Server, claim.server_id)) and is_awaited(server, claim):
            if report.other_image_id is not None:
                server = replace(server, image_id=report.other_image_id, image_minimum=None)
                claim = tx.put(replace(claim, guest=replace(claim.guest, image_id=server.image_id)))
            if report.error is None:
                self.save(tx, self.succeeded(tx, server, claim))
            else:
                self.save(tx, self.failed(tx, server, claim, report.power, report.error))

    def succeeded(self, tx: Transaction, server: Server, claim: Claim) -> Server:
        assert claim.guest is not None
        move = server.move
        if claim.is_removal:
            return self._removed(tx, server, claim)
        if server.found_size is not None:
            charge, server = server.charge, replace(server, found_size=None)
            self._quota.release(tx, server.project_id, charge - server.charge)
        if move is None:
            claims.reserve(tx, claim, claim.guest.shape)
            if server.has_setup:
                _erase_password(tx, server)
            launched_at = server.launched_at or tx.now_ms
            return _at_rest(replace(server, power=claim.guest.power, launched_at=launched_at))
        if server.task == STEPS["revert"].task:
            return self._end_move(tx, server, move.source, move.old_flavor)
        if claim.host != move.target:
            target = claims.claim_on(tx, move.target, server.id)
            server = replace(server, task=ARRIVING)
            return _instruct(tx, server, target, kept_power(server), move.new_flavor)
        server = replace(server, host=move.target, flavor=move.new_flavor)
        if move.confirms_itself:
            return self.confirm(tx, server)
        tx.put(UnconfirmedResize(server_id=server.id))
        return replace(server, status="VERIFY_RESIZE", task=None)

    def require_quota(self, tx: Transaction, server: Server, host: str | None) -> None:
        """For an action that may boot a guest which is gone, or make one larger."""
        if host is None:
            return self._quota.require_covered(tx, server.project_id)
        is_unheard = claims.is_unheard(tx, host)
        claim = tx.get(Claim, host, server.id)
        is_whole = claim and claim.guest and claim.guest.shape.covers(server.flavor.shape)
        if is_unheard or server.power == "absent" or (server.status == "ERROR" and not is_whole):
            self._quota.require_covered(tx, server.project_id)

    def charge_found(self, tx: Transaction, guest: Guest) -> None:
        """A resize that a restore forgot, or a fence wrote off, has no quota but this."""
        server = tx.get(Server, guest.server_id)
        if server and (excess := guest.size.beyond(server.charge)):
            self._quota.charge(tx, server.project_id, excess)
            tx.put(replace(server, found_size=server.charge + excess))

    def hold_unknown(self, tx: Transaction, host: str, guest: Guest) -> None:
        claim = Claim(
            host=host, server_id=guest.server_id, reserved=guest.shape, guest=guest, unknown=True
        )
        claims.hold(tx, claims.host_named(tx, host), claim)
        self._quota.charge(tx, guest.project_id, guest.size)

    def release_unknown(self, tx: Transaction, claim: Claim) -> None:
        guest = claim.guest
        assert guest is not None
        claims.release(tx, claim)
        self._quota.release(tx, guest.project_id, guest.size)
        server = tx.get(Server, claim.server_id)
        if server is None or server.address != guest.address:
            addresses.release(tx, guest.address, claim.server_id)

    def _removed(self, tx: Transaction, server: Server, claim: Claim) -> Server:
        claims.release(tx, claim)
        move = server.move
        if server.task == DELETING:
            is_waiting = move is not None and claims.claims_of(tx, server)
            return server if is_waiting else replace(server, status="DELETED", task=None)
        assert move is not None
        if claim.host == move.source:
            return self._end_move(tx, server, move.target, move.new_flavor)
        return _restart_at_source(tx, server, move)

    def failed(
        self, tx: Transaction, server: Server, claim: Claim, power: Power, error: str
    ) -> Server:
        move, server = server.move, _at_task_of(server, claim)
        if server.task in _BOOTING and power == "absent":
            return self._boot_elsewhere(tx, server, claim, error)
        if move is None:
            return in_error(tx, replace(server, power=power), error)
        if server.task in (_LEAVING, ARRIVING):
            return self._move_elsewhere(tx, server, claim, power, error)
        # A revert failed. On one host, the guest still has the flavor that the server shows.
        flavor = server.flavor if move.source == move.target else move.old_flavor
        server = self._end_move(tx, replace(server, power=power), move.source, flavor)
        return in_error(tx, server, error)

    def _boot_elsewhere(self, tx: Transaction, server: Server, claim: Claim, error: str) -> Server:
        claims.release(tx, claim)
        server = replace(server, host=None, failed_hosts=(*server.failed_hosts, claim.host))
        if host := self._next_host(tx, server, _boot_need(tx, server, None)):
            return _boot_on(tx, server, host)
        if server.task == STEPS["evacuate"].task:
            tx.put(Stranded(server_id=server.id))
        else:
            addresses.release(tx, server.address, server.id)
            server = replace(server, address=None)
        message = f"No valid host was found: tried {len(server.failed_hosts)}. Last error: {error}"
        return in_error(tx, replace(server, power="absent"), message)

    def _move_elsewhere(
        self, tx: Transaction, server: Server, claim: Claim, power: Power, error: str
    ) -> Server:
        move = server.move
        assert move is not None
        has_stopped = server.task == ARRIVING
        if claim.host != move.target:
            claims.release(tx, claims.claim_on(tx, move.target, server.id))
        elif has_stopped and power != "absent":
            server = _entering(server, STEPS["revert"])
            return _instruct(tx, _with_fault(tx, server, error), claim, "absent")
        else:
            if has_stopped:
                claims.release(tx, claim)
            else:
                claims.reserve(tx, claim, move.old_flavor.shape)
            server = replace(server, failed_hosts=(*server.failed_hosts, claim.host))
            source = claims.host_named(tx, move.source)
            need = _move_need(server, source, move.new_flavor, None)
            may_leave = _why_it_cannot_leave(tx, source, server) is None
            if may_leave and (host := self._next_host(tx, server, need)):
                return _leave_for(tx, replace(server, move=replace(move, target=host.name)), host)
        server = _with_fault(tx, server, error)
        if has_stopped:
            return _restart_at_source(tx, replace(server, task=STEPS["revert"].task), move)
        return self._end_move(tx, replace(server, power=power), move.source, move.old_flavor)

    def _next_host(self, tx: Transaction, server: Server, need: Need) -> Host | None:
        if server.host_was_named or len(server.failed_hosts) >= MAX_HOSTS_TRIED:
            return None
        if claims.is_unheard(tx, server.failed_hosts[-1]):
            # The task came with a backup, and its quota may have been spent again since.
            return None
        try:
            return self._scheduler.choose(tx, need)
        except NoCapacity:
            return None

    def _end_move(self, tx: Transaction, server: Server, host: str, flavor: ServerFlavor) -> Server:
        claims.reserve(tx, claims.claim_on(tx, host, server.id), flavor.shape)
        return self._settle(tx, server, host, flavor)

    def _settle(self, tx: Transaction, server: Server, host: str, flavor: ServerFlavor) -> Server:
        settled = _at_rest(replace(server, move=None, host=host, flavor=flavor))
        if spare := server.charge - settled.charge:
            self._quota.release(tx, server.project_id, spare)
        return settled

    def _answer_for_fenced(self, tx: Transaction, server: Server, claim: Claim) -> Server:
        if claim.is_removal:
            return self._removed(tx, server, claim)
        is_new_there = _at_task_of(server, claim).task in (*_BOOTING, ARRIVING)
        power: Power = "absent" if is_new_there else server.power
        return self.failed(tx, server, claim, power, "Its host was fenced.")


def in_error(tx: Transaction, server: Server, message: str) -> Server:
    return replace(_at_rest(_with_fault(tx, server, message)), status="ERROR")


def _why_it_cannot_leave(tx: Transaction, host: Host, server: Server) -> str | None:
    if host.real_guests and not (host.hypervisor and host.hypervisor.address):
        return "its agent cannot send disks, so a move would lose the disk. Nothing was done."
    if not host.real_guests and (image := tx.get(Image, server.image_id)) and image.location:
        return "the fake driver never ran its image. Nothing was done. Evacuate it instead."
    return None


def _at_task_of(server: Server, claim: Claim) -> Server:
    """The task that a wait for an image stands in for."""
    if server.task == AWAITING_IMAGE and claim.guest is not None:
        return replace(server, task=claim.guest.task)
    return server


def _erase_password(tx: Transaction, server: Server) -> None:
    setup = tx.get(GuestSetup, server.id)
    if setup is not None and setup.sealed_password is not None:
        tx.put(replace(setup, sealed_password=None))


def _with_fault(tx: Transaction, server: Server, message: str) -> Server:
    history.record_failure(tx, server, message)
    return replace(server, fault=Fault(500, message, tx.now_ms))


def _entering(server: Server, step: Step) -> Server:
    return replace(server, status=step.status or server.status, task=step.task, fault=None)


def _at_rest(server: Server) -> Server:
    status = STATUS_AT_REST[server.power]
    return replace(server, status=status, task=None, failed_hosts=(), host_was_named=False)


def _boot_need(tx: Transaction, server: Server, named_host: str | None) -> Need:
    runs_on = drivers.for_boot(tx, server)
    return Need(server.flavor, server.group, named_host, server.id, server.failed_hosts, runs_on)


def _move_need(server: Server, source: Host, flavor: ServerFlavor, named_host: str | None) -> Need:
    runs_on = drivers.for_move(server, source)
    return Need(flavor, server.group, named_host, server.id, server.failed_hosts, runs_on)


def _instruct(
    tx: Transaction, server: Server, claim: Claim, power: Power, flavor: ServerFlavor | None = None
) -> Server:
    server = replace(server, generation=server.generation + 1)
    claims.instruct(tx, claim, guest_of(server, power, flavor))
    return server


def _boot_on(tx: Transaction, server: Server, host: Host) -> Server:
    server = replace(server, host=host.name, generation=server.generation + 1)
    hold_for(tx, host, server, server.flavor, guest_of(server, kept_power(server)))
    return server


def _leave_for(tx: Transaction, server: Server, target: Host) -> Server:
    """Hold room on the target and stop the guest at the source, so that it never runs twice."""
    move = server.move
    assert move is not None
    hold_for(tx, target, server, move.new_flavor, None)
    source = claims.claim_on(tx, move.source, server.id)
    return _instruct(tx, replace(server, task=_LEAVING), source, "stopped")


def _restart_at_source(tx: Transaction, server: Server, move: Move) -> Server:
    source = claims.claim_on(tx, move.source, server.id)
    return _instruct(tx, server, source, kept_power(server), move.old_flavor)


def _stuck_on_fence(tx: Transaction, server: Server) -> Claim | None:
    for name in claims.hosts_of(server):
        if (host := tx.get(Host, name)) and host.fenced:
            for claim in claims.claims_of(tx, server):
                if claim.host == name and is_awaited(server, claim):
                    return claim
    return None
