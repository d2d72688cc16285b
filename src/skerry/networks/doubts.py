"""What a site that has gone back cannot say about ports, until their project's region has answered.

Since its backup, a port may have left or come, or have been deleted and its address given to
another site. So the site neither shows, changes nor denies such a port.
"""

from collections import defaultdict
from collections.abc import AsyncIterator
from functools import partial

from skerry.directory import project_region
from skerry.directory.standing import DIRECTORY
from skerry.mapper import Homes, Reader, Transaction
from skerry.models.plans import NetworkNames, Share
from skerry.models.ports import PortRow, Trail
from skerry.networks import shares
from skerry.networks.asking import STEP_S
from skerry.networks.blocks.holding import covers
from skerry.networks.protocol import MAX_PROJECTS, MOVED_AT, Readiness
from skerry.recovery import Resource, recover
from skerry.runtime.errors import Unavailable

_MOVED_PORTS = Resource("moved ports")


def may_be_gone(reader: Reader, share: Share, row: PortRow) -> bool:
    """A server's port that cannot move is as sure as that server."""
    if row.port.is_on_site_network or (row.server_id and not row.port.can_follow):
        return False
    return not (shares.is_confirmed(reader, share) and covers(share, row.port))


def may_have_missed_moves(reader: Reader, project_id: str | None) -> bool:
    """Its lack of a port then proves nothing. None stands for any project."""
    if not reader.restored_at:
        return False
    if project_id is None:
        return _MOVED_PORTS.is_pending(reader) and any(
            may_have_missed_moves(reader, names.project_id) for names in reader.query(NetworkNames)
        )
    if not shares.names_in(reader, project_id).last_move:
        return False
    share = reader.get(Share, project_id)
    return share.confirmed < reader.restored_at if share else _MOVED_PORTS.is_pending(reader)


def require_still_here(reader: Reader, row: PortRow) -> None:
    """Only the region knows if a frozen port has left, too."""
    share = shares.share_of(reader, row.project_id)
    if may_be_gone(reader, share, row):
        raise shares.unready(Readiness(row.project_id, for_ports=True))
    if row.id in share.leaving:
        raise _moved(row.id, row.project_id)


def require_not_moved(reader: Reader, site: str, port_id: str, project_id: str | None) -> None:
    """Before saying that a port does not exist."""
    if may_have_missed_moves(reader, project_id):
        raise Unavailable(not_heard(site))
    trail = reader.get(Trail, port_id)
    if trail and not trail.is_here and project_id in (None, trail.project_id):
        raise _moved(port_id, trail.project_id)


def _moved(port_id: str, project_id: str) -> Unavailable:
    """Its endpoint then looks for it again."""
    message = f"Port {port_id} has moved to another site. Nothing was done. Try again."
    return Unavailable(message, moved_port_of=project_id)


def not_heard(site: str) -> str:
    return f"A port may have moved, and {site} has yet to hear where. Nothing was done. Try again."


def await_moved_ports(homes: Homes) -> None:
    """For site nodes. It joins the projects that regions name, and the copier does the rest."""

    def by_region(reader: Reader) -> dict[str, list[str]]:
        found = defaultdict(list)
        for key in (names.project_id for names in reader.query(NetworkNames) if names.last_move):
            found[project_region(homes.topology, key)].append(key)
        return found

    async def collect(region: str) -> AsyncIterator[list[str]]:
        asked, read = by_region(homes.local)[region], partial(homes.read, region, MOVED_AT)
        for at in range(0, len(asked), MAX_PROJECTS):
            yield await read(asked[at : at + MAX_PROJECTS], STEP_S)
        joined = (key for key in asked if homes.local.row(Share, key))
        if any(may_have_missed_moves(homes.local, key) for key in joined):
            raise Unavailable(not_heard(homes.site))

    def join(tx: Transaction, _region: str, project_id: str) -> None:
        if not tx.row(Share, project_id):
            shares.join(tx, project_id, for_ports=True)

    recover(homes, _MOVED_PORTS, by_region, collect, join, after=DIRECTORY)
