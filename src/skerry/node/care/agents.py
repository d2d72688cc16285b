"""How orders and changes to its site's members reach an agent, which no node calls.

The agent keeps one long poll open at its site's leader. An order that is lost with a poll is
simply sent again, since all of them are safe to repeat. It keeps another open at every member, as a
leader that has been revoked is not told so, and may be in a thief's hands.
"""

import asyncio
import logging
from contextlib import suppress
from functools import partial

from msgspec import Struct

from skerry.mapper import Homes
from skerry.net.rpc import Method, Rpc, operators
from skerry.net.topology import Group, Identity
from skerry.node.care.caretaker import CHECK_TIMEOUT_S, Caretaker
from skerry.node.care.orders import Learn, Order, Report, Restart
from skerry.runtime.errors import Elsewhere, PackedError, SkerryError

HOLD_S = 60.0
CALL_TIMEOUT_S = 3.0
RETRY_S = 1.0
WATCH_AGAIN_S = 5.0

log = logging.getLogger(__name__)


class Mail(Struct, frozen=True):
    node: str
    site: Group | None = None
    order: Order | None = None
    ticket: int = 0


class Answer(Struct, frozen=True):
    ticket: int
    report: Report | None
    error: PackedError | None


# The request is the version of its site that the agent knows.
POLL = Method[int, Mail]("care.poll", int, Mail)
WATCH = Method[int, Group | None]("care.watch", int, Group | None)
ANSWER = Method[Answer, None]("care.answer", Answer, None)
FOR_AGENT = Method[tuple[str, Order], Report]("care.for_agent", tuple[str, Order], Report)


class AgentMailbox:
    """A site node's end."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._rpc = homes, homes.rpc
        self._polls: dict[str, asyncio.Future[Mail]] = {}
        self._unanswered: dict[tuple[str, int], tuple[Mail, asyncio.Future[Answer]]] = {}
        homes.rpc.serve(POLL, self._poll, self._is_own_agent)
        self._site_changed = asyncio.Event()
        homes.rpc.serve(WATCH, self._watch, self._is_own_agent)
        homes.rpc.serve(ANSWER, self._answer, self._is_own_agent)
        homes.rpc.serve(FOR_AGENT, self._pass_on, operators)
        homes.topology.watch(self._announce)
        homes.while_leading(self._hold_polls)

    async def _hold_polls(self) -> None:
        """One that outlived the term might be dead, and would keep orders from the new leader."""
        try:
            await asyncio.Event().wait()
        finally:
            self._end_polls()

    def _end_polls(self, site: Group | None = None) -> None:
        while self._polls:
            self._polls.popitem()[1].set_result(Mail(self._rpc.name, site))

    def _is_own_agent(self, peer: Identity) -> bool:
        return peer.role == "agent" and peer.site == self._rpc.group

    async def _poll(self, agent: Identity, version: int) -> Mail:
        rpc, site = self._rpc, self._homes.topology.group(self._rpc.group)
        if site.version > version:
            return Mail(rpc.name, site)
        # The agent talks to the leader anyway, so a poll there needs no connection of its own.
        if not self._homes.is_leader:
            raise Elsewhere(f"{rpc.name} does not lead its site.", self._homes.leader)
        # An agent answers before it polls again, so either this order or its answer was lost.
        for (name, _), (lost, answer) in self._unanswered.items():
            if name == agent.name and not answer.done():
                return lost
        self._polls[agent.name] = mail = asyncio.get_running_loop().create_future()
        try:
            await asyncio.wait([mail], timeout=HOLD_S)
        finally:
            if self._polls.get(agent.name) is mail:
                del self._polls[agent.name]
        return mail.result() if mail.done() else Mail(rpc.name)

    async def _watch(self, _: Identity, version: int) -> Group | None:
        own_site = partial(self._homes.topology.group, self._rpc.group)
        if own_site().version <= version:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._site_changed.wait(), HOLD_S)
        return own_site() if own_site().version > version else None

    def _announce(self, changed: list[Group]) -> None:
        group = next((each for each in changed if each.name == self._rpc.group), None)
        if group:
            self._site_changed.set()
            self._site_changed = asyncio.Event()
            self._end_polls(group)

    async def _pass_on(self, _: Identity, request: tuple[str, Order]) -> Report:
        (agent, order), ticket = request, self._rpc.runtime.random.getrandbits(62)
        if poll := self._polls.pop(agent, None):
            answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
            mail = Mail(self._rpc.name, None, order, ticket)
            self._unanswered[agent, ticket] = mail, answer
            poll.set_result(mail)
            patience_s = CHECK_TIMEOUT_S if isinstance(order, Restart) else CALL_TIMEOUT_S
            try:
                await asyncio.wait([answer], timeout=patience_s)
            finally:
                del self._unanswered[agent, ticket]
            if answer.done() and (error := answer.result().error):
                raise error.unpack()
            if answer.done() and (report := answer.result().report):
                return report
        raise Elsewhere(f"{agent[:100]} is not connected to its site.")

    async def _answer(self, agent: Identity, answer: Answer) -> None:
        _, waiting = self._unanswered.get((agent.name, answer.ticket), (None, None))
        if waiting and not waiting.done():
            waiting.set_result(answer)


def _watch_every_member(rpc: Rpc, caretaker: Caretaker) -> None:
    watched = set[str]()

    async def watch(member: str) -> None:
        while member in rpc.topology.names_in(rpc.site):
            version = rpc.topology.group(rpc.site).version
            try:
                if site := await rpc.call(member, WATCH, version, HOLD_S + CALL_TIMEOUT_S):
                    await caretaker.obey(Learn([site]))
            except SkerryError:
                await asyncio.sleep(WATCH_AGAIN_S)
        watched.remove(member)

    def watch_new_members(_: object = None) -> None:
        for member in rpc.topology.names_in(rpc.site):
            if member not in watched:
                watched.add(member)
                rpc.runtime.spawn(watch(member), "watch the site's members")

    watch_new_members()
    rpc.topology.watch(watch_new_members)


async def take_orders(rpc: Rpc, caretaker: Caretaker) -> None:
    """An agent's end."""
    _watch_every_member(rpc, caretaker)
    while True:
        try:
            version = rpc.topology.group(rpc.site).version
            mail = await rpc.call_group(rpc.site, POLL, version, HOLD_S + CALL_TIMEOUT_S)
            if mail.site:
                await caretaker.obey(Learn([mail.site]))
            if mail.order is not None:
                try:
                    answer = Answer(mail.ticket, await caretaker.obey(mail.order), None)
                except SkerryError as error:
                    answer = Answer(mail.ticket, None, PackedError.of(error))
                await rpc.call(mail.node, ANSWER, answer, CALL_TIMEOUT_S)
        except SkerryError as error:
            log.debug("no orders from %s: %s", rpc.site, error)
            await asyncio.sleep(RETRY_S * rpc.runtime.random.uniform(0.5, 1.5))
