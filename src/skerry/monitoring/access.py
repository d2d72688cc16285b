"""Who may look at a node. The node that is asked decides, whoever passed the question on."""

from skerry.directory import Caller
from skerry.identity import Tokens
from skerry.mapper import Homes
from skerry.models.directory import Project
from skerry.net.rpc import operators
from skerry.net.topology import Identity
from skerry.runtime.errors import Forbidden, Unavailable

# Any role in this project may read metrics, and nothing else of the fleet's.
SCRAPE_PROJECT = "skerry-metrics"


class Onlookers:
    """A token of None stands for the asker's operator certificate."""

    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens = homes, tokens

    async def require_admin(self, peer: Identity, token: str | None) -> None:
        if caller := await self._caller(peer, token):
            caller.require("admin")

    async def require_scraper(self, peer: Identity, token: str | None) -> None:
        caller = await self._caller(peer, token)
        if caller is None or caller.is_admin:
            return
        project = self._homes.local.get(Project, caller.project_id)
        if project is None and caller.project_id:
            # As on an empty disk. An endpoint passes on only a token that it has admitted itself,
            # and any node's certificate may read a group's health and size.
            if peer.name != self._homes.rpc.name:
                return
            raise Unavailable("This node does not know the token's project yet. Ask another.")
        if project is None or project.name != SCRAPE_PROJECT:
            raise Forbidden(f"Metrics need the admin role, or a role in project {SCRAPE_PROJECT}.")

    async def _caller(self, peer: Identity, token: str | None) -> Caller | None:
        if token is not None:
            return await self._tokens.authenticate(token)
        if not operators(peer):
            raise Forbidden("This needs a token or an operator's certificate.")
        return None
