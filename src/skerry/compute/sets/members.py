"""Which of a site's servers belong to a set, and which of those have its template."""

from collections.abc import Callable
from operator import attrgetter

from skerry.mapper import Reader, Transaction, replace
from skerry.models.directory import Flavor
from skerry.models.server_sets import SetMember, Template, essence_of
from skerry.models.servers import Server
from skerry.models.usage import has_lost_nothing_since

_sizes = attrgetter("vcpus", "ram_mb", "disk_gb", "ephemeral_gb", "swap_mb")


def note(tx: Transaction, server: Server) -> None:
    if server.in_set:
        tx.put(SetMember(set_id=server.in_set.id, server_id=server.id, history_at=tx.restored_at))


def has_whole_history(reader: Reader, server: Server) -> bool:
    """Whether no restore can have taken an action out of a member's history."""
    row = reader.get(SetMember, server.in_set.id, server.id) if server.in_set else None
    return row is not None and has_lost_nothing_since(reader, row.history_at)


def with_user_data(server: Server, user_data: str | None) -> Server:
    """Listings do not carry user data, so its stamp says what a rebuild has left it with."""
    if (stamp := server.in_set) is None:
        return server
    return replace(server, in_set=replace(stamp, rebuilt_user_data=essence_of(user_data)))


def forget(tx: Transaction, server: Server) -> None:
    if server.in_set:
        tx.delete(SetMember(set_id=server.in_set.id, server_id=server.id))


def of(reader: Reader, set_id: str) -> list[Server]:
    """Oldest first."""
    rows = reader.query(SetMember).where(set_id=set_id)
    return [server for row in rows if (server := reader.get(Server, row.server_id))]


def filled(reader: Reader, set_id: str) -> dict[str, int]:
    """Each member's `SetMember.filled`."""
    return {row.server_id: row.filled for row in reader.query(SetMember).where(set_id=set_id)}


def note_filled(tx: Transaction, set_id: str, before: int, wanted: int) -> None:
    rows = tx.query(SetMember).where(set_id=set_id).all()
    if count := min(wanted, max(before, len(rows))):
        for row in rows:
            if row.filled != count:
                tx.put(row, filled=count)


def is_altered(server: Server, template: Template) -> bool:
    """By a resize or a rebuild. Nobody gave its disk up, so that is no reason to replace it."""
    rebuilt = server.in_set and server.in_set.rebuilt_user_data
    if rebuilt and rebuilt != template.user_data_essence():
        return True
    has = server.flavor.id, server.image_id, server.key_name or None
    return has != (template.flavor_id, template.image_id, template.key_name or None)


def has_former_size(server: Server, flavor: Flavor | None) -> bool:
    """Tools edit a flavor by making it again with its id. That gives no disk up either."""
    return flavor is not None and _sizes(server.flavor) != _sizes(flavor)


def up_to_date_with(reader: Reader, template: Template) -> Callable[[Server], bool]:
    was_made, flavor = made_from(template), reader.get(Flavor, template.flavor_id)
    return lambda s: was_made(s) and not (is_altered(s, template) or has_former_size(s, flavor))


def made_from(template: Template) -> Callable[[Server], bool]:
    digest, meaning = template.digest(), template.meaning()

    def has_it(server: Server) -> bool:
        if (stamp := server.in_set) is None:
            return False
        if stamp.template in (digest, meaning):
            return True
        # The set may have gone back to this server's template, in another spelling.
        if {*server.tags} != {*template.tags}:
            return False
        as_made = replace(template, tags=server.tags, description=server.description)
        is_respelt = as_made != template and as_made.meaning() == meaning
        return is_respelt and stamp.template == as_made.digest()

    return has_it
