"""The stages that a server's steps are made of, and the instruction that each gives its agent.

Each takes a server and returns its next state, which the caller saves.
"""

from skerry.compute import claims, history
from skerry.compute.lifecycle import (
    ARRIVING,
    RETURNING,
    STATUS_AT_REST,
    STEPS,
    Step,
    kept_power,
)
from skerry.mapper import Transaction, replace
from skerry.models.hosts import Claim, Guest, GuestOptions, Host
from skerry.models.servers import (
    Fault,
    Move,
    Power,
    Server,
    ServerFlavor,
    UnconfirmedResize,
)

LEAVING, CONFIRMING, REVERTING = (STEPS[verb].task for verb in ("resize", "confirm", "revert"))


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


def in_error(tx: Transaction, server: Server, message: str) -> Server:
    return replace(at_rest(with_fault(tx, server, message)), status="ERROR")


def with_fault(tx: Transaction, server: Server, message: str) -> Server:
    history.record_failure(tx, server, message)
    return replace(server, fault=Fault(500, message, tx.now_ms))


def entering(server: Server, step: Step) -> Server:
    return replace(server, status=step.status or server.status, task=step.task, fault=None)


def at_rest(server: Server) -> Server:
    status = STATUS_AT_REST[server.power]
    return replace(server, status=status, task=None, failed_hosts=(), host_was_named=False)


def instructed(
    tx: Transaction, server: Server, claim: Claim, power: Power, flavor: ServerFlavor | None = None
) -> Server:
    server = replace(server, generation=claims.next_generation(tx, server.generation))
    claims.instruct(tx, claim, guest_of(server, power, flavor))
    return server


def boot_on(tx: Transaction, server: Server, host: Host) -> Server:
    server = replace(
        server, host=host.name, generation=claims.next_generation(tx, server.generation)
    )
    hold_for(tx, host, server, server.flavor, guest_of(server, kept_power(server)))
    return server


def leave_for(tx: Transaction, server: Server, target: Host) -> Server:
    """Hold room on the target and stop the guest at the source, so that it never runs twice."""
    move = server.move
    assert move is not None
    hold_for(tx, target, server, move.new_flavor, None)
    source = claims.claim_on(tx, move.source, server.id)
    return instructed(tx, replace(server, task=LEAVING), source, "stopped")


def arrive(tx: Transaction, server: Server, move: Move) -> Server:
    """Start the guest at the target. On the way back it has a disk there, or it must fail."""
    target = claims.claim_on(tx, move.target, server.id)
    server = replace(server, task=RETURNING if move.goes_back else ARRIVING)
    server = instructed(tx, server, target, kept_power(server), move.new_flavor)
    return replace(server, task=ARRIVING)


def going_back(server: Server) -> Server:
    assert server.move is not None
    reverting = entering(server, STEPS["revert"])
    return replace(reverting, move=server.move.reversed(), host_was_named=True)


def with_its_direction(server: Server) -> Server:
    """A leader of 0.5.0 drops `goes_back`. Its own reverts have neither of these tasks."""
    move = server.move
    if move and server.status == STEPS["revert"].status and server.task in (LEAVING, ARRIVING):
        return replace(server, move=replace(move, goes_back=True))
    return server


def found_with(server: Server, power: Power) -> Server:
    """For one that awaits confirmation. If its guest was to run, a revert still runs it."""
    move = server.move
    assert move is not None
    has_died = move.has_died or (power == "stopped" != server.power)
    return replace(server, power=power, move=replace(move, has_died=has_died))


def awaiting_confirmation(tx: Transaction, server: Server, move: Move) -> Server:
    tx.put(UnconfirmedResize(server_id=server.id))
    server = replace(server, host=move.target, flavor=move.new_flavor, task=None)
    return replace(server, status="VERIFY_RESIZE", move=replace(move, confirms_itself=False))


def restart_at_source(tx: Transaction, server: Server, move: Move) -> Server:
    source = claims.claim_on(tx, move.source, server.id)
    return instructed(tx, server, source, kept_power(server), move.old_flavor)
