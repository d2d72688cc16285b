"""Which projects have ever had a server at a site. Its region knows, in case it falls silent."""

from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.usage import SiteUser
from skerry.net.topology import Identity

TIMEOUT_S = 3.0
PROJECTS_A_CALL = 500
ALL_NAMED = ""

_TELL = Procedure[list[str], None]("usage.tell_users", list[str], None)
# Only a site of 0.8.0 asks it: which of these sites the project may have used.
_ASK = Procedure[tuple[str, list[str]], list[str]](
    "usage.may_have_used", tuple[str, list[str]], list[str]
)


def is_site(peer: Identity) -> bool:
    return peer.role == "site"


def serve_site_users(homes: Homes) -> None:
    def ask(reader: Reader, question: tuple[str, list[str]]) -> list[str]:
        return [site for site in question[1] if may_have_used(reader, site, question[0])]

    homes.serve_write(_TELL, _store, is_site)
    homes.serve_read(_ASK, ask, is_site)


async def tell(homes: Homes, region: str, projects: list[str]) -> None:
    for first in range(0, len(projects), PROJECTS_A_CALL):
        await homes.write(region, _TELL, projects[first : first + PROJECTS_A_CALL], TIMEOUT_S)


def _store(tx: Transaction, projects: list[str]) -> None:
    for project_id in projects[:PROJECTS_A_CALL]:
        if project_id == ALL_NAMED or not tx.row(SiteUser, tx.peer.site, project_id):
            tx.put(SiteUser(site=tx.peer.site, project_id=project_id))


def may_have_used(reader: Reader, site: str, project_id: str) -> bool:
    mark = reader.get(SiteUser, site, ALL_NAMED)
    is_known = mark is not None and mark.revision >= reader.restored_at
    return not is_known or reader.row(SiteUser, site, project_id) is not None
