"""The launch transaction: host, address, quota, record and idempotency key, all or nothing."""

from contextlib import suppress
from functools import partial
from typing import Protocol

import msgspec

from skerry.compute import attachments
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.attachments.pins.books import require_private_for_nics
from skerry.compute.attachments.ports import ways_out
from skerry.compute.attachments.ports.late import LateNics
from skerry.compute.attachments.volumes.rows import vouch
from skerry.compute.claims import host_named
from skerry.compute.idempotency import keys
from skerry.compute.launching.drivers import RunsOn
from skerry.compute.launching.needs import need_of
from skerry.compute.launching.placement import Need, Scheduler
from skerry.compute.limits import check_order
from skerry.compute.orders import Launched, LaunchOrder
from skerry.compute.server_groups import affinity
from skerry.compute.sets import members
from skerry.compute.site import silence
from skerry.compute.site.settings import reconciled_settings
from skerry.compute.steps.boot import CREATING
from skerry.compute.steps.stage import guest_of, hold_for
from skerry.identity import Tokens
from skerry.identity.sealing import Sealed
from skerry.images import vouchers
from skerry.mapper import Homes, Procedure, Transaction, replace
from skerry.mapper.schema import encode_record
from skerry.models.filters import DEFAULT_GROUP
from skerry.models.hosts import Host
from skerry.models.labels import require_removable
from skerry.models.servers import (
    GroupRule,
    GuestSetup,
    LaunchKey,
    LaunchRoute,
    Server,
    ServerFlavor,
    SetStamp,
    Shape,
    new_id,
)
from skerry.net.rpc import any_node
from skerry.quota import SiteQuota
from skerry.runtime.batches import BATCH_BYTES, until_full
from skerry.runtime.errors import NoCapacity, OutcomeUnknown, Unavailable


class Launch(msgspec.Struct, frozen=True, array_like=True):
    token: str
    request_id: str
    order: LaunchOrder
    flavor: ServerFlavor
    group: GroupRule | None
    # Of the order as the client sent it, if it has a key.
    fingerprint: bytes = b""
    # For a keyed launch that names no site: which of its entry site's attempts this is.
    attempt: int | None = None
    public_key: str | None = None
    image_minimum: Shape | None = None
    # For a member of an affinity group: the turn of the pin that sent it here.
    turn: int = 0
    runs_on: RunsOn = ""
    # Nothing reads this. It keeps its place, as 0.8.0 sends it.
    is_untold: bool = False
    # An endpoint of 0.5.0 would list only the first server of a compact answer.
    reads_compact: bool = False
    # For a keyed launch whose site was taken from its host: its fingerprint with no site.
    claimed_as: bytes = b""
    # The fleet keeps the image's data. A site with no real host gives it to the fake driver.
    has_stored_image: bool = False


# The result is text when a numbered attempt found no room. That is committed, unlike a refusal,
# so that no copy of the attempt can land after the entry site has moved on.
LAUNCH: Procedure[Launch, Launched | str] = Procedure("compute.launch", Launch, Launched | str)
# This one says nothing of the room that there is now.
DECLINED_BEFORE = "No valid host was found when this attempt first came. Nothing was done."
# A launch of more servers than this takes over a millisecond.
MAX_LIGHT_COUNT = 16


class Recall(msgspec.Struct, frozen=True, array_like=True):
    token: str
    order: LaunchOrder
    fingerprint: bytes


# The first answer to a keyed order, if it has had one here. It launches nothing.
RECALL: Procedure[Recall, Launched | None] = Procedure("compute.recall", Recall, Launched | None)


async def recall_at(homes: Homes, name: str, ask: Recall, timeout_s: float) -> Launched | None:
    site = homes.topology.find(name)
    if site is None or site.kind != "site" or site.retired:
        return None
    try:
        return await homes.write(name, RECALL, ask, timeout_s)
    except OutcomeUnknown as error:
        raise Unavailable(
            f"Cannot ask {name} about this key: {error} Nothing was created."
        ) from None


class Owner(Protocol):
    """A caller, or a server set."""

    @property
    def project_id(self) -> str: ...

    @property
    def user_id(self) -> str: ...


class Launches:
    def __init__(
        self, homes: Homes, tokens: Tokens, quota: SiteQuota, scheduler: Scheduler
    ) -> None:
        self._tokens, self._quota, self._scheduler = tokens, quota, scheduler
        self._site, self._late = homes.site, LateNics(homes, tokens)
        self._site_number = homes.topology.group(homes.site).number
        homes.serve_write(LAUNCH, self.launch_once, any_node)
        homes.let_share(LAUNCH)
        homes.serve_write(RECALL, self._recall, any_node)

    def _recall(self, tx: Transaction, recall: Recall) -> Launched | None:
        caller = self._tokens.check(recall.token)
        caller.require("member")
        seen = tx.get(LaunchKey, caller.project_id, recall.order.idempotency_key or "")
        if seen is None or not seen.server_ids:
            self._require_keys_known(tx)
            return None
        return self._first_answer(tx, seen, recall.order, recall.fingerprint)

    def _require_keys_known(self, tx: Transaction) -> None:
        """An archive may yet bring a key back."""
        reconciled_settings(tx, self._site)

    def _first_answer(
        self, tx: Transaction, seen: LaunchKey, order: LaunchOrder, fingerprint: bytes
    ) -> Launched:
        password = self._tokens.recall(seen.sealed_password) if seen.sealed_password else None
        if seen.fingerprint != fingerprint or password not in (None, order.admin_password):
            raise keys.reused()
        if seen.sealed_password and password is None:
            raise Unavailable(
                f"That idempotency key made server {seen.server_ids[0]}. Its adminPass was sealed "
                f"to token keys that the leader of {self._site} does not have, so it cannot be "
                "compared with this request's. Nothing was done."
            )
        tx.put(seen)  # A key's life runs from its latest repeat.
        found = filter(None, (tx.get(Server, server_id) for server_id in seen.server_ids))
        servers = until_full(found, lambda server: len(encode_record(server)))
        return Launched(seen.server_ids, seen.reservation_id, tuple(servers))

    def launch_once(self, tx: Transaction, launch: Launch) -> Launched | str:
        caller = self._tokens.check(launch.token)
        caller.require("member" if launch.order.host is None else "admin")
        check_order(launch.order)
        key, password = launch.order.idempotency_key, launch.order.admin_password
        sealed = None if password is None else self._tokens.seal(password)
        if key is None:
            return self.launch_for(tx, caller, launch, sealed)
        project_id, attempt, entry = caller.project_id, launch.attempt, tx.peer.site
        if attempt == 0 and tx.row(LaunchRoute, project_id, key):
            return DECLINED_BEFORE
        seen = tx.get(LaunchKey, project_id, key)
        if seen and seen.server_ids:
            return self._first_answer(tx, seen, launch.order, launch.fingerprint)
        seen = seen or LaunchKey(project_id=project_id, key=key, fingerprint=b"")
        if attempt is not None and attempt <= seen.declined.get(entry, -1):
            return DECLINED_BEFORE
        self._require_keys_known(tx)
        try:
            made = self.launch_for(tx, caller, launch, sealed)
        except NoCapacity as refusal:
            if attempt is None:
                raise
            tx.put(seen, declined=seen.declined | {entry: attempt})
            return refusal.message
        tx.put(
            seen,
            fingerprint=launch.fingerprint,
            server_ids=made.server_ids,
            reservation_id=made.reservation_id,
            sealed_password=sealed,
            claimed_as=launch.claimed_as if attempt is None else None,
        )
        return made

    def launch_for(
        self,
        tx: Transaction,
        owner: Owner,
        launch: Launch,
        sealed: Sealed | None = None,
        stamp: SetStamp | None = None,
    ) -> Launched:
        """Room comes before quota, so that a full site never makes a launch wait for rights."""
        order, size = launch.order, launch.flavor.size
        # Only here, after its key: a repeat gets its first answer, whatever was allowed then.
        if order.metadata:
            require_removable(order.metadata)
        if launch.flavor.extra_specs:
            require_private_for_nics(tx, launch.flavor)
        site = SiteFacts(self._site_number, reconciled_settings(tx, self._site))
        if launch.group is not None and launch.group.policy == "affinity":
            affinity.check_turn(tx, self._site, launch.group.id, launch.turn)
        need = need_of(tx, owner.project_id, launch, order.host)
        if order.max_count > MAX_LIGHT_COUNT:
            tx.take_long_turn(owner.project_id)
        if order.max_count == 1:
            host = self._scheduler.choose(tx, need)
            try:
                offers = attachments.offer(tx, site, order, launch.flavor, [host.name])
            except NoCapacity as refusal:
                (name,), offers = self._with_outlets(tx, site, launch, need, refusal)
                host = host_named(tx, name)
            except Unavailable as refusal:
                if stamp or not self._late.may_wait(tx, site, order, host, refusal):
                    raise
                bare = replace(order, nics=(), wants_address=False)
                offers = attachments.offer(tx, site, bare, launch.flavor, [host.name])
            self._quota.spend(tx, owner.project_id, size)
            server_id = new_id(self._site_number, tx.now_ms, tx.random)
            servers = [
                self._create(
                    tx, owner, launch, sealed, stamp, server_id, host, offers, 0, order.name
                )
            ]
        else:
            hosts = self._scheduler.plan(tx, need, order.min_count, order.max_count)
            try:
                offers = attachments.offer(tx, site, order, launch.flavor, hosts)
            except NoCapacity as refusal:
                hosts, offers = self._with_outlets(tx, site, launch, need, refusal)
            most = min((len(offered) for _, offered in offers), default=len(hosts))
            count = self._quota.spend_up_to(tx, owner.project_id, size, order.min_count, most)
            names = [f"{order.name}-{i + 1}" for i in range(count)] if count > 1 else [order.name]
            # Listings break ties by id, and these share their millisecond.
            in_order = sorted(new_id(self._site_number, tx.now_ms, tx.random) for _ in names)
            create = partial(self._create, tx, owner, launch, sealed, stamp)
            servers = [
                create(in_order[i], host_named(tx, hosts[i]), offers, i, name)
                for i, name in enumerate(names)
            ]
        if servers[0].has_stored_image:
            vouchers.note(tx, self._tokens, servers[0], owner.user_id, launch.token)
        for mount in servers[0].volumes:
            vouch(tx, self._tokens, mount.volume_id, owner.user_id, launch.token)
        ids = tuple([server.id for server in servers])
        rows = () if tx.peer.site == self._site else tuple(servers)
        made = Launched(ids, servers[0].reservation_id, rows, tx.was_postponed)
        is_large = len(rows) > 1 and len(rows) * len(encode_record(rows[0])) > BATCH_BYTES
        return made.compact() if is_large and launch.reads_compact else made

    def _with_outlets(
        self, tx: Transaction, site: SiteFacts, launch: Launch, need: Need, refusal: NoCapacity
    ) -> tuple[list[str], attachments.Offers]:
        """If a new outlet lacked an address, it tries the hosts that need none."""
        order = launch.order
        if avoid := ways_out.hosts_without(tx, refusal):
            with suppress(NoCapacity):
                need = need._replace(avoid=avoid)
                hosts = self._scheduler.plan(tx, need, order.min_count, order.max_count)
                return hosts, attachments.offer(tx, site, order, launch.flavor, hosts)
        raise refusal

    def _create(
        self,
        tx: Transaction,
        owner: Owner,
        launch: Launch,
        sealed: Sealed | None,
        stamp: SetStamp | None,
        server_id: str,
        host: Host,
        offers: attachments.Offers,
        index: int,
        name: str,
    ) -> Server:
        order, now_ms = launch.order, tx.now_ms
        groups = tuple(filter(None, order.security_groups))  # Without NO_OTHER_GROUP.
        has_setup = not (order.user_data is None and launch.public_key is None and sealed is None)
        server = Server(
            id=server_id,
            project_id=owner.project_id,
            user_id=owner.user_id,
            name=name,
            site=self._site,
            flavor=launch.flavor,
            image_id=order.image_id,
            status="BUILD",
            task=CREATING.task,
            generation=1,
            created_at=now_ms,
            updated_at=now_ms,
            request_id=launch.request_id,
            host=host.name,
            host_was_named=order.host is not None,
            group=launch.group,
            launch_index=index,
            key_name=order.key_name,
            description=order.description,
            metadata=order.metadata,
            tags=order.tags and tuple(dict.fromkeys(order.tags)),
            access_ipv4=order.access_ipv4,
            access_ipv6=order.access_ipv6,
            disk_config=order.disk_config,
            config_drive=order.config_drive,
            has_user_data=order.user_data is not None,
            has_setup=has_setup,
            image_minimum=launch.image_minimum,
            has_stored_image=launch.has_stored_image and bool(order.image_id),
            launch_key=order.idempotency_key,
            left_default_group=bool(groups) and DEFAULT_GROUP not in groups,
            other_groups=groups and tuple(name for name in groups if name != DEFAULT_GROUP),
            has_project_mac=host.real_guests and order.wants_address,
            in_set=stamp,
        )
        members.note(tx, server)
        server = tx.add(silence.marked(tx, attachments.reserve(tx, server, offers)))
        if server.volumes:
            host = host_named(tx, host.name)  # It may have taken a copy.
        if order.nics and len(server.ports) < len(order.nics):
            self._late.add(tx, server, order, launch.token)
            hold_for(tx, host, server, server.flavor, None)
        else:
            guest = guest_of(server, CREATING.operation, "running")
            hold_for(tx, host, server, server.flavor, guest)
        if has_setup:
            setup = GuestSetup(server_id=server.id, user_data=order.user_data)
            tx.put(setup, public_key=launch.public_key, sealed_password=sealed)
        return server
