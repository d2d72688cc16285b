"""Taking servers' records back from their hosts, at each host's first comparison since a restore.

Of a server's labels, the last that were edited count. Its flavor, image and setup are those of its
newest guest. A server that the backup lacks is first given a record with no guest, which
`reconcile.py` then makes follow the guest, as it does any other.
"""

from functools import cached_property

from skerry.compute import attachments, claims
from skerry.compute.attachments.ports.recovery import take_back
from skerry.compute.restores import recalled_keys
from skerry.compute.restores.keepsakes import Kept
from skerry.compute.restores.strays import unknown_copies
from skerry.compute.server_groups import groups
from skerry.compute.servers import history
from skerry.compute.servers.lifecycle import DELETING
from skerry.compute.sets import members
from skerry.compute.site.settings import (
    SERVERS,
    holder_of_later_record,
    only_fenced,
    require_all_known,
)
from skerry.compute.steps import delete, engine
from skerry.compute.steps.books import Books
from skerry.compute.usage import meter
from skerry.listing import deletions
from skerry.mapper import Reader, Transaction, replace
from skerry.mapper.schema import decode_record, encode_record
from skerry.models.deletions import Deletion, RecalledDelete, RecalledEdit
from skerry.models.hosts import Claim, Guest, Host, SiteSettings
from skerry.models.servers import (
    GroupRule,
    GuestSetup,
    Server,
    ServerFlavor,
    made_at_ms,
    site_number_of,
)
from skerry.models.usage import EndedUse, Lapse
from skerry.runtime.errors import Unavailable

_LABELS = (
    "edited_at",
    "name",
    "first_name",
    "description",
    "metadata",
    "tags",
    "locked_by",
    "locked_reason",
    "access_ipv4",
    "access_ipv6",
    "disk_config",
    "left_default_group",
    "other_groups",
)
# A request for a server that is gone reads this many at most.
DELETIONS_SEARCHED = 1000
# The clocks of a site's lost nodes may have been so far ahead of its new ones.
CLOCK_SLACK_MS = 3_600_000


def require_not_forgotten(reader: Reader, server_id: str) -> None:
    """Before the answer that there is no such server."""
    if settings := reader.last(SiteSettings):
        try:
            require_all_known(reader, settings.site)
            if host := possible_holder(reader, server_id):
                raise only_fenced(settings.site, host)
        except Unavailable:
            latest = reader.query(Deletion).order_by("-number").limit(DELETIONS_SEARCHED)
            if not any(server_id.encode() in deletion.server for deletion in latest):
                raise


def possible_holder(reader: Reader, server_id: str) -> str | None:
    """An unheard host that may yet bring back that server, which has no record."""
    return holder_of_later_record(reader, None) if may_be_lost(reader, server_id) else None


def may_be_lost(reader: Reader, server_id: str) -> bool:
    """Whether it may have been made before the site's restore, and is not known to be gone."""
    lapse = reader.last(Lapse) if reader.restored_at else None
    if lapse is None or site_number_of(server_id) is None:
        return False
    is_gone = reader.row(EndedUse, server_id) or reader.row(RecalledDelete, server_id)
    return not is_gone and made_at_ms(server_id) <= lapse.until_ms + CLOCK_SLACK_MS


def redo_edit(tx: Transaction, edited: Server) -> None:
    """From a note, which may come before or after the keepsake of the server's own host."""
    if server := tx.get(Server, edited.id):
        if server.project_id == edited.project_id and server.edited_at < edited.edited_at:
            _relabel(tx, server, edited)
    elif may_be_lost(tx, edited.id):
        held = tx.get(RecalledEdit, edited.id)
        if held is None or decode_record(Server, held.server).edited_at < edited.edited_at:
            tx.put(RecalledEdit(server_id=edited.id, server=encode_record(edited)))


def _relabel(tx: Transaction, server: Server, kept: Server) -> None:
    # 0.6.0 dated no edit, so the later row has the later labels.
    if (kept.edited_at, kept.revision) > (server.edited_at, server.revision):
        labels = {name: getattr(kept, name) for name in _LABELS}
        if (relabelled := take_back(tx, replace(server, **labels), kept)) != server:
            tx.put(relabelled.stamped(tx.now_ms))


class Adoption:
    """One transaction's."""

    def __init__(self, tx: Transaction, books: Books, host: str, kept: dict[str, Kept]) -> None:
        self._tx, self._books, self._host, self._kept = tx, books, host, kept

    def recall(self, guest: Guest) -> None:
        """Before the guest is compared."""
        tx, kept = self._tx, self._kept.get(guest.server_id)
        if kept is None:
            return
        if server := tx.get(Server, guest.server_id):
            _relabel(tx, server, kept.server)
        elif self._is_forgotten(guest):
            self._revive(kept, guest)
            if edit := tx.get(RecalledEdit, guest.server_id):
                tx.delete(edit)
                redo_edit(tx, decode_record(Server, edit.server))
        if kept.actions and (server := tx.get(Server, guest.server_id)):
            history.take_back(tx, server, kept.actions)
            is_dropped = kept.server.task and guest.generation < kept.server.generation
            if is_dropped and server.generation <= kept.server.generation:
                history.record_failure(tx, server, history.NOT_DONE)

    def as_built(self, server: Server, guest: Guest) -> Server:
        """For the guest that the server is about to follow."""
        tx, kept = self._tx, self._kept.get(guest.server_id)
        if kept is None or kept.server.generation < guest.generation:
            return server
        flavor = _flavor_of(kept.server, self._host, guest)
        server = meter.as_kept(tx, server, kept.server, kept.used, flavor or server.flavor)
        built = replace(server, evacuated_from=kept.server.evacuated_from)
        if flavor:
            move = server.move and replace(server.move, old_flavor=flavor, new_flavor=flavor)
            built = replace(built, flavor=flavor, move=move)
            if more := built.charge.beyond(server.charge):
                self._books.quota.charge(tx, server.project_id, more)
            self._books.quota.release(tx, server.project_id, server.charge.beyond(built.charge))
        if kept.server.image_id == guest.image_id and kept.server.task != DELETING:
            built = self._with_setup(built, kept)
        return tx.put(built.stamped(tx.now_ms))

    def amend(self, guest: Guest) -> None:
        """After it is compared, whether or not it is still the server's guest."""
        self._judge_history(guest)
        if (kept := self._kept.get(guest.server_id)) and kept.server.task != DELETING:
            meter.amend(self._tx, kept.server, kept.used)

    def _judge_history(self, guest: Guest) -> None:
        """Only the keepsake of its own guest's last order has every action."""
        tx, kept = self._tx, self._kept.get(guest.server_id)
        server = tx.get(Server, guest.server_id) if claims.is_unheard(tx, self._host) else None
        if server and server.host == self._host:
            whole_at = kept.server.generation if kept and kept.has_whole_history else -1
            members.note_history(tx, server, whole_at >= guest.generation)

    def goes_on_deleting(self, guest: Guest) -> bool:
        """After it is compared. A delete that its host had yet to carry out is ordered again."""
        tx, kept = self._tx, self._kept.get(guest.server_id)
        if kept is None or kept.server.task != DELETING:
            return False
        server = tx.get(Server, guest.server_id)
        if server is None or server.task == DELETING:
            return False
        if server.host != self._host and server.generation > kept.server.generation:
            return False  # It was evacuated after the restore, and has a disk that nobody gave up.
        engine.save(tx, self._books, delete.start(tx, server))
        return True

    def _is_forgotten(self, guest: Guest) -> bool:
        """And not deleted, while its host was fenced or after it was found on another."""
        tx, server_id = self._tx, guest.server_id
        if tx.row(Claim, self._host, server_id) or self._deleted is None:
            return False
        if tx.row(RecalledDelete, server_id):
            return False
        # A host has told of its delete. Only a record that will finish that delete may come back.
        if tx.row(EndedUse, server_id) and self._kept[server_id].server.task != DELETING:
            return False
        twins = unknown_copies(tx, server_id)
        is_newest = all(not c.is_removal and g.generation < guest.generation for c, g in twins)
        return is_newest and server_id not in self._deleted

    @cached_property
    def _deleted(self) -> set[str] | None:
        """Since the oldest of these records was sent. None if some have been forgotten."""
        tx = self._tx
        if deletions.forgotten_revision(tx) > tx.restored_at:
            return None
        since = min(kept.server.revision for kept in self._kept.values())
        return {deletions.server_of(each).id for each in deletions.recorded_after(tx, since)}

    def _revive(self, kept: Kept, guest: Guest) -> None:
        tx, server = self._tx, meter.as_revived(self._tx, kept.server, kept.used)
        for claim, _ in unknown_copies(tx, server.id):
            self._books.strays.supersede(tx, claim)
        bare = replace(server, status="ERROR", power="absent", task=None, generation=0, move=None)
        bare = replace(attachments.release(tx, bare), host=None, left_on=(), silent_host=None)
        bare = replace(bare, found_size=None, found_shape=None, group=self._group_of(server))
        tx.put(take_back(tx, self._with_setup(bare, kept), server).stamped(tx.now_ms))
        self._books.quota.charge(tx, server.project_id, bare.charge)
        members.note(tx, server)
        members.note_history(tx, server, is_whole=False)
        if kept.key:
            recalled_keys.take_back(tx, kept.key, server.id, is_live=True)

    def _group_of(self, server: Server) -> GroupRule | None:
        """A host that was fenced may return after the site has let an affinity group go."""
        tx, rule = self._tx, server.group
        if rule is None or rule.policy != "affinity" or SERVERS.is_pending(tx):
            return rule
        is_here = tx.query(Claim).where(group_id=rule.id, host=self._host).first() is not None
        return rule if is_here else None

    def _with_setup(self, server: Server, kept: Kept) -> Server:
        record = kept.server
        if kept.setup:
            self._tx.put(kept.setup)
        else:
            self._tx.delete(GuestSetup(server_id=server.id))
        if server.in_set and record.in_set:
            digest = record.in_set.rebuilt_user_data
            server = replace(server, in_set=replace(server.in_set, rebuilt_user_data=digest))
        return replace(
            server,
            image_id=record.image_id,
            image_minimum=record.image_minimum,
            has_stored_image=record.has_stored_image,
            key_name=record.key_name,
            has_user_data=record.has_user_data,
            has_setup=kept.setup is not None,
        )


def fence_again(tx: Transaction, name: str) -> None:
    """Once that host has been compared: give back the fences that its guests show were lost.

    Such a fence is like one that came with the backup. It keeps the host out of service, and only
    the operator can say that the host is off.
    """
    for claim in tx.query(Claim).where(host=name).all():
        server = tx.get(Server, claim.server_id)
        for left, generation in server.evacuated_from if server else ():
            host = tx.get(Host, left)
            if host is None or host.fenced or host.fenced_restore >= tx.restored_at:
                continue
            if left != name and claims.is_unheard(tx, left):
                continue
            # A host that had been back in service would have erased that copy.
            copy = tx.get(Claim, left, claim.server_id)
            is_left = copy and copy.unknown and copy.guest and copy.guest.generation <= generation
            if is_left or groups.left_behind(tx, left):
                tx.put(replace(host, fenced=True))


def _flavor_of(record: Server, host: str, guest: Guest) -> ServerFlavor | None:
    move = record.move
    flavors = (move.flavor_on(host), move.new_flavor, move.old_flavor) if move else (record.flavor,)
    return next((flavor for flavor in flavors if flavor.shape == guest.shape), None)
