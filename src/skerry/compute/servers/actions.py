"""Reads of one server and actions on it, as its home runs them: who may, and in what state."""

from functools import partial

import msgspec

from skerry.compute import claims
from skerry.compute.attachments.pins.books import require_private_for_nics
from skerry.compute.launching import demands, drivers
from skerry.compute.orders import (
    Action,
    ConfirmResize,
    Delete,
    Edit,
    Evacuate,
    Lock,
    Migrate,
    MigrateLive,
    Rebuild,
    ResetState,
    Resize,
    RevertResize,
    SetPower,
    Snapshot,
    Unlock,
)
from skerry.compute.server_groups import groups
from skerry.compute.server_groups.restored_members import require_group_here
from skerry.compute.servers import edits, history, image_properties, left_copies
from skerry.compute.servers.lifecycle import DELETING, STATUS_AT_REST, STEPS, allowed_step
from skerry.compute.site.hosts import require_not_working
from skerry.compute.site.settings import require_all_known, require_current, require_heard
from skerry.compute.steps import (
    confirm,
    delete,
    engine,
    evacuate,
    live,
    move,
    power,
    rebuild,
    revert,
    snapshot,
)
from skerry.compute.steps.books import Books
from skerry.directory import Caller
from skerry.identity import Tokens
from skerry.images import vouchers
from skerry.mapper import Homes, Lagging, Procedure, Reader, Transaction, replace
from skerry.models.archives import ArchiveDue
from skerry.models.deletions import Deletion
from skerry.models.directory import Image
from skerry.models.hosts import Host, SiteSettings, Stranded
from skerry.models.servers import GuestSetup, PastAction, Server, ServerFlavor, Shape
from skerry.net.rpc import any_node
from skerry.runtime.errors import Conflict, Forbidden, Invalid, NotFound, Unavailable


class About(msgspec.Struct, frozen=True, array_like=True):
    token: str
    server_id: str


class Act(msgspec.Struct, frozen=True, array_like=True):
    token: str
    request_id: str
    server_id: str
    action: Action
    # What the entry site found in the directory: for a resize, then for a rebuild.
    flavor: ServerFlavor | None = None
    min_ram_mb: int = 0
    min_disk_gb: int = 0
    public_key: str | None = None
    # For a delete: answer None unless the server is gone at once. The log holds every answer.
    is_brief: bool = False
    # For a rebuild, since the image may not have reached the home yet.
    image_has_data: bool | None = None
    has_stored_image: bool = False


SHOW: Procedure[About, Server] = Procedure("compute.show", About, Server)
USER_DATA: Procedure[About, str | None] = Procedure("compute.user_data", About, str | None)
IMAGE_PROPERTIES: Procedure[About, dict[str, str] | None] = Procedure(
    "compute.image_properties", About, dict[str, str] | None
)
HISTORY: Procedure[About, list[PastAction]] = Procedure("compute.history", About, list[PastAction])
ACT: Procedure[Act, Server | None] = Procedure("compute.act", Act, Server | None)

_VERBS = {
    Rebuild: "rebuild",
    Resize: "resize",
    Migrate: "migrate",
    MigrateLive: "live_migrate",
    Evacuate: "evacuate",
    ConfirmResize: "confirm",
    RevertResize: "revert",
    Snapshot: "snapshot",
}
_FOR_ADMINS = (Migrate, MigrateLive, Evacuate, ResetState)
# Each gives a stranded server a host again.
_RESCUES = ("evacuate", "rebuild", "hard_reboot")
_NEED_A_LOCAL_ROOT = ("rebuild", "snapshot")
# A real guest takes a new size only when it boots.
_KEEP_THE_SIZE = ("pause", "unpause", "suspend", "resume", "snapshot", "live_migrate")
# By then after a break, each host has been heard, or its servers are marked.
ROLL_CALL_S = 4.5
# A request for a server that is gone reads this many at most.
DELETIONS_SEARCHED = 1000


def no_such_server(server_id: str, revision: int | None = None) -> NotFound:
    return NotFound(f"Instance {server_id[:255]} could not be found.", revision=revision)


def visible_server(reader: Reader, caller: Caller, server_id: str) -> Server:
    server = _recorded_server(reader, caller, server_id)
    require_current(reader, server)
    return server


def require_roll_called(homes: Homes) -> None:
    """Just after a break, a host may have been dead for long, and yet have no mark."""
    if homes.replica.is_in_doubt and not homes.replica.has_stalled:
        message = f"{homes.site} has just come back, and has yet to hear its hosts. Try again."
        raise Lagging(message, partial(homes.outwait_doubt, ROLL_CALL_S))


def as_known(homes: Homes, server: Server) -> Server:
    """A site that stores nothing cannot mark a dead host's servers, so it shows none's power."""
    require_roll_called(homes)
    return replace(server, silent_host=server.host) if homes.replica.has_stalled else server


def _recorded_server(reader: Reader, caller: Caller, server_id: str) -> Server:
    """After a restore, it may be as the backup had it."""
    server = reader.get(Server, server_id)
    if server is None:
        _require_not_forgotten(reader, server_id)
    if server is None or not caller.has("reader", server.project_id):
        raise no_such_server(server_id, reader.revision)
    if server.group is not None and groups.is_deleted(reader, server.group):
        return replace(server, group=None)
    return server


def _require_not_forgotten(reader: Reader, server_id: str) -> None:
    """Before the answer that there is no such server."""
    if settings := reader.last(SiteSettings):
        try:
            require_all_known(reader, settings.site)
        except Unavailable:
            latest = reader.query(Deletion).order_by("-number").limit(DELETIONS_SEARCHED)
            if not any(server_id.encode() in deletion.server for deletion in latest):
                raise


class Actions:
    def __init__(self, tokens: Tokens, books: Books) -> None:
        self._tokens, self._books = tokens, books

    def serve(self, homes: Homes) -> None:
        homes.serve_read(SHOW, lambda *asked: as_known(homes, self._show(*asked)), any_node)
        homes.serve_read(USER_DATA, self._user_data, any_node)
        homes.serve_read(IMAGE_PROPERTIES, self._image_properties, any_node)
        homes.serve_read(HISTORY, self._history, any_node)
        homes.serve_write(ACT, self.act, any_node)
        homes.let_share(ACT, lambda act: isinstance(act.action, Delete))

    def _show(self, reader: Reader, about: About) -> Server:
        return visible_server(reader, self._tokens.check(about.token), about.server_id)

    def _user_data(self, reader: Reader, about: About) -> str | None:
        stored = reader.get(GuestSetup, self._show(reader, about).id)
        return stored.user_data if stored else None

    def _image_properties(self, reader: Reader, about: About) -> dict[str, str] | None:
        return image_properties.kept_by(reader, self._show(reader, about))

    def _history(self, reader: Reader, about: About) -> list[PastAction]:
        return list(reversed(history.actions_of(reader, self._show(reader, about))))

    def act(self, tx: Transaction, act: Act) -> Server | None:
        caller, action = self._tokens.check(act.token), act.action
        server = _recorded_server(tx, caller, act.server_id)
        # No later record could refuse these deletes.
        if not (isinstance(action, Delete) and (caller.is_admin or server.task == DELETING)):
            require_current(tx, server)
        _check_rights(caller, server, action)
        if isinstance(action, Delete):
            server = engine.save(tx, self._books, delete.start(tx, server))
            if server.status == "DELETED":
                tx.put(ArchiveDue(site=server.site))
            return None if act.is_brief and server.status != "DELETED" else server
        if server.task == DELETING:
            raise Conflict(f"Instance {server.id} is being deleted. Nothing was done.")
        name = None
        tx.put(ArchiveDue(site=server.site))
        match action:
            case Edit():
                server = edits.edited(server, action)
            case ResetState():
                server = _reset(server, action)
            case Lock():
                name, server = "lock", _locked(server, caller, action.reason)
            case Unlock():
                name, server = "unlock", replace(server, locked_by=None, locked_reason=None)
            case _:
                verb = action.verb if isinstance(action, SetPower) else _VERBS[type(action)]
                name, server = STEPS[verb].action, self._start(tx, server, verb, act)
        # An evacuation vouches anew, in case the image's region has no record of the launch's word.
        if act.has_stored_image or (isinstance(action, Evacuate) and server.has_stored_image):
            vouchers.note(tx, self._tokens, server, caller.user_id, act.token)
        if name is not None:
            past = PastAction(name, act.request_id, caller.user_id, caller.project_id, tx.now_ms)
            if isinstance(action, Snapshot):
                past = replace(past, image_id=action.image_id)
            history.record(tx, server, past)
        return engine.save(tx, self._books, server)

    def start_unasked(self, tx: Transaction, server: Server) -> None:
        """By the site's own decision, so its history names no user."""
        server = self._start(tx, server, "start", Act("", "", server.id, SetPower("start")))
        history.record(tx, server, PastAction(STEPS["start"].action, "", "", "", tx.now_ms))
        engine.save(tx, self._books, server)

    def _start(self, tx: Transaction, server: Server, verb: str, act: Act) -> Server:
        books, action = self._books, act.action
        if not server.image_id and verb in _NEED_A_LOCAL_ROOT:
            raise Invalid(
                f"Instance {server.id} boots from a volume, and Skerry cannot {verb} a volume. "
                "Nothing was done."
            )
        # Of a resize's two copies, the one that is kept must be on a working host.
        host = server.move.source if server.move and verb == "revert" else server.host
        is_stranded = verb in _RESCUES and tx.get(Stranded, server.id) is not None
        if not is_stranded:
            allowed_step(server, verb)
        if host is not None and not (verb == "migrate" and _works_under_a_fence(tx, host)):
            _check_fence(tx, server, host, must_be_fenced=isinstance(action, Evacuate))
        require_heard(tx, server, takes_more=isinstance(action, Resize))
        require_group_here(tx, server)
        if verb in ("evacuate", "hard_reboot") and (left := left_copies.to_return_to(tx, server)):
            if isinstance(action, Evacuate):
                evacuate.check_named_host(server, action.host, left.host)
            return evacuate.take_back(tx, books, server, left, starts=verb == "hard_reboot")
        if server.found_shape and verb in _KEEP_THE_SIZE:
            raise Conflict(
                f"The guest of instance {server.id} may not have the size of its flavor. Nothing "
                "was done. A hard reboot gives it that size."
            )
        if verb not in ("confirm", "revert", "snapshot"):
            books.require_means(tx, server, server.flavor)
        if isinstance(action, Resize | Migrate | MigrateLive | Snapshot):
            _check_host_is_up(tx, server)
        match action:
            case Resize():
                assert act.flavor is not None
                _check_new_flavor(tx, server, act.flavor)
                server = replace(server, disk_config=action.disk_config or server.disk_config)
                return move.start(tx, books, server, act.flavor)
            case Migrate() | MigrateLive() | Evacuate() if (
                action.host and action.host == server.host
            ):
                raise Invalid(f"Instance {server.id} is already on {server.host}.")
            case Migrate():
                return move.start(tx, books, server, None, action.host)
            case MigrateLive():
                return live.start(tx, books, server, action.host)
            case Evacuate():
                return evacuate.start(tx, books, server, action.host)
            case Snapshot():
                return snapshot.start(tx, server, action.image_id)
            case ConfirmResize():
                return confirm.start(tx, books, server)
            case RevertResize():
                return revert.start(tx, books, server)
            case Rebuild():
                minimum = Shape(0, act.min_ram_mb, act.min_disk_gb)
                demands.check_image_fits(server.flavor, minimum)
                if act.image_has_data:
                    demands.check_has_disk(server.flavor)
                password = action.admin_password
                sealed = None if password is None else self._tokens.seal(password)
                server = rebuild.prepare(tx, server, action, minimum, act.public_key, sealed)
                server = replace(server, has_stored_image=act.has_stored_image)
        if isinstance(action, Rebuild) or server.power == "absent":
            _check_driver(tx, server, None if is_stranded else server.host, act.image_has_data)
        if is_stranded:
            return evacuate.start(tx, books, server, None, starts=verb == "hard_reboot")
        if host is not None and server.power == "absent" and verb in _RESCUES:
            groups.check_may_build(tx, server, host)
        return rebuild.start(tx, server) if verb == "rebuild" else power.start(tx, server, verb)


def _check_rights(caller: Caller, server: Server, action: Action) -> None:
    if caller.is_admin:
        return
    if isinstance(action, Migrate | MigrateLive) and action.host is None:
        caller.require("manager", server.project_id)
    else:
        caller.require("admin" if type(action) in _FOR_ADMINS else "member", server.project_id)
    if server.locked_by is None or isinstance(action, Lock | Snapshot):
        return
    if isinstance(action, Unlock):
        if server.locked_by == "admin":
            raise Forbidden(
                f"An admin locked instance {server.id}, so only an admin may unlock it."
            )
    elif not isinstance(action, Edit) or edits.touches_metadata(action):
        raise Conflict(f"Instance {server.id} is locked. Nothing was done. Unlock it first.")


def _works_under_a_fence(reader: Reader, host: str) -> bool:
    """One that a restore brought back. Its servers can then leave with their disks."""
    record = claims.host_named(reader, host)
    return record.up and not claims.is_declared_off(reader, record)


def _check_fence(reader: Reader, server: Server, host: str, must_be_fenced: bool) -> None:
    record = claims.host_named(reader, host)
    is_fenced = record.fenced
    if must_be_fenced and not claims.is_declared_off(reader, record):
        raise Invalid(
            f"Compute service of {host} is still in use. Nothing was done. Make sure that "
            "the host is off and fence it, so that the guest cannot run twice."
        )
    if must_be_fenced:
        require_not_working(record)
    if is_fenced and host != server.host:
        raise Conflict(
            f"The former host of instance {server.id} is out of service, so its move cannot be "
            "reverted. Nothing was done. It can be confirmed."
        )
    if is_fenced and not must_be_fenced:
        raise Conflict(
            f"The host of instance {server.id} is out of service. Nothing was done. "
            "It can be deleted, or evacuated by an admin."
        )


def _check_driver(reader: Reader, server: Server, name: str | None, has_data: bool | None) -> None:
    """By a launch's rule. With no name, any host may be given the server."""
    runs_on = drivers.for_boot(reader, server, has_data)
    hosts = [claims.host_named(reader, name)] if name else list(reader.query(Host))
    if not any(drivers.can_run(host, runs_on) for host in hosts):
        if not runs_on:
            raise Conflict(
                f"Image {server.image_id} has no location, so no real host can boot it. Nothing "
                "was done."
            )
        is_real = any(host.real_guests for host in hosts)
        lack = "no `bridge` that it can filter" if is_real else "the fake driver"
        raise Conflict(
            f"{'The host' if name else 'Each host at the site'} of instance {server.id} has "
            f"{lack}, and cannot run image {server.image_id}. Nothing was done."
        )


def _check_host_is_up(reader: Reader, server: Server) -> None:
    """A move would otherwise hold a second host's room until this one came back."""
    assert server.host is not None
    if not claims.host_named(reader, server.host).up:
        raise Conflict(f"The host of instance {server.id} is down. Nothing was done.")


def _check_new_flavor(reader: Reader, server: Server, new: ServerFlavor) -> None:
    old = server.flavor
    # A flavor that was deleted and made again with another size is another flavor.
    if (new.id, new.shape) == (old.id, old.shape):
        raise Invalid("When resizing, instances must change flavor.")
    if new.disk_gb == 0 < old.disk_gb or new.ephemeral_gb < old.ephemeral_gb:
        raise Invalid(
            f"Flavor {new.name} has no root disk, or a smaller ephemeral disk, and a resize "
            "must not drop data. Nothing was done."
        )
    minimum = server.image_minimum
    if minimum is None and (image := reader.get(Image, server.image_id)):
        minimum = demands.minimum_of(image)
    demands.check_image_fits(new, minimum or Shape())
    require_private_for_nics(reader, new)


def _locked(server: Server, caller: Caller, reason: str | None) -> Server:
    if server.locked and not caller.is_admin:
        return server
    return replace(server, locked_by="admin" if caller.is_admin else "owner", locked_reason=reason)


def _reset(server: Server, reset: ResetState) -> Server:
    """Clearing an error shows what the guest really does, which may not be running."""
    if server.task is not None or server.move is not None:
        raise Conflict(f"Instance {server.id} is busy ({server.status}). Nothing was done.")
    if reset.status == "ERROR":
        return replace(server, status="ERROR")
    if server.power == "absent":
        raise Conflict(f"Instance {server.id} has no guest. Rebuild or delete it.")
    return replace(server, status=STATUS_AT_REST[server.power], fault=None)
