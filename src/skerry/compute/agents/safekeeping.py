"""Seeing that some host has saved each note that a restored site will need.

A delete goes to its server's own host, in a keepsake. If that host does not soon say that it has
saved it, or there is none, other agents are given it. So is every other note (`free_ports.py`),
but a large server's edit, which goes as a delete does. An agent says so by asking for more news.

No change waits for that. The leader stores now and then how far hosts have saved, and the next one
makes the later notes again from the records (journal/design/notes-for-a-restore.md).
"""

import asyncio
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

from skerry.compute.agents.protocol import Deleted, Keepsake
from skerry.compute.agents.session import Session
from skerry.compute.restores import admin_changes, free_ports, keepsakes, survivors
from skerry.compute.restores.unheard_notes import NOTE_KEEPERS
from skerry.compute.site.settings import holder_of_later_record
from skerry.listing import deletions
from skerry.mapper import Homes, Reader, RecordChange, Transaction, replace
from skerry.mapper.large_tables import resumable
from skerry.models.deletions import AdminChange, GonePort, NotesSaved
from skerry.models.hosts import Claim, Host
from skerry.models.ports import FloatingRow, PortRow
from skerry.models.servers import LaunchKey, Server
from skerry.runtime.errors import SkerryError

# An agent has this long to say that it has saved one.
PATIENCE_S = 0.5
# A note that only absent agents, or those of 0.7.0, are left for is looked at again so often.
AWAIT_KEEPERS_S = 2.0
# While no agent saves any, so many of the newest wait.
MAX_OWED = 100_000
# A new leader hands the notes of about this long out a second time.
RECORD_EVERY_S = 10.0
# Keys are many, so hosts take turns at them, and no file fills much faster than the others.
REVISIONS_A_TURN = 4096
ROWS_A_SWEEP = 500
# A note outlasts its server, so a longer edit is not handed out if its own host saves it in time.
MAX_SPARE_EDIT_BYTES = 1024
_WATCHED: tuple[type[Any], ...] = PortRow, FloatingRow, GonePort, LaunchKey, AdminChange
_NOTED: tuple[type[Any], ...] = *_WATCHED, Server


@dataclass(slots=True)
class _Owed:
    # The host whose word is enough, if there is one.
    host: str
    # None while it can be made from that host's claim.
    note: Deleted | None
    due_at: float
    savers: frozenset[str] = frozenset()
    # So many agents are passed over for it.
    turn: int = 0


class Safekeeping:
    def __init__(
        self, homes: Homes, sessions: Mapping[int, Session], wake: Callable[[Session], None]
    ) -> None:
        self._homes, self._sessions, self._wake = homes, sessions, wake
        self._now, self._loop = homes.runtime.clock.monotonic, asyncio.get_running_loop()
        # By the id of a server, port or floating address. A later note replaces an earlier one.
        self._owed: dict[str, _Owed] = {}
        # Servers with an edit that may be owed, and that their own host's keepsake settles.
        self._large_edits = set[str]()
        self._timer: asyncio.TimerHandle | None = None
        # The revision of the latest change that may have needed a note.
        self._latest = 0
        self._has_missed_changes = False
        # Hosts that were removed, and so took with them the deletes that only they had saved.
        self._removed, self._has_removed = set[str](), asyncio.Event()
        homes.while_leading(self._keep_account)

    def watch_rows(self) -> None:
        for kind in _WATCHED:
            self._homes.watch(kind, self._spread_changes)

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
        self._latest = self._homes.local.revision
        if owed := self._owed.get(server_id):
            owed.note = make_note()

    def spread(self, note: Deleted) -> None:
        self._hand_out(note.server_id, self._spread_soon(note), self._listeners())

    def note_touched(self, claim: Claim) -> None:
        """An edit writes its server's claims as they were."""
        server = self._homes.local.get(Server, claim.server_id)
        if server and server.edited_at >= claim.revision:
            self._spread_row(server)

    def note_missed_changes(self) -> None:
        self._has_missed_changes = True

    def note_poll(self, session: Session, has_unsaved: bool) -> None:
        """Its agent has had all that it was sent."""
        session.has_unsaved = has_unsaved
        for saved in () if has_unsaved else session.unconfirmed:
            if saved.body and saved.server_id in self._large_edits:
                self._settle_edit(saved)
            if (note := saved.deleted) is None or (owed := self._owed.get(note.server_id)) is None:
                continue
            if owed.note and note.revision >= owed.note.revision:
                owed.savers |= {session.agent}
            if owed.host in session.hosts or len(owed.savers) >= NOTE_KEEPERS:
                del self._owed[note.server_id]
        session.unconfirmed.clear()

    def _settle_edit(self, saved: Keepsake) -> None:
        owed = self._owed.get(note_id := free_ports.id_of_edit(saved.server_id))
        if owed and owed.note and owed.host == saved.host and owed.note.revision <= saved.revision:
            del self._owed[note_id]

    def _spread_changes(self, changes: list[RecordChange[Any]] | None) -> None:
        self._has_missed_changes |= changes is None
        for change in changes if changes and self._homes.is_leader else ():
            if change.after:
                self._spread_row(change.after)

    def _spread_row(self, row: free_ports.Noteworthy) -> None:
        self._latest = max(self._latest, row.revision)
        if (note := free_ports.note_of(self._homes.local, self._homes.site, row)) is None:
            return
        if isinstance(row, AdminChange) and row.topic == admin_changes.REMOVED and row.is_set:
            self._removed.add(row.name)
            self._has_removed.set()
        if not isinstance(row, LaunchKey | Server):
            return self.spread(note)
        # Waking three agents would cost more than the change, so that is left to the timer.
        owed = self._spread_soon(note)
        owed.turn = row.revision // REVISIONS_A_TURN
        if isinstance(row, Server) and len(note.port) > MAX_SPARE_EDIT_BYTES:
            owed.host, owed.due_at = row.host or "", self._now() + PATIENCE_S
            self._large_edits.add(row.id)

    def _spread_soon(self, note: Deleted) -> _Owed:
        self._latest = max(self._latest, note.revision)
        self._owe(note.server_id, owed := _Owed("", note, 0))
        return owed

    async def _keep_account(self) -> None:
        homes, self._has_missed_changes = self._homes, True
        while True:
            while self._has_missed_changes or self._removed:
                work = self._owe_again() if self._has_missed_changes else self._hand_on_deletes()
                self._has_missed_changes = False
                await homes.runtime.long_work.collect("notes", work)
            self._has_removed.clear()
            unsaved = (owed.note.revision - 1 for owed in self._owed.values() if owed.note)
            up_to = max(min(unsaved, default=self._latest), self._saved_up_to())
            with suppress(SkerryError):
                while up_to > self._saved_up_to() or _needless(homes.local, up_to):
                    await homes.write_now(partial(self._record, up_to))
            with suppress(TimeoutError):
                async with asyncio.timeout(RECORD_EVERY_S):
                    await self._has_removed.wait()

    def _hand_on_deletes(self) -> Iterator[None]:
        local, removed, self._removed = self._homes.local, self._removed, set()
        for deletion in deletions.recorded_after(local, 0):
            if (server := deletions.server_of(deletion)).host in removed:
                self._spread_soon(keepsakes.delete_of(local, server, deletion.revision, True))
            yield
        for left in (yield from survivors.gather(local, removed)):
            self._spread_soon(free_ports.note_of_survivors(self._homes.site, left))

    def _saved_up_to(self) -> int:
        saved = self._homes.local.get(NotesSaved, self._homes.site)
        return saved.up_to if saved else 0

    def _owe_again(self) -> Iterator[None]:
        local, after = self._homes.local, self._saved_up_to()
        for deletion in deletions.recorded_after(local, after):
            server = deletions.server_of(deletion)
            # Its host may have been fenced then, whatever it is now.
            self._spread_soon(keepsakes.delete_of(local, server, deletion.revision, True))
            yield
        for kind in _NOTED:
            for seen in resumable(local.query(kind)):
                changed_at = seen.edited_at if kind is Server else seen.revision
                # It may have changed since its page was read.
                if changed_at > after and (
                    row := local.get(kind, *kind.schema.primary.values(seen))
                ):
                    self._spread_row(row)
                yield

    def _record(self, up_to: int, tx: Transaction) -> None:
        tx.put(NotesSaved(site=self._homes.site, up_to=up_to))
        for gone in _needless(tx, up_to):
            free_ports.forget(tx, gone)

    def _owe(self, note_id: str, owed: _Owed) -> None:
        self._owed[note_id] = owed
        if len(self._owed) > MAX_OWED:
            del self._owed[next(iter(self._owed))]
        self._timer = self._timer or self._loop.call_later(PATIENCE_S, self._hand_out_overdue)

    def _listeners(self) -> list[Session]:
        now, sessions = self._now(), self._sessions.values()
        attached = (each for each in sessions if each.run and each.polls)
        return [each for each in attached if each.contact.due_by > now and not each.has_unsaved]

    def _are_all(self, listeners: list[Session]) -> bool:
        """Whether no other agent is likely to return, and keep what these are too few for."""
        present = {name for session in listeners for name in session.hosts}
        return all(host.fenced or host.name in present for host in self._homes.local.query(Host))

    def _hand_out_overdue(self) -> None:
        now, listeners = self._now(), self._listeners()
        due = [each for each in self._owed.items() if each[1].due_at <= now] if listeners else []
        are_all = bool(due) and len(listeners) < NOTE_KEEPERS and self._are_all(listeners)
        for note_id, owed in due:
            self._hand_out(note_id, owed, listeners, are_all)
        self._timer = None
        self._large_edits = {
            id for id in self._large_edits if free_ports.id_of_edit(id) in self._owed
        }
        if not self._homes.is_leader:
            self._owed.clear()
        elif self._owed:
            self._timer = self._loop.call_later(PATIENCE_S, self._hand_out_overdue)

    def _hand_out(
        self, note_id: str, owed: _Owed, listeners: list[Session], are_all: bool = False
    ) -> None:
        if owed.note is None:
            keepsake = keepsakes.keepsake_of(self._homes.local, owed.host, note_id)
            if keepsake and keepsake.deleted:
                owed.note = replace(keepsake.deleted, may_have_copy=True)
        others = [session for session in listeners if session.agent not in owed.savers]
        if owed.note is None or (owed.savers and not others and are_all):
            del self._owed[note_id]
            return
        if owed.note.port:
            others = [session for session in others if session.keeps_every_note]
        is_for_later = bool(listeners) and not others
        owed.due_at = self._now() + (AWAIT_KEEPERS_S if is_for_later else PATIENCE_S)
        first = owed.turn % len(others) if others else 0
        for session in (others[first:] + others[:first])[: NOTE_KEEPERS - len(owed.savers)]:
            # With no host, so that it takes the place of no guest's keepsake.
            session.unkept["", note_id] = owed.note
            self._wake(session)


def _needless(reader: Reader, saved_up_to: int) -> list[GonePort]:
    """One batch. There is none while an unheard host may still bring such a port back."""
    if holder_of_later_record(reader, None):
        return []
    found = reader.query(GonePort).limit(ROWS_A_SWEEP)
    return [gone for gone in found if gone.revision <= saved_up_to]
