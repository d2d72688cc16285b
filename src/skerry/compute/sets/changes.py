"""The transaction that takes a set one step further at its site.

It counts the members and changes them together. So a repeat, a late copy or a new leader's attempt
finds the work done, and needs no idempotency key.
"""

import uuid
from contextlib import suppress

from msgspec import Struct

from skerry.compute.launch import MAX_LIGHT_COUNT, Launches
from skerry.compute.servers.actions import Actions
from skerry.compute.sets import members, templates
from skerry.compute.sets.planning import SetAtSite, Timing
from skerry.compute.site.settings import reconciled_settings
from skerry.compute.steps import delete, engine
from skerry.compute.steps.books import Books
from skerry.mapper import Homes, Procedure, Transaction, replace
from skerry.models.server_sets import ServerSet
from skerry.models.servers import SetStamp
from skerry.runtime.errors import Conflict, Unavailable


class Advance(Struct, frozen=True, array_like=True):
    set_id: str
    timing: Timing


# The leader sends it to itself, as only a procedure can be parked until its quota rights arrive.
ADVANCE = Procedure[Advance, None]("sets.advance", Advance, None)


class SetChanges:
    def __init__(self, homes: Homes, launches: Launches, actions: Actions, books: Books) -> None:
        self._homes, self._site = homes, homes.site
        self._launches, self._actions, self._books = launches, actions, books
        homes.serve_write(ADVANCE, self._advance, homes.rpc.own_group)

    def _advance(self, tx: Transaction, advance: Advance) -> None:
        reconciled_settings(tx, self._site)  # A host may yet bring back a forgotten member.
        found = SetAtSite(self._homes, tx, advance.set_id)
        plan = found.plan(advance.timing)
        for server in tx.while_room(plan.marks):
            tx.put(server)
        for server in tx.while_room(plan.deletes):
            engine.save(tx, self._books, delete.start(tx, server))
        for server in tx.while_room(plan.starts):
            with suppress(Conflict, Unavailable):  # It must not hold up the other repairs.
                self._actions.start_unasked(tx, server)
        if plan.launches and found.wish:
            self._launch(tx, found.wish, min(plan.launches, MAX_LIGHT_COUNT), plan.place)
        if plan.has_work:
            members.note_filled(tx, advance.set_id, plan.filled or found.filled, found.wanted)

    def _launch(self, tx: Transaction, wish: ServerSet, most: int, place: str) -> None:
        """As many as its quota and the site's room allow."""
        launch, drawn = templates.launch_for(tx, wish), tx.random.getrandbits(128)
        name = f"{wish.name}-{self._site[:100]}-{drawn & 0xFFFFFF:06x}"
        order = replace(launch.order, name=name, max_count=most)
        launch = replace(launch, order=order, request_id=f"req-{uuid.UUID(int=drawn, version=4)}")
        stamp = SetStamp(wish.id, wish.template.meaning(), wish.changed, place)
        self._launches.launch_for(tx, wish, launch, stamp=stamp)
