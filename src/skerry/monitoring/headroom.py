"""What a site could launch if it were cut now: the idle quota rights that it holds."""

from collections.abc import Iterator
from functools import partial
from itertools import islice

from msgspec import Struct

from skerry.directory import Tokens
from skerry.mapper import Homes, Procedure, Reader
from skerry.models.directory import Project
from skerry.models.quota import Rights
from skerry.models.size import Size
from skerry.net.rpc import nodes_and_operators
from skerry.quota.rights import read_rights
from skerry.quota.usage import require

# A page holds up the site's event loop for a few milliseconds.
ROWS_A_PAGE = 500


class Headroom(Struct, frozen=True):
    project_id: str
    project: str
    used: Size
    idle: Size
    reserve: Size


class PageAsk(Struct, frozen=True):
    token: str | None
    after_project: str = ""


HEADROOM = Procedure[PageAsk, list[Headroom]]("monitoring.headroom", PageAsk, list[Headroom])


def serve_headroom(homes: Homes, tokens: Tokens) -> None:
    homes.serve_read(HEADROOM, partial(_page, tokens), nodes_and_operators)


async def headroom_at(homes: Homes, token: str | None, site: str) -> list[Headroom]:
    """A project that is left out could launch nothing."""
    rows: list[Headroom] = []
    while True:
        page = await homes.read(site, HEADROOM, PageAsk(token, rows[-1].project_id if rows else ""))
        rows += page
        if len(page) < ROWS_A_PAGE:
            return [row for row in rows if row.used or row.idle or row.reserve]


def headrooms(reader: Reader, after: str = "") -> Iterator[Headroom]:
    """It holds no scan open, so the store may change between two rows."""
    while stored := reader.query(Rights).where(project_id__gt=after).first():
        after = stored.project_id
        if project := reader.get(Project, after):
            rights = read_rights(reader, after)
            yield Headroom(after, project.name, rights.used, rights.idle, rights.reserve)


def _page(tokens: Tokens, reader: Reader, ask: PageAsk) -> list[Headroom]:
    require(tokens, reader, ask.token, "admin")
    return list(islice(headrooms(reader, ask.after_project), ROWS_A_PAGE))
