"""What steps are made of: stages, the events that end them, and the instruction that each gives."""

from collections.abc import Callable
from typing import Literal, NamedTuple

import msgspec

from skerry.compute import claims
from skerry.compute.attachments.pins import books as pins
from skerry.compute.kept_room import places
from skerry.compute.servers import history, migrations
from skerry.compute.servers.lifecycle import STATUS_AT_REST, STEPS
from skerry.compute.steps.books import MAX_HOSTS_TRIED, MAX_TRIES, Books
from skerry.mapper import Transaction, replace
from skerry.models.hosts import Claim, Guest, GuestOptions, Host
from skerry.models.operations import Operation
from skerry.models.servers import Fault, Move, Power, Server, ServerFlavor
from skerry.runtime.errors import Unavailable

OLD_AGENT = "The server's host runs an older release, which cannot do that."


class Stage(NamedTuple):
    """A server with a move stores its stage's name there. Any other stores it as its task."""

    name: str
    # What clients see, in Nova's words.
    task: str | None
    operation: Operation
    # Its move has swapped its ends and flavors, to return to the host that the server left.
    goes_back: bool = False


class Answer(msgspec.Struct, frozen=True, gc=False):
    """How the instruction on a claim ended, as its agent reported or as a fence implies."""

    claim: Claim
    power: Power
    error: str = ""
    has_taken_effect: bool = False
    # Nobody is to blame if it was never tried, or its host was fenced.
    blame: Literal["guest", "host", "nobody"] = "nobody"


# "doubtful" is an arrival whose guest may have run, and which did not end as it was told to.
# "forgotten" is an instruction from before a restore, of which nothing is known. A stage that does
# not list it is ended by `found.drop_task`.
Event = Literal["done", "failed", "removed", "doubtful", "forgotten"]
Follow = Callable[[Transaction, Books, Server, Answer], Server]
Table = dict[Stage, dict[Event, Follow]]


def only_stage(verb: str, operation: Operation) -> Stage:
    return Stage(STEPS[verb].task, STEPS[verb].task, operation)


def starting(server: Server, verb: str) -> Server:
    step = STEPS[verb]
    return replace(server, status=step.status or server.status, task=step.task, fault=None)


def entering(server: Server, stage: Stage) -> Server:
    move = server.move and replace(server.move, stage=stage.name, goes_back=stage.goes_back)
    return replace(server, task=stage.task, move=move)


def move_of(server: Server) -> Move:
    assert server.move is not None, f"{server.id} has no move"
    return server.move


def guest_of(
    server: Server, operation: Operation, power: Power, flavor: ServerFlavor | None = None
) -> Guest:
    """The instruction for the server's current generation."""
    flavor, options = flavor or server.flavor, None
    is_plain = not (flavor.extra_specs or flavor.rxtx_factor or server.config_drive)
    if not is_plain or server.disk_config != "MANUAL" or server.has_project_mac or server.ports:
        specs = tuple(sorted(flavor.extra_specs.items()))
        factor = flavor.rxtx_factor or 1.0
        options = GuestOptions(
            server.config_drive,
            server.disk_config,
            factor,
            specs,
            server.has_project_mac,
            server.mac_step,
            tuple((port.id, port.mac) for port in server.ports),
        )
    if server.has_stored_image:
        options = replace(options or GuestOptions(), has_stored_image=True)
    return Guest(
        server.id,
        server.project_id,
        server.generation,
        power,
        flavor.shape,
        server.image_id,
        server.address,
        operation.code,
        server.has_setup,
        options,
    )


def is_known_at(tx: Transaction, host: str, operation: Operation) -> bool:
    """An agent of 0.6.0 reports an operation that it does not know as done."""
    if not operation.since:
        return True
    record = tx.get(Host, host)
    return record is not None and record.format >= operation.since


def instructed(
    tx: Transaction,
    server: Server,
    stage: Stage,
    host: str,
    power: Power | None = None,
    flavor: ServerFlavor | None = None,
) -> Server:
    """Enter that stage, and give its instruction. With no power, only a stopped guest stays off."""
    if not is_known_at(tx, host, stage.operation):
        raise Unavailable(f"{OLD_AGENT} Nothing was done. Try again once it is upgraded.")
    generation = claims.next_generation(tx, server.generation)
    server = replace(entering(server, stage), generation=generation)
    guest = guest_of(server, stage.operation, power or kept_power(server), flavor)
    claims.instruct(tx, claims.claim_on(tx, host, server.id), guest)
    return server


def hold_for(
    tx: Transaction, host: Host, server: Server, flavor: ServerFlavor, guest: Guest | None
) -> None:
    if server.status == "BUILD":
        host = places.take(tx, server, host)
    claim = Claim(
        host=host.name,
        server_id=server.id,
        reserved=flavor.shape,
        guest=guest,
        group_id=server.group_id,
    )
    if flavor.extra_specs and (chosen := pins.choose(tx, host, flavor)):
        claim = replace(claim, pins=chosen, guest=guest and replace(guest, pins=chosen))
    claims.hold(tx, host, claim)


def is_awaited(server: Server, claim: Claim) -> bool:
    """Whether the server is waiting for a report on this claim."""
    if claim.guest is None or server.task is None:
        return False
    return claim.is_removal or claim.guest.generation == server.generation


def kept_power(server: Server) -> Power:
    return "stopped" if server.power == "stopped" else "running"


def at_rest(server: Server) -> Server:
    status = STATUS_AT_REST[server.power]
    return replace(
        server, status=status, task=None, failed_hosts=(), tries_spent=0, host_was_named=False
    )


def having_tried(server: Server, answer: Answer) -> Server:
    cost = {"guest": MAX_HOSTS_TRIED // MAX_TRIES, "host": 1, "nobody": 0}[answer.blame]
    failed_hosts = (*server.failed_hosts, answer.claim.host)
    return replace(server, failed_hosts=failed_hosts, tries_spent=server.tries_spent + cost)


def settled(
    tx: Transaction, books: Books, server: Server, host: str, flavor: ServerFlavor
) -> Server:
    """At rest with no move, and charged only for that flavor."""
    if server.move:
        migrations.note_ends(tx, server, server.move)
    resting = at_rest(replace(server, move=None, host=host, flavor=flavor))
    if spare := server.charge - resting.charge:
        books.quota.release(tx, server.project_id, spare)
    return resting


def with_fault(tx: Transaction, server: Server, message: str) -> Server:
    history.record_failure(tx, server, message)
    return replace(server, fault=Fault(500, message, tx.now_ms))


def in_error(tx: Transaction, server: Server, message: str) -> Server:
    return replace(at_rest(with_fault(tx, server, message)), status="ERROR")
