"""Seeing that some host has saved each note that a restored site will need.

A delete goes to its server's own host, in a keepsake. If that host does not soon say that it has
saved it, or there is none, other agents are given it. So is every change to a free port. An agent
says so by asking for more news. It is all in the leader's memory, so no change waits for it
(journal/design/notes-for-a-restore.md).
"""

import asyncio
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

from skerry.compute.agents.protocol import Deleted
from skerry.compute.agents.session import Session
from skerry.compute.restores import free_ports, keepsakes
from skerry.mapper import Homes, RecordChange, replace
from skerry.models.hosts import Claim
from skerry.models.ports import FloatingRow, PortRow

# So many agents are given a note that no host of its own has saved.
STAND_INS = 3
# An agent has this long to say that it has saved one.
PATIENCE_S = 0.5
# While no agent saves any, so many of the newest wait.
MAX_OWED = 100_000


@dataclass(slots=True)
class _Owed:
    # The host whose word is enough, if there is one.
    host: str
    # None while it can be made from that host's claim.
    note: Deleted | None
    due_at: float
    savers: frozenset[str] = frozenset()


class Safekeeping:
    def __init__(
        self, homes: Homes, sessions: Mapping[int, Session], wake: Callable[[Session], None]
    ) -> None:
        self._homes, self._sessions, self._wake = homes, sessions, wake
        self._now, self._loop = homes.runtime.clock.monotonic, asyncio.get_running_loop()
        # By the id of a server, port or floating address. A later note replaces an earlier one.
        self._owed: dict[str, _Owed] = {}
        self._timer: asyncio.TimerHandle | None = None

    def watch_ports(self) -> None:
        self._homes.watch(PortRow, self._spread_changes)
        self._homes.watch(FloatingRow, self._spread_changes)

    def begin_term(self) -> None:
        """The last leader may have told nobody of the deletes that are still under way."""
        for claim in self._homes.local.query(Claim):
            if claim.is_removal and keepsakes.is_kept(claim):
                self.expect(claim.host, claim.server_id)

    def expect(self, host: str, server_id: str) -> None:
        """That host is being sent the server's delete."""
        self._owe(server_id, _Owed(host, None, self._now() + PATIENCE_S))

    def note_ended(self, server_id: str, make_note: Callable[[], Deleted]) -> None:
        """Its claim has gone, perhaps before its host has said that it saved the delete."""
        if owed := self._owed.get(server_id):
            owed.note = make_note()

    def spread(self, note: Deleted) -> None:
        self._owe(note.server_id, owed := _Owed("", note, 0))
        self._hand_out(note.server_id, owed, self._listeners())

    def note_poll(self, session: Session, has_unsaved: bool) -> None:
        """Its agent has had all that it was sent."""
        session.has_unsaved = has_unsaved
        for note in () if has_unsaved else session.unconfirmed:
            if (owed := self._owed.get(note.server_id)) is None:
                continue
            if owed.note and note.revision >= owed.note.revision:
                owed.savers |= {session.agent}
            if owed.host in session.hosts or len(owed.savers) >= STAND_INS:
                del self._owed[note.server_id]
        session.unconfirmed.clear()

    def _spread_changes(self, changes: list[RecordChange[Any]] | None) -> None:
        if changes and self._homes.is_leader:
            note_of = partial(free_ports.note_of, self._homes.local, self._homes.site)
            for note in filter(None, map(note_of, changes)):
                self.spread(note)

    def _owe(self, note_id: str, owed: _Owed) -> None:
        self._owed[note_id] = owed
        if len(self._owed) > MAX_OWED:
            del self._owed[next(iter(self._owed))]
        self._timer = self._timer or self._loop.call_later(PATIENCE_S, self._hand_out_overdue)

    def _listeners(self) -> list[Session]:
        now, sessions = self._now(), self._sessions.values()
        attached = (each for each in sessions if each.run and each.polls)
        return [each for each in attached if each.contact.due_by > now and not each.has_unsaved]

    def _hand_out_overdue(self) -> None:
        now, listeners = self._now(), self._listeners()
        for note_id, owed in list(self._owed.items()) if listeners else ():
            if owed.due_at <= now:
                self._hand_out(note_id, owed, listeners)
        self._timer = None
        if not self._homes.is_leader:
            self._owed.clear()
        elif self._owed:
            self._timer = self._loop.call_later(PATIENCE_S, self._hand_out_overdue)

    def _hand_out(self, note_id: str, owed: _Owed, listeners: list[Session]) -> None:
        if owed.note is None:
            keepsake = keepsakes.keepsake_of(self._homes.local, owed.host, note_id)
            if keepsake and keepsake.deleted:
                owed.note = replace(keepsake.deleted, may_have_copy=True)
        others = [session for session in listeners if session.agent not in owed.savers]
        if owed.note is None or (owed.savers and not others):
            del self._owed[note_id]
            return
        owed.due_at = self._now() + PATIENCE_S
        for session in others[: STAND_INS - len(owed.savers)]:
            # With no host, so that it takes the place of no guest's keepsake.
            session.unkept["", note_id] = owed.note
            self._wake(session)
