"""What a site that has gone back cannot say about ports, until their project's region has answered.

Since its backup, a port may have left or come, or have been deleted and its address given to
another site. So the site neither shows, changes nor denies such a port.
"""

from collections.abc import Iterator
from functools import partial

from skerry.directory import project_region
from skerry.directory.standing import DIRECTORY
from skerry.mapper import Homes, Reader
from skerry.models.plans import NetworkNames, Share
from skerry.models.ports import PortRow, Trail
from skerry.networks import shares
from skerry.networks.blocks.holding import covers
from skerry.networks.protocol import Readiness
from skerry.recovery import Resource, recover
from skerry.runtime.errors import Unavailable

_MOVED_PORTS = Resource("moved ports")


def may_be_gone(reader: Reader, share: Share, row: PortRow) -> bool:
    """A server's port that cannot move is as sure as that server."""
    if row.port.is_on_site_network or (row.server_id and not row.port.can_follow):
        return False
    return not (shares.is_confirmed(reader, share) and covers(share, row.port))


def may_have_missed_moves(reader: Reader, site: str, project_id: str | None) -> bool:
    """Its lack of a port then proves nothing. None stands for any project."""
    if project_id is None:
        return _MOVED_PORTS.is_pending(reader) and any(_unheard_projects(reader, site))
    return bool(reader.restored_at) and _is_unheard(
        reader, site, shares.names_in(reader, project_id)
    )


def require_still_here(reader: Reader, row: PortRow) -> None:
    """Only the region knows if a frozen port has left, too."""
    share = shares.share_of(reader, row.project_id)
    if row.id in share.leaving or may_be_gone(reader, share, row):
        raise shares.unready(Readiness(row.project_id, for_ports=True))


def require_not_moved(reader: Reader, site: str, port_id: str, project_id: str | None) -> None:
    """Before saying that a port does not exist. Its endpoint then looks for it again."""
    if may_have_missed_moves(reader, site, project_id):
        raise Unavailable(not_heard(site))
    trail = reader.get(Trail, port_id)
    if trail and not trail.is_here and project_id in (None, trail.project_id):
        message = f"Port {port_id} has moved to another site. Nothing was done. Try again."
        raise Unavailable(message, moved_port_of=trail.project_id)


def not_heard(site: str) -> str:
    return f"A port may have moved, and {site} has yet to hear where. Nothing was done. Try again."


def await_moved_ports(homes: Homes) -> None:
    """For site nodes. The copier does the asking, and this notes when it has ended."""

    def regions(reader: Reader) -> Iterator[str]:
        return map(partial(project_region, homes.topology), _unheard_projects(reader, homes.site))

    recover(homes, _MOVED_PORTS, regions, after=DIRECTORY)


def _unheard_projects(reader: Reader, site: str) -> Iterator[str]:
    return (n.project_id for n in reader.query(NetworkNames) if _is_unheard(reader, site, n))


def _is_unheard(reader: Reader, site: str, names: NetworkNames) -> bool:
    return site in names.port_sites and shares.copy_of(reader, names.project_id) is None
