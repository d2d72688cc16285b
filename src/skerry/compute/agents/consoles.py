"""How a console's log gets from a host to the API. It is never stored at the site.

No node calls an agent, so it keeps a poll open at its leader. The poll's reply asks for a
log, and the next poll carries it.
"""

import asyncio
from dataclasses import dataclass

from skerry.compute.agents.protocol import CONSOLE_POLL, HOLD_S, ConsoleAsk, ConsolePoll
from skerry.compute.agents.sessions import is_agent_of, require_hosts, require_leader
from skerry.compute.claims import host_named
from skerry.compute.servers.actions import About, visible_server
from skerry.identity import Tokens
from skerry.mapper import Homes
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Overloaded

MAX_WAITING = 64

# At the home's leader. The result is None for a guest of the fake driver, which has no console.
CONSOLE = Method[About, bytes | None]("compute.console", About, bytes | None)


@dataclass
class _Reader:
    ask: ConsoleAsk
    log: asyncio.Future[bytes]
    is_asked: bool = False


class Consoles:
    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens = homes, tokens
        self._readers: dict[int, _Reader] = {}
        self._new_reader = asyncio.Condition()
        homes.rpc.serve(CONSOLE, self._read, any_node)
        homes.rpc.serve(CONSOLE_POLL, self._poll, is_agent_of(homes.site))

    async def _read(self, _peer: Identity, about: About) -> bytes | None:
        require_leader(self._homes)
        caller, store = self._tokens.check(about.token), await self._homes.sync()
        server = visible_server(store, caller, about.server_id)
        caller.require("member", server.project_id)
        if server.host is None:
            raise Conflict(f"Instance {server.id} is on no host, so it has no console.")
        if not host_named(store, server.host).real_guests:
            return None
        if len(self._readers) >= MAX_WAITING:
            raise Overloaded("Too many consoles are being read at this site. Try again.")
        ask = ConsoleAsk(self._homes.runtime.random.getrandbits(62), server.host, server.id)
        log: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        self._readers[ask.ticket] = _Reader(ask, log)
        try:
            async with self._new_reader:
                self._new_reader.notify_all()
            await asyncio.wait([log], timeout=2 * HOLD_S)
        finally:
            del self._readers[ask.ticket]
        if not log.done():
            raise Conflict(f"The host of instance {server.id} does not answer.")
        return log.result()

    async def _poll(self, peer: Identity, poll: ConsolePoll) -> ConsoleAsk | None:
        require_hosts(peer, poll.hosts)
        answered = self._readers.get(poll.ticket)
        if answered and answered.ask.host in poll.hosts and not answered.log.done():
            answered.log.set_result(poll.log)
        require_leader(self._homes)

        def next_reader() -> _Reader | None:
            waiting = (r for r in self._readers.values() if not r.is_asked)
            return next((r for r in waiting if r.ask.host in poll.hosts), None)

        try:
            async with asyncio.timeout(HOLD_S), self._new_reader:
                reader = await self._new_reader.wait_for(next_reader)
        except TimeoutError:
            return None
        assert reader is not None
        reader.is_asked = True
        return reader.ask
