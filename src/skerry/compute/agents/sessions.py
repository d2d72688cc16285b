"""The leader's side of its agents' sessions: greetings, attaching, and liveness.

A host has at most one session, and only that session's inventory and reports count. Sessions live
in the leader's memory, so a heartbeat writes nothing and a new leader reconciles every host.
"""

import asyncio
import math
import re
from contextlib import suppress
from functools import partial

from skerry.archive.gate import is_of_own_history
from skerry.archive.offers import Offers
from skerry.archive.pieces import Label, Piece
from skerry.compute import claims
from skerry.compute.agents import host_identity
from skerry.compute.agents.boots import Boots
from skerry.compute.agents.feed import Feed
from skerry.compute.agents.liveness import TICK_S, Silences
from skerry.compute.agents.protocol import (
    ARCHIVE,
    ATTACH,
    EXCHANGE,
    HELLO,
    SETUP,
    Exchange,
    Greeting,
    Inventory,
    News,
    SerialAsk,
    Setup,
    Welcome,
)
from skerry.compute.agents.reports import Reports
from skerry.compute.agents.roll_call import RollCall
from skerry.compute.agents.session import Session, has_ended
from skerry.compute.restores import kept_outlets
from skerry.compute.restores.reconcile import Pair, Reconciler, put_off, to_compare
from skerry.compute.restores.region_witness import admit_loss
from skerry.compute.site import hosts, silence
from skerry.compute.site.settings import has_forgotten, has_gone_back, settings_of
from skerry.compute.site.standing import ASKS_AGAIN_S, RETURNS_S
from skerry.compute.steps.books import Books
from skerry.compute.usage import lapses
from skerry.identity import Tokens
from skerry.mapper import Homes, Parked, Postponed, Transaction, replace
from skerry.models.archives import ArchiveHold
from skerry.models.hosts import REFUSALS, Claim, Guest, Host, Ratios, Refusal
from skerry.models.servers import GuestSetup, Server
from skerry.models.volumes import VolumeClaim
from skerry.net.rpc import Allow, Method, nodes_and_operators
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Elsewhere, Forbidden, SkerryError, Unavailable
from skerry.runtime.release import FORMAT

# The leader does its chores once a round. A refused agent is forgotten after so many silent ones.
ROUND_S = 5.0
SILENT_ROUNDS = 3
RECHECK_WAIT_S = 4.0
RECHECK_POLL_S = 0.05
# An agent that is connected has this long to show that it is alive. It is less than a hello's time.
PROBE_S, PROBE_POLL_S = 2.5, 0.02
# Kept for an agent that does not come for them. One that is still wanted is made again.
MAX_SERIAL_ASKS = 64
# Less than an agent waits for a host to attach.
ARCHIVED_WITHIN_S = 2.5
# So long does an agent's hello wait for its site to replay, so that it attaches right afterwards.
HELLO_HOLD_S = 2.0

# Makes every agent attach again, so that the claims are compared with the guests afresh.
# Returns the hosts that count as up but did not.
RECHECK = Method[None, list[str]]("compute.recheck", None, list[str])


class Sessions:
    def __init__(
        self,
        homes: Homes,
        tokens: Tokens,
        books: Books,
        reconciler: Reconciler,
    ) -> None:
        self._tokens, self._acceptance = tokens, tokens.copy.standing.acceptance
        self._homes, self._books, self._reconciler = homes, books, reconciler
        self._sessions: dict[int, Session] = {}
        self._standing, self._now = books.scheduler.standing, homes.runtime.clock.monotonic
        self.boots = Boots(self._standing)
        self._reports = Reports(
            homes,
            books,
            self._sessions,
            lambda number: self._end([self._sessions[number]]),
        )
        self._of_host: dict[str, Session] = {}
        # Each host's latest session under this leader, even if that has ended.
        self._latest: dict[str, Session] = {}
        # The rounds since an agent of each host was last refused.
        self._refused: dict[str, int] = {}
        self._contenders = host_identity.Contenders(homes.runtime.clock, SILENT_ROUNDS * ROUND_S)
        # What each `Host.stepped_at` is to become. It is written once a round, and at an attach.
        self._steps: dict[str, int] = {}
        # Whether a host's agent answered, while the transaction that asked is run again.
        self._probed: dict[str, bool] = {}
        # Hosts whose agents are of 0.8.0, and so have no archive that the site must hear.
        self.without_archives = set[str]()
        self._hold_may_end = asyncio.Event()
        homes.watch(ArchiveHold, lambda _: self._hold_may_end.set())
        self._next_recheck = 0.0
        self._roll_call = RollCall(homes, self._latest)
        self._feed = Feed(
            homes, self.boots, self._standing, self._sessions, self._of_host, self._end_all
        )
        self.gate = self._feed.gate
        homes.rpc.serve(HELLO, self._hello, is_agent_of(homes.site))
        homes.rpc.serve(ATTACH, self._attach, is_agent_of(homes.site))
        homes.rpc.serve(ARCHIVE, self._archive, is_agent_of(homes.site))
        homes.rpc.serve_promptly(EXCHANGE, self._exchange, is_agent_of(homes.site))
        homes.rpc.serve(SETUP, self._setup, is_agent_of(homes.site))
        homes.rpc.serve(RECHECK, self._recheck, nodes_and_operators)
        Offers(homes.rpc, is_agent_of(homes.site))
        homes.rpc.on_disconnect(self._note_closed)
        homes.while_leading(self._watch_liveness)
        silence.finish_marking(homes)

    def reattach(self, host: str) -> None:
        """Make the host's agent compare its guests with their claims afresh."""
        if session := self._of_host.get(host):
            self._end([session])

    def ask_for_serial(self, ask: SerialAsk) -> Session | None:
        """Returns the session of its host, if that has one."""
        session = self._of_host.get(ask.host)
        if session and session.has_serial and ask not in session.serial_asks:
            session.serial_asks = (*session.serial_asks, ask)[-MAX_SERIAL_ASKS:]
            self._feed.release_held(session)
        return session

    def check_liveness(self, tx: Transaction, name: str) -> None:
        """Postpones the transaction until the host's `up` is exact, and not 20 s late.

        A trouble that its agent reported is forgotten if that agent no longer answers.
        """

        async def probe(parked: Parked) -> None:
            self._probed[name] = await self._answers(name)
            try:
                if not parked.done:
                    parked.retry()
            finally:
                del self._probed[name]

        def hold(parked: Parked) -> None:
            self._homes.runtime.spawn(probe(parked), "probe an agent")

        host = hosts.existing(tx, name)
        machine = host.hypervisor
        if host.up or (machine and machine.trouble):
            if name not in self._probed:
                raise Postponed(hold)
            if not self._probed[name]:
                machine = machine and replace(machine, trouble=None)
                silence.put_host(tx, replace(host, up=False, hypervisor=machine))
                self.reattach(name)

    async def _answers(self, host: str, newcomer: tuple[str, int] = ("", -1)) -> bool:
        """Whether the host has a live agent, other than the one of that name and run."""
        clock, (name, run) = self._homes.runtime.clock, newcomer
        deadline = clock.monotonic() + PROBE_S
        first_polls: dict[int, int] = {}
        while clock.monotonic() < deadline:
            if latest := self._latest.get(host):
                if latest.run == run or self._is_gone(latest, latest.agent == name):
                    return False
                # One exchange may have been on its way when its agent died, but not two.
                if latest.polls >= first_polls.setdefault(latest.number, latest.polls) + 2:
                    return True
                self._feed.release_held(latest)
            elif name and self._homes.rpc.links_from(name) <= 1:
                return False
            await asyncio.sleep(PROBE_POLL_S)
        return False

    def _is_gone(self, session: Session, has_namesake: bool) -> bool:
        """Whether its agent's connection has closed, or that agent has restarted without a host."""
        if self._homes.rpc.links_from(session.agent) <= has_namesake:
            return True
        others = self._sessions.values()
        return any(each.agent == session.agent and each.run != session.run for each in others)

    async def _refuse(self, peer: Identity, names: list[str], refusal: Refusal) -> Conflict:
        if self._contenders.are_two(peer.name):
            refusal = "second_agent"
        self._refused |= dict.fromkeys(names, 0)
        local = self._homes.local
        if any((host := local.get(Host, name)) and host.refusal != refusal for name in names):
            note = partial(host_identity.note_refusal, names=names, refusal=refusal)
            await self._homes.write_now(note)
        return Conflict(f"{names[0]} is refused. {REFUSALS[refusal]}. See `skerry doctor`.")

    async def _vet(self, peer: Identity, specs: list[Greeting]) -> bool:
        """Raises if it has another data directory. Returns False if it has a copy of the right one,
        whose own agent answers."""
        reader, directory, run = await self._homes.sync(), specs[0].directory, specs[0].run
        names = [spec.name for spec in specs]
        wrong = [name for name in names if host_identity.is_another(reader, name, directory)]
        self._contenders.note(peer.name, run)
        if not wrong and self._contenders.is_copy(peer.name, run):
            await self._refuse(peer, names, "second_agent")
            return False
        taken = {self._latest[name].number: name for name in names if name in self._latest}
        for name in taken.values() or wrong[:1]:
            if await self._answers(name, (peer.name, run)):
                rival = self._latest.get(name)
                shared = [each for each in names if rival and each in rival.hosts] or [name]
                refused = await self._refuse(peer, shared, "second_agent")
                if rival and rival.directory == directory and 0 < specs[0].since <= rival.since:
                    # Its own copy was believed while it was silent, or reached a new leader first.
                    # It must repeat what it is told, as a dead agent's hellos may all come late.
                    if specs[0].rival == rival.run:
                        self._contenders.unmask(rival.agent, rival.run)
                        self.reattach(name)
                    raise Conflict(refused.message, rival=rival.run)
                if wrong or not directory:
                    raise refused
                return False
        if wrong:
            raise await self._refuse(peer, wrong, "another_disk")
        return True

    async def _hello(self, peer: Identity, specs: list[Greeting]) -> Welcome:
        homes = self._homes
        names = frozenset(spec.name for spec in specs)
        require_hosts(peer, names)
        require_leader(self._homes)
        site = homes.topology.group(homes.site)
        if not await self._vet(peer, specs):
            return Welcome(homes.rpc.name, 0, 0, Ratios(), is_copy=True)
        if specs[0].is_offering and has_gone_back(homes.local):
            self._hold_may_end.clear()
            with suppress(TimeoutError):
                await asyncio.wait_for(self._hold_may_end.wait(), HELLO_HOLD_S)
            require_leader(homes)
        if has_gone_back(homes.local):
            self._acceptance.note_host()
            self.without_archives |= names if specs[0].format < FORMAT else set()
            raise Conflict(
                f"{site.name} has gone back, and hears its archives.", wants_archive=True
            )
        directory, run = specs[0].directory, specs[0].run
        restarted = [
            n for n in sorted(names) if n not in self._latest or self._latest[n].run != run
        ]

        def register(tx: Transaction) -> None:
            hosts.register(tx, site, specs)
            host_identity.note_refusal(tx, restarted, None)
            hosts.note_restart(tx, [] if specs[0].since else restarted)

        await homes.write_now(register)
        require_leader(self._homes)
        for name in sorted(names):
            self.reattach(name)
        number, revision = homes.runtime.random.getrandbits(62), homes.local.revision
        contact = self._standing.greet(sorted(names))
        self.boots.note_hello(names)
        session = Session(number, peer.name, revision, names, set(names), contact, directory, run)
        session.since, session.heard_at = specs[0].since or revision, self._now()
        session.has_serial = specs[0].has_serial
        self._sessions[number] = session
        self._of_host |= dict.fromkeys(sorted(names), session)
        self._latest |= dict.fromkeys(sorted(names), session)
        session.owes_offer = specs[0].keeps_archive
        self.gate.review()
        ratios = settings_of(homes.local, site.name).ratios
        unheard = tuple(name for name in sorted(names) if claims.is_unheard(homes.local, name))
        welcome = Welcome(homes.rpc.name, number, revision, ratios, unheard=unheard)
        held = homes.local.query(VolumeClaim)
        holding = tuple(name for name in sorted(names) if held.where(host=name).first())
        return replace(welcome, has_archives=True, with_volumes=holding)

    async def _attach(self, peer: Identity, inventory: Inventory) -> list[Guest]:
        session, host = self.session(peer, inventory.session), inventory.host
        if host not in session.unattached:
            raise Conflict(f"{host} is not waiting to attach in this session.")
        # Another of its agent's hosts may have attached, and the archive have gone on since.
        is_own = is_of_own_history(self._homes.local, self._homes.site, inventory.archived)
        seen = inventory.seen if is_own else inventory.dated_at
        if has_forgotten(self._homes.local, host, seen):
            await admit_loss(self._homes, f"{host} has seen revision {seen}")
            raise Unavailable(f"{self._homes.site} has lost writes, and begins as after a restore.")
        session.unattached.remove(host)
        session.contact.due_by = self._now() + RETURNS_S
        if host in self._steps:
            await self._write_steps([host])
        if session.directory and host_identity.is_incomplete(self._homes.local, inventory):
            # Its other hosts share that directory, and it serves none until all have attached.
            raise await self._refuse(
                peer, [host, *sorted(session.hosts - {host})], "incomplete_disk"
            )
        session.is_believed = True
        # Or it would be given a step that the site is about to carry out elsewhere.
        await hosts.finish_fence(self._homes, self._books, host)
        site = self._homes.topology.group(self._homes.site)
        pairs: list[Pair] | None = None
        due: dict[tuple[str, str], Guest] = {}

        def reconcile(tx: Transaction) -> tuple[list[Guest], list[Pair]]:
            self.session(peer, session.number)
            if pairs is None and tx.restored_at:
                lapses.note_inventory(tx, hosts.existing(tx, host), inventory)
            # Before the host counts as heard, and the site gives addresses out again.
            kept_outlets.keep(tx, site.number, host, inventory.outlets)
            left = to_compare(tx, host, inventory.guests) if pairs is None else pairs
            compared = self._reconciler.reconcile(
                tx, host, left, session.revision, inventory.unfinished
            )
            # Not after the commit, by when the other host's comparison may have ended the move.
            session.put_off += put_off(tx, host, inventory.guests)
            if not compared[1]:
                host_identity.believe(tx, host, session.directory)
            return compared

        while pairs != []:
            guests, pairs = await self._homes.write_now(reconcile)
            due |= {(host, guest.server_id): guest for guest in guests}
        if due:
            await self.gate.wait(session.revision, ARCHIVED_WITHIN_S)
            self.session(peer, session.number)
        session.reconciled.add(host)
        session.unsent |= due
        self.boots.note_due(host, due.values())
        return [guest for _, guest in session.send(list(due))]

    async def _archive(self, peer: Identity, asked: tuple[int, Label | None]) -> Piece | None:
        session = self.session(peer, asked[0])
        self._feed.note_archive(session, asked[1])
        return self.gate.cut(session.number)[0] if self.gate.is_called(session.number) else None

    def _exchange(self, peer: Identity, exchange: Exchange) -> asyncio.Future[News]:
        """A site has thousands of these at once, so none has a task or a timer of its own."""
        session, after = self.session(peer, exchange.session), exchange.after
        if exchange.reports:
            for report in exchange.reports:
                if report.host not in session.hosts:
                    raise Forbidden(f"{peer.name} may report only on its own hosts.")
            self._reports.add(session.number, exchange.reports)
            self.boots.note_reports(exchange.reports)
        if after is not None:
            session.polls += 1
            self._feed.note_archive(session, exchange.archived)
        if exchange.stepped_at > session.stepped_at:
            session.stepped_at = exchange.stepped_at
            self._steps |= dict.fromkeys(sorted(session.hosts), exchange.stepped_at)
        return self._feed.answer(session, after)

    async def _setup(self, peer: Identity, guest: tuple[str, str]) -> Setup | None:
        host, server_id = guest
        require_hosts(peer, frozenset([host]))
        reader = await self._homes.sync()
        claim = reader.get(Claim, host, server_id)
        is_theirs = claim is not None and not (claim.unknown or claim.tombstone)
        stored = reader.get(GuestSetup, server_id) if is_theirs else None
        if stored is None:
            return None
        password = None if stored.sealed_password is None else self._unseal(stored.sealed_password)
        return Setup(stored.user_data, stored.public_key, password)

    def _unseal(self, sealed: dict[bytes, bytes]) -> str:
        if (password := self._tokens.unseal(sealed)) is not None:
            return password
        if self._tokens.group_can_unseal(sealed):
            raise Elsewhere(f"{self._homes.rpc.name} cannot read the admin password.", None)
        raise Conflict(
            "The site's keys were replaced before the guest got its admin password. "
            "Rebuild the server, or create it again."
        )

    def session(self, peer: Identity, number: int) -> Session:
        session = self._sessions.get(number)
        if session is None or session.agent != peer.name:
            raise has_ended()
        session.is_heard, session.heard_at = True, self._now()
        self._acceptance.note_host()
        return session

    def _end(self, sessions: list[Session]) -> None:
        for session in sessions:
            del self._sessions[session.number]
            for host in session.hosts:
                del self._of_host[host]
            if session.contact.due_by > self._now():
                session.contact.due_by = self._now() + ASKS_AGAIN_S
            self._feed.forget(session)

    def _end_all(self) -> None:
        self._end(list(self._sessions.values()))

    def _note_closed(self, agent: str) -> None:
        """Its session stays, so that its last reports count, but is sent nothing more."""
        for session in self._sessions.values():
            if session.agent == agent and not self._homes.rpc.links_from(agent):
                session.contact.due_by = self._now()
                self._feed.fail_held(session)

    async def _recheck(self, _peer: Identity, _request: None) -> list[str]:
        require_leader(self._homes)
        clock = self._homes.runtime.clock
        # Attaching pauses an agent's work, so no caller may keep it at that.
        if clock.monotonic() >= self._next_recheck:
            self._next_recheck = clock.monotonic() + ROUND_S
            self._end_all()
        deadline = clock.monotonic() + RECHECK_WAIT_S
        while (unattached := self._unattached_hosts()) and clock.monotonic() < deadline:
            await asyncio.sleep(RECHECK_POLL_S)
            require_leader(self._homes)
        return unattached

    def _unattached_hosts(self) -> list[str]:
        attached = {host for s in self._sessions.values() for host in s.reconciled}
        expected = (host for host in self._homes.local.query(Host) if host.up and not host.fenced)
        return [host.name for host in expected if host.name not in attached]

    def _has_settled(self, server_id: str) -> bool:
        server = self._homes.local.get(Server, server_id)
        return server is not None and server.move is None and server.task is None

    async def _watch_liveness(self) -> None:
        self._feed.start()
        self._standing.begin_term()
        homes, loop = self._homes, asyncio.get_running_loop()
        silences, ticked_at = Silences(homes.local, self._now_ms()), loop.time()
        noted_at = self._roll_call.covers()
        try:
            while True:
                await homes.runtime.beat.round(ticked_at + TICK_S - loop.time())
                ticked_at = loop.time()
                if noted_at < (resumed_at := homes.replica.working_since) < math.inf:
                    noted_at = resumed_at
                    silences.note_break()
                heard = [session for session in self._sessions.values() if session.is_heard]
                names = [host for session in heard for host in session.hosts]
                silences.tick(names, self._now_ms(), homes.replica.is_in_doubt)
                for session in heard:
                    session.is_heard = False
                with suppress(SkerryError):
                    await self._write_silences(silences)
                if silences.ticks_led % round(ROUND_S / TICK_S) == 0:
                    silences.follow_hosts(homes.local)
                    with suppress(SkerryError):
                        await self._do_chores()
        finally:
            self._end_all()
            self._latest.clear()
            self._refused.clear()
            self._steps.clear()
            self.without_archives.clear()
            self._hold_may_end.set()
            self._standing.end_term()
            self.boots.unsent.clear()

    def _now_ms(self) -> int:
        return int(self._homes.runtime.clock.wall() * 1000)

    async def _write_silences(self, silences: Silences) -> None:
        homes = self._homes
        if down := silences.down(homes.local):
            self._end([s for s in self._sessions.values() if not s.hosts.isdisjoint(down)])
        while down:
            down = await homes.write_now(partial(self._mark_down, down))
        has_unsaved = bool(silences.unsaved(homes.local))
        while has_unsaved:
            began_at = self._now()
            has_unsaved = await homes.write_now(silences.save)
            silences.write_ms = round((self._now() - began_at) * 1000)

    async def _do_chores(self) -> None:
        self._end([s for s in self._sessions.values() if any(map(self._has_settled, s.put_off))])
        await self._write_steps(list(self._steps))
        await self._forget_refusals()

    def _mark_down(self, names: list[str], tx: Transaction) -> list[str]:
        """It takes no new guests. Its claims stay, as silence is no proof that guests have stopped.

        Returns those that are left for another batch, by when their agents may have returned.
        """
        rest = (name for name in names if name not in self._of_host)
        for name in tx.while_room(rest):
            if host := tx.get(Host, name):
                silence.put_host(tx, replace(host, up=False))
        return list(rest)

    async def _write_steps(self, names: list[str]) -> None:
        left = {name: self._steps[name] for name in names}
        while left:
            for name in await self._homes.write_now(partial(host_identity.note_steps, steps=left)):
                if self._steps.get(name) == left.pop(name):
                    del self._steps[name]

    async def _forget_refusals(self) -> None:
        """A refused agent tries again every second, so one that does not has gone."""
        refused = [host.name for host in self._homes.local.query(Host) if host.refusal]
        self._refused = {name: self._refused.get(name, 0) + 1 for name in refused}
        if gone := [name for name, rounds in self._refused.items() if rounds >= SILENT_ROUNDS]:
            await self._homes.write_now(
                partial(host_identity.note_refusal, names=gone, refusal=None)
            )
            for name in gone:
                self.reattach(name)


def is_agent_of(site: str) -> Allow:
    return lambda peer: peer.role == "agent" and peer.site == site


def require_leader(homes: Homes) -> None:
    if not homes.is_leader:
        raise Elsewhere(f"{homes.rpc.name} does not lead its site.", homes.leader)


def speaks_for(peer: Identity, names: frozenset[str]) -> bool:
    """An agent's certificate names one host, or is a lab's "SITE/agent[-N]" and covers all."""
    return bool(names) and (is_shared_agent(peer.site, peer.name) or names == {peer.name})


def is_shared_agent(site: str, name: str) -> bool:
    return re.fullmatch(rf"{re.escape(site)}/agent(-\d+)?", name) is not None


def require_hosts(peer: Identity, names: frozenset[str]) -> None:
    if not speaks_for(peer, names):
        raise Forbidden(f"The certificate of {peer.name} is not for those hosts.")
