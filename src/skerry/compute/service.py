"""The compute service of one node. Any site takes any call, and sends it to the server's home."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from skerry.compute.agents.blueprints import serve_blueprints
from skerry.compute.agents.consoles import CONSOLE, Consoles
from skerry.compute.agents.dead_boots import DeadBoots
from skerry.compute.agents.images import serve_images
from skerry.compute.agents.sessions import Sessions
from skerry.compute.attachments.volumes.changes import serve_volumes
from skerry.compute.attachments.volumes.hosts import VolumeHosts
from skerry.compute.fencing.fencer import serve_fencing
from skerry.compute.filters import FilterFeed
from skerry.compute.idempotency import keys
from skerry.compute.idempotency.key_claims import KeyClaims
from skerry.compute.idempotency.key_life import KeyLife
from skerry.compute.idempotency.key_passwords import KeyPasswords
from skerry.compute.kept_room.keeper import RoomKeeper
from skerry.compute.launch import Launch, Launches, Recall, recall_at
from skerry.compute.launching import demands
from skerry.compute.launching.canvass import Question
from skerry.compute.launching.nearness import SiteRoom, sites_near
from skerry.compute.launching.placement import Scheduler
from skerry.compute.launching.resolving import launch_of, named_in_request
from skerry.compute.launching.siting import MIN_ATTEMPT_S, Siting
from skerry.compute.limits import check_order
from skerry.compute.orders import Action, Delete, Launched, LaunchOrder, Rebuild, Resize
from skerry.compute.restores.reconcile import Reconciler
from skerry.compute.restores.replaying import Replayer
from skerry.compute.serial.switchboard import Switchboard
from skerry.compute.server_groups.affinity import Affinity
from skerry.compute.servers import actions
from skerry.compute.servers.actions import About, Act, Actions, no_such_server
from skerry.compute.sets.changes import SetChanges
from skerry.compute.sets.checks import check_sets
from skerry.compute.sets.keeper import SetKeeper
from skerry.compute.sets.service import ServerSets
from skerry.compute.sets.status import serve_status
from skerry.compute.site.admin_calls import AdminGate, known_site
from skerry.compute.site.aggregates import Aggregates, serve_aggregates
from skerry.compute.site.host_admin import HostAdmin, serve_host_admin
from skerry.compute.site.outlines import Outliner
from skerry.compute.site.settings import RETRY_S, expects_its_hosts
from skerry.compute.site.standing import Standing
from skerry.compute.steps.books import Books
from skerry.compute.upkeep import Upkeep
from skerry.compute.usage.at_site import serve_usage
from skerry.compute.usage.upkeep import UsageUpkeep
from skerry.directory import Caller, Directory, ticks
from skerry.directory.placement import home_of
from skerry.identity import Tokens
from skerry.images.service import current_image
from skerry.listing import SiteListing
from skerry.mapper import Homes, replace
from skerry.models.directory import Image, ServerGroup
from skerry.models.servers import (
    GroupRule,
    KeyClaim,
    PastAction,
    Server,
    ServerFlavor,
    site_number_of,
)
from skerry.quota import SiteQuota
from skerry.runtime.errands import time_left
from skerry.runtime.errors import (
    Conflict,
    Forbidden,
    Invalid,
    NotFound,
    OutcomeUnknown,
    SkerryError,
    TooLarge,
    Unavailable,
)

# Short, so that a cut site's server is soon shown from the listing index instead.
SHOW_TIMEOUT_S = 4.0


class Compute:
    def __init__(
        self,
        homes: Homes,
        tokens: Tokens,
        directory: Directory,
        quota: SiteQuota,
        listing: SiteListing,
    ) -> None:
        self._homes, self._directory, self._listing = homes, directory, listing
        self._copy = tokens.copy
        self._key_claims = KeyClaims(homes)
        self._siting = Siting(homes, self._key_claims, listing.sites_with_room)
        self._affinity = Affinity(homes, tokens)
        self._site_number = homes.topology.group(homes.site).number
        self.hosts = HostAdmin(homes, tokens.copy)
        self.aggregates = Aggregates(homes, tokens.copy)
        self.sets = ServerSets(homes, tokens.copy, directory)

        scheduler = Scheduler(homes.site, Standing(homes.runtime.clock.monotonic))
        books = Books(quota, scheduler)
        gate = AdminGate(homes, tokens)
        launches, on_servers = Launches(homes, tokens, quota, scheduler), Actions(tokens, books)
        on_servers.serve(homes)
        SetChanges(homes, launches, on_servers, books)
        serve_status(homes, tokens, SetKeeper(homes))
        self.sessions = sessions = Sessions(homes, tokens, books, Reconciler(books))
        serve_blueprints(homes, tokens)
        serve_volumes(homes, tokens, sessions.gate)
        VolumeHosts(homes, tokens, sessions, scheduler.standing)
        FilterFeed(homes)
        serve_images(homes, gate, books)
        Consoles(homes, tokens)
        Switchboard(homes, tokens, sessions)
        serve_usage(homes, tokens)
        homes.while_leading(lambda: UsageUpkeep(homes).run())
        Replayer(homes, tokens, sessions)
        Upkeep(homes, books)
        RoomKeeper(homes, tokens)
        serve_fencing(homes, tokens, books, sessions)
        DeadBoots(homes, books, sessions)
        KeyLife(homes)
        KeyPasswords(homes, tokens)
        Outliner(homes)
        serve_host_admin(homes, gate, books, quota, sessions, partial(check_sets, homes))
        serve_aggregates(gate, homes.topology.group(homes.site))

    async def launch(
        self,
        caller: Caller,
        order: LaunchOrder,
        request_id: str,
        claimed_as: bytes = b"",
        hinted: Sequence[str] = (),
    ) -> Launched:
        """`claimed_as` is the fingerprint of its claim, if its site was taken from its host.

        `hinted` are the sites to try first, if it names none.
        """
        caller.require("member" if order.host is None else "admin")
        check_order(order)
        try:
            if order.idempotency_key is None:
                launch = await self._resolve(caller, order, request_id)
                launched = await self._send(caller, launch, hinted)
            else:
                launched = await self._launch_keyed(caller, order, request_id, claimed_as, hinted)
        except TooLarge:
            raise Invalid(
                "Each server stores its flavor's specs and its key too, so that many are too "
                "large for one request. Nothing was done. Send several."
            ) from None
        return self._noted(caller, launched)

    async def launch_on_host(
        self, caller: Caller, order: LaunchOrder, site: str, request_id: str
    ) -> Launched:
        """For an order that names only a host, which is now at `site`.

        The host may have been at another when the key was first used, so the key is claimed.
        """
        here = replace(order, site=site)
        if order.idempotency_key is None:
            return await self.launch(caller, here, request_id)
        if first := await self.first_answer(caller, here):
            return first
        claim = KeyClaim(
            project_id=caller.project_id,
            key=order.idempotency_key,
            fingerprint=keys.fingerprint(order),
            entry="",
            sent_to=site,
            attempt=0,
        )
        ended = 0
        while (rival := await self._key_claims.claim(claim, ended)) and rival.sent_to != site:
            if first := await self.first_answer(caller, replace(order, site=rival.sent_to)):
                return first
            ended = rival.revision  # Nothing can land on a host that has left.
        return await self.launch(caller, here, request_id, claim.fingerprint)

    async def sites_near(
        self,
        caller: Caller,
        origin: str,
        within_ms: float | None,
        most: int | None,
        flavor_id: str | None,
    ) -> list[SiteRoom]:
        """With no flavor, it asks nobody."""
        await self._require_site(origin)
        names, question = sites_near(self._homes.topology, origin, within_ms)[:most], None
        if flavor_id is not None:
            if not ticks.has_begun(self._homes.local):
                raise Unavailable("Some nodes are not upgraded yet, and cannot count their room.")
            flavor = await self._flavor(caller, flavor_id)
            question = Question(caller.project_id, flavor, None, 1, is_survey=True)
        return await self._siting.survey(origin, names, question)

    def _noted(self, caller: Caller, launched: Launched) -> Launched:
        self._listing.note_launch(caller.project_id, launched.server_ids, launched.rows())
        return launched

    async def first_answer(self, caller: Caller, order: LaunchOrder) -> Launched | None:
        """For an order that cannot be accepted today, in case it repeats one that was."""
        if order.idempotency_key is None:
            return None
        check_order(order)
        first = await self._recall(caller, order, asks_region=True)
        return first and self._noted(caller, first)

    async def first_answer_on_host(self, caller: Caller, order: LaunchOrder) -> Launched | None:
        """The same, for one that names only a host, which may have been at another site."""
        if (key := order.idempotency_key) is None:
            return None
        claim = await self._key_claims.find(caller.project_id, key, keys.fingerprint(order))
        if claim is None:
            return None
        return await self.first_answer(caller, replace(order, site=claim.sent_to))

    async def first_answer_among(
        self, caller: Caller, order: LaunchOrder, sites: Sequence[str]
    ) -> Launched | None:
        """The same, for one whose site was taken from a host or a network that has gone."""

        async def ask(site: str) -> Launched | SkerryError | None:
            try:
                return await self.first_answer(caller, replace(order, site=site))
            except Conflict:
                return None  # There, the key is another request's.
            except SkerryError as error:
                return error

        answers = await asyncio.gather(*map(ask, sites))
        if first := next((each for each in answers if isinstance(each, Launched)), None):
            return first
        if failure := next((each for each in answers if isinstance(each, SkerryError)), None):
            raise failure
        return None

    def may_be_here(self, server_id: str) -> bool:
        """Whether this site is its home. Raises NotFound if this replica applied its deletion.

        That needs no quorum: a deletion that was applied is committed, and no id is used twice.
        """
        if self._homes.local.row(Server, server_id):
            return True
        if site_number_of(server_id) != self._site_number:
            return False
        if self._homes.was_deleted(Server, server_id):
            raise no_such_server(server_id)
        return True

    def may_read_here(self, server_id: str) -> bool:
        return self.may_be_here(server_id) and not self._homes.replica.is_stuck

    def expects_its_hosts(self) -> bool:
        return expects_its_hosts(self._homes.local, self._homes.site, self._homes.runtime.clock)

    async def show(self, caller: Caller, server_id: str) -> Server:
        while self.may_read_here(server_id):
            try:
                reader = await self._homes.sync()
                if self._homes.replica.is_in_doubt:
                    await self._homes.outwait_doubt(actions.ROLL_CALL_S)
                server = actions.visible_server(reader, caller, server_id)
                return actions.as_known(self._homes, server)
            except Unavailable:
                if self._homes.replica.is_stuck:
                    break
                if not self.expects_its_hosts():
                    raise
            await asyncio.sleep(RETRY_S)
        home = await self.site_of(server_id)
        about = About(caller.token, server_id)
        try:
            server = await self._homes.read(home, actions.SHOW, about, SHOW_TIMEOUT_S)
        except NotFound as error:
            self._listing.note_gone(caller, server_id, error.details.get("revision"))
            raise
        self._listing.note_read(server)
        return server

    async def user_data(self, caller: Caller, server_id: str) -> str | None:
        about = About(caller.token, server_id)
        return await self._homes.read(await self.site_of(server_id), actions.USER_DATA, about)

    async def console(self, caller: Caller, server_id: str) -> bytes | None:
        """The end of its console's log; None if its driver is the fake one."""
        home, about = await self.site_of(server_id), About(caller.token, server_id)
        homes = self._homes
        try:
            return await homes.rpc.call_group(home, CONSOLE, about, time_left(homes.runtime.clock))
        except OutcomeUnknown as error:
            raise Unavailable(f"Cannot read the console at {home}: {error}") from None

    async def history(self, caller: Caller, server_id: str) -> list[PastAction]:
        """Newest first."""
        about = About(caller.token, server_id)
        return await self._homes.read(await self.site_of(server_id), actions.HISTORY, about)

    async def act(self, caller: Caller, server_id: str, action: Action, request_id: str) -> Server:
        home = await self.site_of(server_id)
        act = Act(caller.token, request_id, server_id, action)
        if isinstance(action, Resize):
            act = replace(act, flavor=await self._flavor(caller, action.flavor_id))
        elif isinstance(action, Rebuild):
            image = await self._image(caller, action.image_id)
            minimum = demands.minimum_of(image)
            act = replace(act, min_ram_mb=minimum.ram_mb, min_disk_gb=minimum.disk_gb)
            has_data = None if image.file else bool(image.location)
            act = replace(act, image_has_data=has_data, has_stored_image=bool(image.file))
            if isinstance(action.key_name, str):
                act = replace(act, public_key=await self._public_key(caller, action.key_name))
        server = await self._act_at(caller, home, act)
        assert server is not None
        return server

    async def delete(self, caller: Caller, server_id: str, request_id: str) -> None:
        home = await self.site_of(server_id)
        is_here = home == self._homes.site
        await self._act_at(
            caller, home, Act(caller.token, request_id, server_id, Delete(), is_brief=is_here)
        )

    async def _act_at(self, caller: Caller, home: str, act: Act) -> Server | None:
        try:
            server = await self._homes.write(
                home, actions.ACT, act, self._siting.time_for_attempt()
            )
        except (NotFound, Conflict) as refusal:
            is_as_asked = isinstance(refusal, NotFound) or "has_tag" in refusal.details
            if is_as_asked and home != self._homes.site:
                await self._note_as_found(caller, act.server_id, refusal.details.get("revision"))
            raise
        if server is not None and home != self._homes.site:
            self._listing.note_write(server)
        return server

    async def _note_as_found(self, caller: Caller, server_id: str, gone_at: int | None) -> None:
        """A change that had been made already brings no row, but is to be listed like any other."""
        if gone_at is not None:
            return self._listing.note_gone(caller, server_id, gone_at)
        try:
            with suppress(NotFound):
                await self.show(caller, server_id)
        except SkerryError:
            self._listing.forwarded.add_lost(caller.project_id)

    async def _launch_keyed(
        self,
        caller: Caller,
        order: LaunchOrder,
        request_id: str,
        claimed_as: bytes,
        hinted: Sequence[str],
    ) -> Launched:
        """A repeat gets its first answer, even if the order could not be accepted today."""
        may_wait = order.site is None or self._may_lead_elsewhere(order.group_id)
        if may_wait and (first := await self._recall(caller, order)):
            return first
        try:
            launch = await self._resolve(caller, order, request_id)
        except (Invalid, Forbidden, Conflict, Unavailable):
            if first := await self.first_answer(caller, order):
                return first
            raise
        launch = replace(launch, claimed_as=claimed_as)
        try:
            return await self._send(caller, launch, hinted)
        except Invalid:
            # Its group's region refuses for a deleted group, before any site has seen the key.
            if launch.group and (first := await self.first_answer(caller, order)):
                return first
            raise

    def _may_lead_elsewhere(self, group_id: str | None) -> bool:
        """An affinity group may have moved since, and only its region knows of a deleted group."""
        if group_id is None:
            return False
        group = self._homes.local.get(ServerGroup, group_id)
        return group is None or group.policy == "affinity"

    async def _recall(
        self, caller: Caller, order: LaunchOrder, asks_region: bool = False
    ) -> Launched | None:
        homes, time_left = self._homes, self._siting.time_for_attempt
        key = order.idempotency_key or ""
        ask = Recall(caller.token, order, keys.fingerprint(order))
        if order.site is not None:
            return await recall_at(homes, order.site, ask, time_left())
        here, reused = await homes.sync(time_left()), None
        for name in keys.homes_tried(here, caller.project_id, key, homes.site):
            try:
                if first := await recall_at(homes, name, ask, time_left()):
                    return first
            except Conflict as error:
                reused = error  # There it is another request's. This one may have landed elsewhere.
        claim = None
        if asks_region or reused:
            claim = await self._key_claims.find(caller.project_id, key, ask.fingerprint)
        if claim and (first := await recall_at(homes, claim.sent_to, ask, time_left())):
            return first
        if reused:
            raise reused
        return None

    async def _send(self, caller: Caller, launch: Launch, hinted: Sequence[str]) -> Launched:
        wanted, rule, key = launch.order.site, launch.group, launch.order.idempotency_key

        async def launch_at(site: str, turn: int) -> Launched:
            in_turn = replace(launch, turn=turn)
            if key is not None and wanted is None:
                return await self._siting.launch_keyed_at(site, in_turn, caller.project_id)
            return await self._siting.launch_at(site, in_turn)

        if rule is not None and rule.policy == "affinity":
            search = self._siting.search(launch, caller.project_id, hinted)
            preferred = self._siting.first_choice(caller.project_id, hinted)
            return await self._affinity.launch(
                caller.token, rule, wanted, preferred, search, MIN_ATTEMPT_S, launch_at
            )
        if wanted is None:
            return await self._siting.launch(launch, caller.project_id, hinted)
        return await self._siting.launch_at(wanted, launch)

    async def site_of(self, server_id: str) -> str:
        number, topology = site_number_of(server_id), self._homes.topology
        if number is None:
            raise no_such_server(server_id)
        if topology.site_by_number(number) is None:
            await self._copy.learn_of_site_number(number)
        site = topology.site_by_number(number)
        if site is None or site.retired:
            raise no_such_server(server_id)
        return site.name

    async def _resolve(self, caller: Caller, order: LaunchOrder, request_id: str) -> Launch:
        """Look up what the order names, so that its transaction needs nothing from outside."""
        if order.site is not None:
            await self._require_site(order.site)
        if order.near is not None:
            await self._require_site(order.near)
            if order.site is not None and not self._siting.is_in_range(order, order.site):
                raise Conflict(
                    f"The launch's zone, host or network puts it at {order.site}, which is not "
                    f"that near {order.near}. Nothing was done."
                )
        flavor = await self._flavor(caller, order.flavor_id)
        has_root = order.disks and any(disk.is_root for disk in order.disks)
        image = None if has_root else await self._image(caller, order.image_id)
        launch = launch_of(order, flavor, image, request_id)
        key = None if order.key_name is None else await self._public_key(caller, order.key_name)
        rule = None
        if order.group_id is not None:
            group = await named_in_request(
                self._directory.server_groups.get(caller, order.group_id)
            )
            if group.project_id != caller.project_id:
                raise Invalid(
                    f"Server group {group.id} belongs to another project, and a group's members "
                    "are of its own. Nothing was done."
                )
            if order.near is not None and group.policy == "affinity":
                raise Invalid("An affinity group chooses its own site, so it takes no hint 'near'.")
            made = home_of(self._homes.topology, group.id).number, group.sequence
            rule = GroupRule(group.id, group.policy, group.max_server_per_host or 1, *made)
        fingerprint = b"" if order.idempotency_key is None else keys.fingerprint(order)
        return replace(
            launch, token=caller.token, group=rule, fingerprint=fingerprint, public_key=key
        )

    async def _require_site(self, name: str) -> None:
        if self._homes.topology.find(name) is None:
            await self._copy.learn_of_sites(name)
        known_site(self._homes, name)

    async def _flavor(self, caller: Caller, flavor_id: str) -> ServerFlavor:
        look_up = self._directory.flavors.get(caller, flavor_id)
        return demands.promised(await named_in_request(look_up))

    async def _image(self, caller: Caller, image_id: str) -> Image:
        image = await named_in_request(self._directory.images.get(caller, image_id))
        if image.awaits_data or image.upload:
            look_up = current_image(self._homes, self._copy, self._directory, caller, image_id)
            image = await named_in_request(look_up)
        demands.check_image(image)
        return image

    async def _public_key(self, caller: Caller, name: str) -> str:
        look_up = self._directory.key_pairs.get(caller, caller.user_id, name)
        return (await named_in_request(look_up)).public_key
