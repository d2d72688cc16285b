"""Rebuilding: a new disk on the same host, with a new image, key and user data.

The old ones stay on record until the new disk is made, so a server whose rebuild failed shows what
its guest really has.
"""

from msgspec import UNSET

from skerry.compute import claims
from skerry.compute.agents.protocol import Report
from skerry.compute.limits import check_user_data
from skerry.compute.orders import Rebuild
from skerry.compute.servers import edits, image_properties
from skerry.compute.sets import members
from skerry.compute.steps import power
from skerry.compute.steps.stage import Table, instructed, only_stage, starting
from skerry.identity.sealing import Sealed
from skerry.mapper import Transaction, replace
from skerry.models import operations
from skerry.models.hosts import Guest
from skerry.models.servers import BeforeRebuild, GuestSetup, Server, Shape
from skerry.runtime.errors import Conflict

REBUILDING = only_stage("rebuild", operations.REBUILD)
NEXT: Table = {REBUILDING: {"done": power.rest, "failed": power.fail}}
_MAKE_A_DISK_AGAIN = (operations.REBUILD.code, operations.RECREATE.code)


def start(tx: Transaction, server: Server) -> Server:
    assert server.host is not None
    return instructed(tx, starting(server, "rebuild"), REBUILDING, server.host)


def prepare(
    tx: Transaction,
    server: Server,
    rebuild: Rebuild,
    minimum: Shape,
    public_key: str | None,
    sealed: Sealed | None,
) -> Server:
    setup = tx.get(GuestSetup, server.id) or GuestSetup(server_id=server.id)
    if tx.get(BeforeRebuild, server.id) is None:
        before = BeforeRebuild(
            server_id=server.id,
            generation=claims.next_generation(tx, server.generation),
            image_id=server.image_id,
            image_minimum=server.image_minimum,
            key_name=server.key_name,
            public_key=setup.public_key,
            user_data=setup.user_data,
        )
        tx.put(before)
    elif server.host and not claims.host_named(tx, server.host).up:
        raise Conflict(
            f"The host of instance {server.id} has yet to say how its last rebuild ended. "
            "Nothing was done."
        )
    server = edits.edited(server, rebuild.edit)
    server = replace(server, image_id=rebuild.image_id, image_minimum=minimum)
    setup = replace(setup, sealed_password=sealed)
    if rebuild.key_name is not UNSET:
        server = replace(server, key_name=rebuild.key_name)
        setup = replace(setup, public_key=public_key)
    if rebuild.user_data is not UNSET:
        check_user_data(rebuild.user_data or "")
        setup = replace(setup, user_data=rebuild.user_data)
    return _with_setup(tx, server, setup)


def as_reported(tx: Transaction, server: Server, wanted: Guest, report: Report) -> Server:
    """Any report that tells of a new disk settles what the server was built with."""
    if wanted.operation.disk in ("create", "replace") and (
        not report.error or report.has_taken_effect
    ):
        image_properties.keep(tx, server)
    is_lost = server.power == "absent" and wanted.task == operations.HARD_REBOOT.code
    if not (is_lost or wanted.task in _MAKE_A_DISK_AGAIN):
        return server
    if report.error and report.power == "absent":
        return server
    is_built = report.error is None or report.has_taken_effect
    return end(tx, server, report.generation if is_built else 0)


def end(tx: Transaction, server: Server, obeyed: int) -> Server:
    """`obeyed` is the generation of the last instruction that took effect on its guest."""
    before = tx.get(BeforeRebuild, server.id)
    if before is None:
        return server
    tx.delete(before)
    if obeyed >= before.generation:
        return server
    server = replace(
        server,
        image_id=before.image_id,
        image_minimum=before.image_minimum,
        key_name=before.key_name,
    )
    setup = GuestSetup(
        server_id=server.id, user_data=before.user_data, public_key=before.public_key
    )
    return _with_setup(tx, server, setup)


def _with_setup(tx: Transaction, server: Server, setup: GuestSetup) -> Server:
    server = members.with_user_data(server, setup.user_data)
    if setup.is_empty:
        tx.delete(setup)
    else:
        tx.put(setup)
    return replace(server, has_user_data=setup.user_data is not None, has_setup=not setup.is_empty)
