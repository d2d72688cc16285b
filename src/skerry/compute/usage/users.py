"""Which projects have ever had a server at a site. Its region knows, in case it falls silent."""

from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.usage import SiteUser
from skerry.net.topology import Identity

TIMEOUT_S = 3.0
PROJECTS_A_CALL = 500
ALL_NAMED = ""

_TELL = Procedure[list[str], None]("usage.tell_users", list[str], None)
# Takes a project and sites of the region, and gives those that the project may have used.
_ASK = Procedure[tuple[str, list[str]], list[str]](
    "usage.may_have_used", tuple[str, list[str]], list[str]
)


def serve_site_users(homes: Homes) -> None:
    def is_site(peer: Identity) -> bool:
        return peer.role == "site"

    homes.serve_write(_TELL, _store, is_site)
    homes.serve_read(_ASK, _may_have_used, is_site)


async def tell(homes: Homes, region: str, projects: list[str]) -> None:
    for first in range(0, len(projects), PROJECTS_A_CALL):
        await homes.write(region, _TELL, projects[first : first + PROJECTS_A_CALL], TIMEOUT_S)


async def may_have_used(homes: Homes, region: str, project_id: str, sites: list[str]) -> list[str]:
    return await homes.read(region, _ASK, (project_id, sites), TIMEOUT_S)


def _store(tx: Transaction, projects: list[str]) -> None:
    for project_id in projects[:PROJECTS_A_CALL]:
        if project_id == ALL_NAMED or not tx.row(SiteUser, tx.peer.site, project_id):
            tx.put(SiteUser(site=tx.peer.site, project_id=project_id))


def _may_have_used(reader: Reader, question: tuple[str, list[str]]) -> list[str]:
    project_id, sites = question

    def is_known(site: str) -> bool:
        mark = reader.get(SiteUser, site, ALL_NAMED)
        return mark is not None and mark.revision >= reader.restored_at

    return [site for site in sites if reader.row(SiteUser, site, project_id) or not is_known(site)]
