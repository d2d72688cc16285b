"""POST /servers/{id}/action: one table from Nova's actions to the compute service's."""

import re
from collections.abc import Callable
from typing import Any, Literal, TypeVar

import msgspec
from msgspec import UNSET, Raw, UnsetType, field

from skerry.api.compute import serial_consoles, snapshots
from skerry.api.compute.calls import Call, ComputeRoutes, after
from skerry.api.compute.fields import (
    DiskConfig,
    Fields,
    Flag,
    Key,
    Metadata,
    Numeral,
    Text,
    flag,
    given,
    number,
    reference,
    unsupported,
)
from skerry.api.compute.interfaces import change_ports
from skerry.api.compute.launches import refuse_files_and_signatures
from skerry.api.compute.servers import (
    ServerChanges,
    act,
    after_change,
    fetch,
    user_data_of,
    view_for,
)
from skerry.api.messages import Response, json_response
from skerry.api.network import groups
from skerry.api.routing import Access
from skerry.compute import orders
from skerry.compute.attachments.ports.orders import Regroup
from skerry.models.servers import Server
from skerry.runtime.errors import Conflict, Invalid, NotFound

T = TypeVar("T")

# A guest must not be able to steer the terminal of whoever reads its console.
_UNPRINTABLE = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


class _Reboot(Fields):
    type: Literal["SOFT", "Soft", "soft", "HARD", "Hard", "hard"]


class _Resize(Fields):
    flavor: Numeral = field(name="flavorRef")
    disk_config: DiskConfig | None = field(default=None, name="OS-DCF:diskConfig")


class _Rebuild(ServerChanges, kw_only=True):
    image: Key = field(name="imageRef")
    metadata: Metadata | UnsetType = UNSET
    key_name: Key | UnsetType | None = UNSET
    user_data: str | UnsetType | None = UNSET
    preserve_ephemeral: Flag = False
    admin_password: Text | None = field(default=None, name="adminPass")
    personality: list[Any] | None = None
    trusted_image_certificates: list[Any] | None = None


class _Lock(Fields):
    locked_reason: Text | UnsetType = UNSET


class _Migrate(Fields):
    host: Key | UnsetType | None = UNSET


class _MigrateLive(Fields):
    host: Key | None = None
    block_migration: Flag = "auto"
    # Room and groups' rules are checked whatever these say.
    disk_over_commit: Flag = False
    force: Flag | UnsetType = UNSET


class _Evacuate(Fields):
    host: Key | None = None
    on_shared_storage: Flag = field(default=False, name="onSharedStorage")


class _ResetState(Fields):
    state: Literal["active", "error"]


class _ConsoleOutput(Fields):
    length: Numeral | None = None


class _SecurityGroup(Fields):
    name: Key


class _Nothing(Fields):
    pass


def _read(argument: Raw, shape: type[T]) -> T:
    """An action's argument; null stands for an empty object."""
    try:
        return msgspec.json.decode(b"{}" if bytes(argument) == b"null" else argument, type=shape)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Invalid(f"Invalid or unsupported argument to the action: {error}") from None


def _reboot(call: Call, argument: Raw) -> orders.Action:
    is_hard = _read(argument, _Reboot).type.upper() == "HARD"
    return orders.SetPower("hard_reboot" if is_hard else "reboot")


def _resize(call: Call, argument: Raw) -> orders.Action:
    sent = _read(argument, _Resize)
    return orders.Resize(reference(sent.flavor), sent.disk_config)


def _rebuild(call: Call, argument: Raw) -> orders.Action:
    sent = _read(argument, _Rebuild)
    call.check_fields(sent, key_name=54, user_data=57)
    refuse_files_and_signatures(sent.personality, sent.trusted_image_certificates)
    if flag(sent.preserve_ephemeral, "preserve_ephemeral"):
        raise Invalid("Skerry cannot keep an ephemeral disk through a rebuild.")
    edit = msgspec.structs.replace(sent.edit(call), metadata=sent.metadata)
    return orders.Rebuild(
        reference(sent.image),
        edit,
        key_name=sent.key_name,
        user_data=sent.user_data,
        admin_password=sent.admin_password or None,
    )


def _lock(call: Call, argument: Raw) -> orders.Action:
    sent = _read(argument, _Lock)
    call.check_fields(sent, locked_reason=73)
    return orders.Lock(given(sent.locked_reason, None))


def _migrate(call: Call, argument: Raw) -> orders.Action:
    sent = _read(argument, _Migrate)
    call.check_fields(sent, host=56)
    return orders.Migrate(given(sent.host, None))


def _migrate_live(call: Call, argument: Raw) -> orders.Action:
    sent = _read(argument, _MigrateLive)
    call.check_fields(sent, force=30)
    if sent.block_migration != "auto":
        flag(sent.block_migration, "block_migration")  # Its disks move either way.
    return orders.MigrateLive(sent.host)


def _evacuate(call: Call, argument: Raw) -> orders.Action:
    sent = _read(argument, _Evacuate)
    if flag(sent.on_shared_storage, "onSharedStorage"):
        raise Invalid("Skerry's hosts share no storage, so onSharedStorage must be false.")
    return orders.Evacuate(sent.host)


def _reset_state(call: Call, argument: Raw) -> orders.Action:
    return orders.ResetState("ERROR" if _read(argument, _ResetState).state == "error" else "ACTIVE")


def _plain(action: orders.Action) -> Callable[[Call, Raw], orders.Action]:
    def parse(call: Call, argument: Raw) -> orders.Action:
        # Some clients send an empty string where the reference has null.
        if bytes(argument) != b'""':
            _read(argument, _Nothing)
        return action

    return parse


# Each action's parser, and the status that answers it.
ACTIONS: dict[str, tuple[Callable[[Call, Raw], orders.Action], int]] = {
    "os-start": (_plain(orders.SetPower("start")), 202),
    "os-stop": (_plain(orders.SetPower("stop")), 202),
    "pause": (_plain(orders.SetPower("pause")), 202),
    "unpause": (_plain(orders.SetPower("unpause")), 202),
    "suspend": (_plain(orders.SetPower("suspend")), 202),
    "resume": (_plain(orders.SetPower("resume")), 202),
    "reboot": (_reboot, 202),
    "rebuild": (_rebuild, 202),
    "resize": (_resize, 202),
    "confirmResize": (_plain(orders.ConfirmResize()), 204),
    "revertResize": (_plain(orders.RevertResize()), 202),
    "lock": (_lock, 202),
    "unlock": (_plain(orders.Unlock()), 202),
    "forceDelete": (_plain(orders.Delete()), 202),
    "migrate": (_migrate, 202),
    "os-migrateLive": (_migrate_live, 202),
    "evacuate": (_evacuate, 200),
    "os-resetState": (_reset_state, 202),
}
ADMIN_ACTIONS = ("evacuate", "os-resetState")
MANAGER_ACTIONS = ("migrate", "os-migrateLive")
UNSUPPORTED_ACTIONS = {
    name: feature
    for feature, names in {
        "rotating backups; use createImage": "createBackup",
        "shelving": "shelve shelveOffload unshelve",
        "rescue mode": "rescue unrescue",
        "guest passwords": "changePassword",
        "crash dumps": "trigger_crash_dump",
        serial_consoles.OTHER_CONSOLES: "os-getVNCConsole os-getSPICEConsole os-getRDPConsole",
        "changing a server's network": "addFloatingIp removeFloatingIp addFixedIp removeFixedIp "
        "resetNetwork injectNetworkInfo",
    }.items()
    for name in names.split()
}


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("POST", "/servers/{id}/action", run_action, Access.MEMBER)


async def run_action(call: Call) -> Response:
    body = call.request.json(dict[str, Raw])
    if len(body) != 1:
        raise Invalid("The body must name exactly one action.")
    ((name, argument),) = body.items()
    if name == "os-getConsoleOutput":
        return await _console_output(call, argument)
    if name == "os-getSerialConsole":
        return await serial_consoles.get_serial_console(call, _read(argument, serial_consoles.Kind))
    if name == "createImage":
        return await snapshots.create(call, _read(argument, snapshots.NewSnapshot))
    if name in ("addSecurityGroup", "removeSecurityGroup"):
        return await _change_group(call, argument, is_leaving=name.startswith("remove"))
    if name not in ACTIONS:
        raise await _refusal(call, name)
    if name in ADMIN_ACTIONS + MANAGER_ACTIONS:
        call.request.caller.require("admin" if name in ADMIN_ACTIONS else "manager")
    parse, status = ACTIONS[name]
    server = await act(call, action := parse(call, argument))
    if isinstance(action, orders.Rebuild):
        return await _rebuilding(call, server, action)
    return Response(status)


async def _console_output(call: Call, argument: Raw) -> Response:
    length = _read(argument, _ConsoleOutput).length
    count = -1 if length is None else number(length, "length", least=-1)
    log = await call.services.compute.console(call.request.caller, call.request.params["id"])
    if log is None:
        raise unsupported("consoles on hosts with the fake driver")
    lines = _UNPRINTABLE.sub("", log.decode(errors="replace")).splitlines(keepends=True)
    first = 0 if count < 0 else max(0, len(lines) - count)
    return json_response({"output": "".join(lines[first:])})


async def _change_group(call: Call, argument: Raw, is_leaving: bool) -> Response:
    given, caller = _read(argument, _SecurityGroup).name, call.request.caller
    project_id = (await fetch(call)).project_id if caller.is_admin else caller.project_id
    if (key := await groups.find_key(call.services, project_id, given)) is None:
        raise NotFound(groups.no_such_group(given))
    await change_ports(call, Regroup(call.request.params["id"], key, is_leaving))
    return Response(202)


async def _refusal(call: Call, name: str) -> Exception:
    if name != "restore" and name not in UNSUPPORTED_ACTIONS:
        return Invalid(f"There is no action {name[:60]!r}. There are {', '.join(ACTIONS)}.")
    await fetch(call)
    if name == "restore":
        return Conflict("The server is not soft-deleted; in Skerry every delete is final.")
    return unsupported(UNSUPPORTED_ACTIONS[name])


async def _rebuilding(call: Call, server: Server, order: orders.Rebuild) -> Response:
    view, row = view_for(call), await after_change(call, server)
    row.admin_user_data = UNSET  # As in Nova, where this reply has `user_data` instead.
    if call.version >= 54:
        row.key_name = server.key_name
    if call.version >= 57 and order.user_data is not UNSET:
        row.user_data = order.user_data if server.has_user_data else None
    elif call.version >= 57:
        with after("The rebuild began"):
            row.user_data = await user_data_of(call, server)
    return json_response({"server": row}, 202, {"Location": view.links(server.id)[0].href})
