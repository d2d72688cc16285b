"""The leader's part: it gives out secrets, joins their bearers to agents, and ends their lines."""

import asyncio
from collections.abc import Collection
from hashlib import sha256
from typing import NamedTuple

from skerry.compute.agents.protocol import HOLD_S, SerialAsk
from skerry.compute.agents.sessions import Sessions, is_agent_of, require_leader
from skerry.compute.serial.end import STALL_S
from skerry.compute.serial.line import Line, Party
from skerry.compute.serial.protocol import ANSWER, HANG_UP, ISSUE, OPEN, RECEIVE, SEND, Opened
from skerry.compute.servers.actions import About, visible_server
from skerry.identity import Tokens
from skerry.mapper import Homes
from skerry.models.operations import REMOVE
from skerry.models.servers import Server
from skerry.net.rpc import any_node
from skerry.net.topology import Identity
from skerry.networks.asking import pass_to_leader
from skerry.runtime.errors import Conflict, Forbidden, NotFound, Overloaded, SkerryError

SECRET_LIFE_S = 300.0
# For one project, and for the whole site.
MAX_SECRETS, MAX_LINES = (64, 4096), (8, 128)
ANSWER_WITHIN_S = 2 * HOLD_S
SILENCE_S = 5 * HOLD_S
LOOK_EVERY_S = 0.5

NO_SUCH_SECRET = "This console URL is wrong, has expired or was used already. Ask for a new one."
_DELETED = "The server was deleted."
_HOST_SILENT = "The server's host does not answer."


class _Pass(NamedTuple):
    about: About
    project_id: str
    ends_at: float


class Switchboard:
    def __init__(self, homes: Homes, tokens: Tokens, sessions: Sessions) -> None:
        self._homes, self._tokens, self._sessions = homes, tokens, sessions
        self._runtime, self._now = homes.runtime, homes.runtime.clock.monotonic
        # By the hash of the secret, oldest first.
        self._passes: dict[bytes, _Pass] = {}
        self._lines: dict[bytes, Line] = {}
        rpc, is_agent = homes.rpc, is_agent_of(homes.site)

        def is_either(peer: Identity) -> bool:
            return any_node(peer) or is_agent(peer)

        rpc.serve(ISSUE, self._issue, any_node)
        rpc.serve(OPEN, self._open, any_node)
        rpc.serve(ANSWER, self._answer, is_agent)
        rpc.serve(SEND, self._send, is_either)
        rpc.serve(RECEIVE, self._receive, is_either)
        rpc.serve(HANG_UP, self._hang_up, is_either)

    async def _issue(self, peer: Identity, about: About) -> str:
        """The agent is tried first, as few websocket clients show why a handshake was refused."""
        rpc, leader = self._homes.rpc, self._homes.leader
        if leader and leader != rpc.name and not rpc.own_group(peer):
            # Sending the caller there would cost another trip across the WAN.
            return await pass_to_leader(rpc, leader, ISSUE, about, ANSWER_WITHIN_S + HOLD_S)
        require_leader(self._homes)
        await self._tokens.authenticate(about.token)
        await self._homes.sync()
        trial = self._add_line(peer, self._usable(about), is_trial=True)
        try:
            await self._ring(trial)
        finally:
            del self._lines[trial.ask.line]
        now = self._now()
        self._passes = passes = {key: p for key, p in self._passes.items() if p.ends_at > now}
        own = [key for key, each in passes.items() if each.project_id == trial.project_id]
        if len(own) >= MAX_SECRETS[0]:
            del passes[own[0]]
        _require_room(passes.values(), trial.project_id, MAX_SECRETS, "unused console URLs")
        secret = f"{about.server_id}.{self._runtime.secret_bytes(16).hex()}"
        passes[_hash(secret)] = _Pass(about, trial.project_id, now + SECRET_LIFE_S)
        return secret

    async def _open(self, peer: Identity, secret: str) -> Opened:
        require_leader(self._homes)
        await self._homes.sync()
        if issued := self._passes.get(_hash(secret)):
            await self._tokens.confirm(issued.about.token)
        found = self._passes.get(_hash(secret))  # Another client may have used it meanwhile.
        if found is None or found.ends_at <= self._now():
            raise Forbidden(NO_SUCH_SECRET)
        line = self._add_line(peer, self._usable(found.about), is_trial=False)
        del self._passes[_hash(secret)]
        self._runtime.keep("watch a console", self._watch, line, found.about)
        await self._ring(line)
        return Opened(self._homes.rpc.name, line.ask.line, line.project_id)

    def _usable(self, about: About) -> Server:
        """The one rule for getting a URL, for using it, and for staying connected."""
        caller = self._tokens.check(about.token)
        server = visible_server(self._homes.local, caller, about.server_id)
        caller.require("member", server.project_id)
        if server.task == REMOVE.code:
            raise Conflict(_DELETED)
        if server.locked_by == "admin" and not caller.is_admin:
            raise Conflict("An admin locked the server, so only an admin may use its console.")
        if server.host is None or server.power not in ("running", "paused"):
            raise Conflict("The server is not running, so it has no console.")
        return server

    def _add_line(self, peer: Identity, server: Server, is_trial: bool) -> Line:
        """It replaces the server's last one, whose client may have gone without a word."""
        assert server.host is not None
        alike = [e for e in self._lines.values() if e.ask.is_trial == is_trial and not e.ending]
        replaced = [e for e in alike if e.ask.server_id == server.id and not is_trial]
        others = [each for each in alike if each not in replaced]
        if is_trial:
            _require_room(others, server.project_id, MAX_SECRETS, "requests for console URLs")
        else:
            _require_room(others, server.project_id, MAX_LINES, "open consoles")
        for each in replaced:
            each.end("Another client has opened this console.")
        ask = SerialAsk(self._runtime.secret_bytes(16), server.host, server.id, is_trial)
        client, agent = Party(peer.name, self._now()), Party("", self._now())
        line = self._lines[ask.line] = Line(ask, server.project_id, client, agent)
        return line

    async def _ring(self, line: Line) -> None:
        """Again and again, as the agent may be between two sessions."""
        for _ in range(round(ANSWER_WITHIN_S / LOOK_EVERY_S)):
            if session := self._sessions.ask_for_serial(line.ask):
                line.agent.name = session.agent
                if not session.has_serial:
                    line.end("The host's agent is too old for serial consoles. Upgrade it.")
            await line.until(lambda: line.is_answered, LOOK_EVERY_S)
            if line.ending:
                break
            if line.is_answered:
                return
        line.end(_HOST_SILENT)
        raise Conflict(line.ending)

    async def _watch(self, line: Line, about: About) -> None:
        while not line.ending:
            await asyncio.sleep(LOOK_EVERY_S)
            if reason := self._reason_to_end(line, about) or await self._refusal_of(about.token):
                line.end(reason)
        await asyncio.sleep(2 * HOLD_S)  # Each end learns the reason from its next call.
        if line.client.sent:
            await asyncio.sleep(STALL_S)  # Its agent comes for that once the guest has read more.
        del self._lines[line.ask.line]

    async def _refusal_of(self, token: str) -> str | None:
        """A site that stores nothing keeps its leader, whose copy then hears of no ended access."""
        try:
            await self._tokens.confirm(token)
        except SkerryError as refusal:
            return refusal.message
        return None

    def _reason_to_end(self, line: Line, about: About) -> str | None:
        if not self._homes.is_leader:
            return "The server's site has changed its leader. Ask for a new URL."
        try:
            server = self._usable(about)
        except NotFound:
            return _DELETED
        except SkerryError as refusal:
            return refusal.message
        if server.host != line.ask.host:
            return "The server has moved to another host. Ask for a new URL."
        if self._now() - line.agent.heard_at > SILENCE_S:
            return _HOST_SILENT
        if self._now() - line.client.heard_at > SILENCE_S:
            return "The server's site has lost touch with this endpoint."
        return None

    def _party(self, peer: Identity, key: bytes) -> tuple[Line, Party]:
        if line := self._lines.get(key):
            party = line.agent if peer.role == "agent" else line.client
            if party.name == peer.name:
                party.heard_at = self._now()
                return line, party
        raise Conflict("The server's site has ended this console. Ask for a new URL.")

    async def _answer(self, peer: Identity, key: bytes) -> None:
        self._party(peer, key)[0].answer()

    async def _send(self, peer: Identity, sent: tuple[bytes, int, bytes]) -> int:
        line, party = self._party(peer, sent[0])
        return await line.send(party, *sent[1:])

    async def _receive(self, peer: Identity, wanted: tuple[bytes, int]) -> bytes:
        line, party = self._party(peer, wanted[0])
        return await line.receive(party, wanted[1])

    async def _hang_up(self, peer: Identity, told: tuple[bytes, str]) -> None:
        self._party(peer, told[0])[0].end(told[1])


def _hash(secret: str) -> bytes:
    return sha256(secret.encode()).digest()


def _require_room(
    held: Collection[Line | _Pass], project_id: str, limits: tuple[int, int], what: str
) -> None:
    if sum(each.project_id == project_id for each in held) >= limits[0]:
        raise Overloaded(f"A project may have {limits[0]} {what} at one site.")
    if len(held) >= limits[1]:
        raise Overloaded(f"The server's site has too many {what}. Try again later.")
