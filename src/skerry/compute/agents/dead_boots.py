"""Ending the boots of a host that has fallen silent (journal/design/sick-hosts.md).

One that its agent was never sent goes elsewhere. Any other may be running, so its launch only ends
in ERROR after a deadline, and keeps its claim until the host reports or is fenced.
"""

from functools import partial

from skerry.compute import claims
from skerry.compute.agents.sessions import Sessions
from skerry.compute.server_groups import groups
from skerry.compute.site.settings import may_hide_guests
from skerry.compute.steps import boot, engine
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import Answer, is_awaited
from skerry.mapper import Homes, Transaction
from skerry.models.hosts import Claim, Host
from skerry.models.servers import Server
from skerry.runtime.errors import NoCapacity

ROUND_S = 1.0
ROUNDS_BETWEEN_DEADLINES = 10
# From when its host is down. A host that reboots, or is fenced through its BMC, takes less.
DEADLINE_S = 110.0


class DeadBoots:
    def __init__(self, homes: Homes, books: Books, sessions: Sessions) -> None:
        self._homes, self._books, self._sessions = homes, books, sessions
        self._boots, self._counts = sessions.boots, homes.runtime.counts
        homes.while_leading(self._run)

    async def _run(self) -> None:
        homes, standing = self._homes, self._books.scheduler.standing
        down_s: dict[str, float] = {}
        while True:
            for _ in range(ROUNDS_BETWEEN_DEADLINES):
                await homes.runtime.beat.round(ROUND_S)
                for name in dict.fromkeys(host for host, _ in self._boots.unsent):
                    with homes.runtime.isolated("end a dead host's boots"):
                        move = partial(self._move_unsent, name)
                        while standing.is_lost(name) and (moved := await homes.write_now(move)):
                            self._counts["boots_moved"] += moved
            down = [h for h in homes.local.query(Host) if h.guests and not (h.up or h.fenced)]
            step_s = ROUND_S * ROUNDS_BETWEEN_DEADLINES
            down_s = {host.name: down_s.get(host.name, -step_s) + step_s for host in down}
            for name in [name for name, waited_s in down_s.items() if waited_s >= DEADLINE_S]:
                if any(each.status == "BUILD" for each in claims.servers_on(homes.local, name)):
                    with homes.runtime.isolated("end a dead host's boots"):
                        while ended := await homes.write_now(partial(self._give_up, name)):
                            self._counts["boots_given_up"] += ended

    def _move_unsent(self, name: str, tx: Transaction) -> int:
        books, moved = self._books, 0
        for key in tx.while_room([key for key in self._boots.unsent if key[0] == name]):
            claim, server = tx.get(Claim, *key), tx.get(Server, key[1])
            if not (claim and server and is_awaited(server, claim)) or claim.tombstone:
                continue
            if claim.is_removal or self._may_leave(tx, server, claim):
                # Its session still has the instruction, and would send it until this commits.
                self._sessions.reattach(name)
                answer = Answer(claim, "absent", "Its host fell silent.")
                engine.take(tx, books, server, "removed" if claim.is_removal else "failed", answer)
                engine.carry_on_group(tx, books, server)
                moved += 1
        return moved

    def _may_leave(self, tx: Transaction, server: Server, claim: Claim) -> bool:
        """One with nowhere to go waits, as its agent may only be restarting."""
        if server.move:
            return not claims.host_named(tx, claim.host).up
        if server.host_was_named:
            return False
        scheduler = self._books.scheduler
        try:
            if server.group is None or server.group.policy != "affinity":
                scheduler.plan(tx, boot.need_of(tx, server), 1, 1)
                return True
            members = groups.members_on(tx, server.group, claim.host)
            if any((claim.host, member.id) not in self._boots.unsent for member in members):
                return False
            scheduler.choose_for_all(tx, [boot.need_of(tx, member) for member in members])
            return not any(member.host_was_named for member in members)
        except NoCapacity:
            return False

    def _give_up(self, name: str, tx: Transaction) -> int:
        host, ended = tx.get(Host, name), 0
        if host is None or host.up or host.fenced or may_hide_guests(tx, host):
            return 0
        for server in tx.while_room(claims.servers_on(tx, name)):
            claim = claims.claim_on(tx, name, server.id)
            if server.status == "BUILD" and is_awaited(server, claim) and not claim.is_removal:
                self._sessions.reattach(name)
                if (name, server.id) in self._boots.unsent:
                    engine.save(tx, self._books, boot.never_built(tx, server, claim))
                else:
                    engine.save(tx, self._books, boot.unanswered(tx, server))
                ended += 1
        return ended
