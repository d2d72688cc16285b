"""What admins and operators do to hosts, from any process of the fleet."""

import asyncio
import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import Any

from skerry.compute.agents import host_identity
from skerry.compute.agents.sessions import RECHECK, RECHECK_WAIT_S, Sessions
from skerry.compute.attachments.addresses.network import Network, network_of
from skerry.compute.attachments.volumes import copies
from skerry.compute.orders import (
    Emptied,
    Finding,
    HostChange,
    HostDetail,
    HostSpec,
    Outcome,
    SettingsChange,
)
from skerry.compute.servers import migrations
from skerry.compute.servers.migrations import Migration
from skerry.compute.site import cross_check, emptying, hosts, overlaps, settings
from skerry.compute.site.admin_calls import (
    AdminCalls,
    AdminGate,
    Signed,
    admin_procedure,
    known_site,
)
from skerry.compute.site.emptying import EmptyingOrder
from skerry.compute.site.outlines import Described, known_networks
from skerry.compute.steps.books import Books
from skerry.directory import Caller
from skerry.directory.copy import Copy
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.archives import ArchiveDue
from skerry.models.hosts import NUMBERS_PER_SITE, Host, SiteSettings, uuid_of_number
from skerry.models.servers import site_number_of
from skerry.net.rpc import Method, nodes_and_operators
from skerry.net.topology import Identity
from skerry.quota import SiteQuota
from skerry.runtime.errors import Conflict, NotFound, OutcomeUnknown, Refused, Unavailable

REGISTER: Procedure[Signed[list[HostSpec]], list[Host]] = admin_procedure(
    "hosts.register", list[HostSpec], list[Host]
)
LIST: Procedure[Signed[None], list[Host]] = admin_procedure("hosts.list", None, list[Host])
FIND: Procedure[Signed[str], HostDetail] = admin_procedure("hosts.find", str, HostDetail)
CHANGE: Procedure[Signed[tuple[str, HostChange]], Host] = admin_procedure(
    "hosts.change", tuple[str, HostChange], Host
)
DRAIN: Procedure[Signed[EmptyingOrder], Emptied] = admin_procedure(
    "hosts.drain", EmptyingOrder, Emptied
)
# A leader of 0.8.0 would ignore a field that asked for this, and reboot the guests.
DRAIN_LIVE: Procedure[Signed[EmptyingOrder], Emptied] = admin_procedure(
    "hosts.drain_live", EmptyingOrder, Emptied
)
# Of one server, or of all.
MIGRATIONS: Procedure[Signed[Any], list[Migration]] = admin_procedure(
    "hosts.migrations", str | None, list[Migration]
)
EVACUATE: Procedure[Signed[EmptyingOrder], Emptied] = admin_procedure(
    "hosts.evacuate", EmptyingOrder, Emptied
)
OUTCOME: Procedure[Signed[tuple[str, tuple[str, ...]]], Outcome] = admin_procedure(
    "hosts.outcome", tuple[str, tuple[str, ...]], Outcome
)
ACCEPT_DISK: Procedure[Signed[str], Host] = admin_procedure("hosts.accept_disk", str, Host)
REMOVE: Procedure[Signed[str], None] = admin_procedure("hosts.remove", str, None)
REMOVE_UNKNOWN: Procedure[Signed[tuple[str, str]], None] = admin_procedure(
    "hosts.remove_unknown_guest", tuple[str, str], None
)
CONFIGURE: Procedure[Signed[SettingsChange], SiteSettings] = admin_procedure(
    "hosts.configure", SettingsChange, SiteSettings
)
CROSS_CHECK: Method[Signed[None], list[Finding]] = Method(
    "hosts.cross_check", Signed[None], list[Finding]
)
CROSS_CHECK_TIMEOUT_S = 60.0
SETTINGS: Procedure[None, SiteSettings] = Procedure("hosts.settings", None, SiteSettings)


def serve_host_admin(
    homes: Homes,
    gate: AdminGate,
    books: Books,
    quota: SiteQuota,
    sessions: Sessions,
    check_sets: Callable[[Reader], cross_check.Steps],
) -> None:
    def change(tx: Transaction, body: tuple[str, HostChange]) -> Host:
        name, wanted = body
        if wanted.disabled is not None or not wanted.fenced:
            settings.go_on(tx, site.name)
        if wanted.fenced and not wanted.gives_up_disks:
            sessions.check_liveness(tx, name)
        host = hosts.change(tx, books, name, wanted)
        tx.put(ArchiveDue(site=site.name))
        if not host.up:
            sessions.reattach(host.name)
        return host

    def evacuate(tx: Transaction, order: EmptyingOrder) -> Emptied:
        host = hosts.existing(tx, order.host)
        if host.fenced and not host.gives_up_disks:
            sessions.check_liveness(tx, host.name)
        return emptying.evacuate(tx, books, order)

    def accept_disk(tx: Transaction, name: str) -> Host:
        sessions.check_liveness(tx, name)
        host_identity.accept_disk(tx, name)
        copies.distrust(tx, name)
        return hosts.existing(tx, name)

    def remove(tx: Transaction, name: str) -> None:
        hosts.remove(tx, name)
        tx.put(ArchiveDue(site=site.name))

    def configure(tx: Transaction, change: SettingsChange) -> SiteSettings:
        if change.network is not None:
            overlaps.end_change(tx, site.name, change.network)
        tx.put(ArchiveDue(site=site.name))
        return settings.configure(tx, site, change)

    async def check(peer: Identity, ask: Signed[None]) -> list[Finding]:
        gate.admit(Reader(homes.replica.view, peer), ask)
        async with one_check:
            await homes.sync()
            reader = Reader(homes.replica.view.frozen(), peer)
            now_ms = int(homes.runtime.clock.wall() * 1000)
            steps = cross_check.findings(reader, quota.used(reader), now_ms)
            return await homes.runtime.long_work.collect(
                CROSS_CHECK.name, chain(steps, check_sets(reader))
            )

    site, one_check = homes.topology.group(homes.site), asyncio.Lock()
    gate.write(REGISTER, lambda tx, specs: hosts.register(tx, site, specs))
    gate.read(LIST, _listed)
    gate.read(FIND, hosts.detail)
    gate.write(CHANGE, change)
    gate.write(DRAIN, lambda tx, body: emptying.drain(tx, books, body))
    gate.write(DRAIN_LIVE, lambda tx, body: emptying.drain(tx, books, body, is_live=True))
    gate.read(MIGRATIONS, migrations.at_site)
    gate.write(EVACUATE, evacuate)
    gate.write(ACCEPT_DISK, accept_disk)
    gate.read(OUTCOME, lambda view, body: emptying.outcome(view, *body))
    gate.write(REMOVE, remove)
    gate.write(REMOVE_UNKNOWN, lambda tx, body: hosts.remove_unknown_guest(tx, books, *body))
    gate.write(CONFIGURE, configure)
    overlaps.serve_overlaps(gate, site)
    homes.rpc.serve(CROSS_CHECK, check, nodes_and_operators)
    homes.serve_read(
        SETTINGS, lambda view, _: settings.settings_of(view, site.name), nodes_and_operators
    )


def _listed(reader: Reader, _: None) -> list[Host]:
    is_old = bool(settings.unheard_hosts(reader))
    return [replace(host, traits=(), is_from_backup=is_old) for host in reader.query(Host)]


def number_in(text: str) -> int | None:
    """If it is written as the API writes a host's number."""
    return int(text) if re.fullmatch(r"[1-9][0-9]{0,10}", text) else None


def several_hosts(wanted: str, matches: list[Host]) -> Conflict:
    """As when a site is restored to a time before one of its hosts went to another."""
    choices = ", ".join(f"{host.id} at {host.site}" for host in matches)
    return Conflict(f"Several hosts are called {wanted}. Nothing was done. Give one of {choices}.")


def require_found(found: list[Host], silent: list[str], is_wanted: Callable[[Host], bool]) -> None:
    if silent and not any(map(is_wanted, found)):
        raise Unavailable(f"The host may be at {silent[0]}, which is unreachable.")


class HostAdmin:
    """A caller of None stands for this process's operator certificate."""

    def __init__(self, homes: Homes, copy: Copy | None = None) -> None:
        self._homes, self._calls = homes, AdminCalls(homes, copy)

    async def register(self, caller: Caller | None, site: str, specs: list[HostSpec]) -> list[Host]:
        return await self._calls.write(caller, site, REGISTER, specs)

    async def at_site(self, caller: Caller | None, site: str) -> list[Host]:
        return await self._calls.read(caller, site, LIST, None)

    async def everywhere(
        self, caller: Caller | None, is_wanted: Callable[[Host], bool] | None = None
    ) -> tuple[list[Host], list[str]]:
        """The hosts, and the sites that could not be asked. With neither a wanted host nor such a
        site, the fleet has no such host."""
        topology = self._homes.topology
        asked = {site.name for site in topology.served_sites()}
        found, silent = await self._calls.read_everywhere(caller, LIST)
        if is_wanted and not silent and not any(map(is_wanted, found)):
            await self._calls.learn_of_new_sites()
            if any(site.name not in asked for site in topology.served_sites()):
                return await self.everywhere(caller)
        return found, silent

    async def find(self, caller: Caller | None, wanted: str) -> HostDetail:
        """By number, or else as `named`. For where the API gives a host's id."""
        number = number_in(wanted)
        if number is not None and (site := self._site_numbered(number // NUMBERS_PER_SITE)):
            with suppress(NotFound):
                return await self._calls.read(caller, site, FIND, uuid_of_number("host", number))
        return await self._look_up(caller, wanted, lambda host: host.answers_to(wanted))

    async def named(self, caller: Caller | None, wanted: str) -> HostDetail:
        """By name or UUID. Never by number, as one host's name may be another's number."""
        return await self._look_up(caller, wanted, lambda host: wanted in (host.name, host.id))

    async def detail(self, caller: Caller | None, host: Host) -> HostDetail:
        return await self._calls.read(caller, host.site, FIND, host.name)

    async def change(self, caller: Caller | None, host: Host, change: HostChange) -> Host:
        return await self._calls.write(caller, host.site, CHANGE, (host.name, change))

    async def drain(self, caller: Caller | None, host: Host, **options: Any) -> Emptied:
        """The options are further fields of EmptyingOrder."""
        return await self._empty(caller, host, DRAIN, options)

    async def drain_live(self, caller: Caller | None, host: Host, **options: Any) -> Emptied:
        return await self._empty(caller, host, DRAIN_LIVE, options)

    async def migrations(self, caller: Caller) -> tuple[list[Migration], list[str]]:
        """With the sites that could not be asked."""
        return await self._calls.read_everywhere(caller, MIGRATIONS)

    async def migrations_of(self, caller: Caller, server_id: str) -> list[Migration]:
        number = site_number_of(server_id)
        site = None if number is None else self._site_numbered(number)
        return await self._calls.read(caller, site, MIGRATIONS, server_id) if site else []

    async def evacuate(self, caller: Caller | None, host: Host, **options: Any) -> Emptied:
        return await self._empty(caller, host, EVACUATE, options)

    async def accept_disk(self, caller: Caller | None, host: Host) -> Host:
        return await self._calls.write(caller, host.site, ACCEPT_DISK, host.name)

    async def outcome(self, caller: Caller | None, host: Host, moving: tuple[str, ...]) -> Outcome:
        return await self._calls.read(caller, host.site, OUTCOME, (host.name, moving))

    async def remove(self, caller: Caller | None, host: Host) -> None:
        await self._calls.write(caller, host.site, REMOVE, host.name)

    async def remove_unknown_guest(self, caller: Caller | None, host: Host, server_id: str) -> None:
        await self._calls.write(caller, host.site, REMOVE_UNKNOWN, (host.name, server_id))

    async def settings(self, site: str) -> SiteSettings:
        return await self._homes.read(known_site(self._homes, site), SETTINGS, None)

    async def network(self, site: str) -> Network:
        chosen = await self.settings(site)
        return network_of(chosen, self._homes.topology.group(site).number)

    async def described(self, site: str) -> Described:
        chosen = await self.settings(site)
        return *network_of(chosen, self._homes.topology.group(site).number), *chosen.name_servers

    async def networks(self) -> dict[str, Described]:
        """This site's, and the others' as their regions last heard. Some may be missing."""
        here = self._homes.site
        known, own = await asyncio.gather(known_networks(self._homes), self.described(here))
        return known | {here: own}

    async def configure(
        self, caller: Caller | None, site: str, change: SettingsChange, may_overlap: bool = False
    ) -> SiteSettings:
        write = partial(self._calls.write, caller, site, CONFIGURE, change)
        if (cidr := change.network) is None:
            return await write()
        async with overlaps.changing(self._homes, self._calls, caller, site, cidr, may_overlap):
            return await write()

    async def cross_check(self, caller: Caller | None, site: str) -> list[Finding]:
        """Has the agents list their guests again, then checks the site's books."""
        if caller is not None:
            caller.require("admin")
        rpc, site = self._homes.rpc, known_site(self._homes, site)
        try:
            unchecked = await rpc.call_group(site, RECHECK, None, RECHECK_WAIT_S + 1)
            ask = Signed(caller.token if caller else None, None)
            found = await rpc.call_group(site, CROSS_CHECK, ask, CROSS_CHECK_TIMEOUT_S)
        except OutcomeUnknown as error:
            raise Unavailable(f"Cannot check {site}: {error}") from None
        message = "Its agent did not answer, so its guests were not compared with its claims."
        return found + [Finding("unchecked", host, message) for host in unchecked]

    async def _look_up(
        self, caller: Caller | None, wanted: str, is_wanted: Callable[[Host], bool]
    ) -> HostDetail:
        """The site that it seems to name is only the first one asked."""
        if site := self._site_named_by(wanted):
            with suppress(NotFound):
                return await self._calls.read(caller, site, FIND, wanted)
        found, silent = await self.everywhere(caller, is_wanted)
        require_found(found, silent, is_wanted)
        matches = list(filter(is_wanted, found))
        if len(matches) > 1:
            raise several_hosts(wanted, matches)
        if matches:
            return await self._calls.read(caller, matches[0].site, FIND, matches[0].id)
        raise NotFound(f"Compute host {wanted[:255]} could not be found.")

    def _site_named_by(self, wanted: str) -> str | None:
        if (number := site_number_of(wanted)) is not None:
            return self._site_numbered(number)
        sites = self._homes.topology.sites()
        names = (site.name for site in sites if wanted.startswith(f"{site.name}-"))
        return max(names, key=len, default=None)

    def _site_numbered(self, number: int) -> str | None:
        group = self._homes.topology.site_by_number(number)
        return group.name if group and not group.retired else None

    async def _empty(
        self,
        caller: Caller | None,
        host: Host,
        procedure: Procedure[Signed[EmptyingOrder], Emptied],
        options: dict[str, Any],
    ) -> Emptied:
        batch = EmptyingOrder(
            host.name, *((caller.user_id, caller.project_id) if caller else ("", ""))
        )
        batch, total = replace(batch, **options), Emptied((), {})
        while True:
            skip = (*total.moving, *total.staying)
            try:
                part = await self._calls.write(
                    caller, host.site, procedure, replace(batch, skip=batch.skip + skip)
                )
            except Refused as error:
                if not skip:
                    raise
                raise OutcomeUnknown(
                    f"{len(total.moving)} servers are leaving {host.name}, but then: {error} "
                    "Repeat the request for the rest."
                ) from None
            if not (part.moving or part.staying):
                return total
            total = Emptied(
                total.moving + part.moving, total.staying | part.staying, total.busy + part.busy
            )
