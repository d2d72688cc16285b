"""Asking sites whether they have room for a launch.

Every answer is read after its question was put, so "no room" is never stale. Questions for one
group share calls, and a process starts those at a fixed pace. A region's node asks its own sites
for the whole fleet, so however many launches search, a site answers a bounded number of reads.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Annotated

import msgspec

from skerry.compute.kept_room import places
from skerry.compute.launching import placement
from skerry.compute.launching.drivers import RunsOn
from skerry.compute.launching.needs import need_of
from skerry.compute.launching.placement import Scheduler
from skerry.compute.site.settings import unheard_host
from skerry.mapper import Homes, Procedure, Reader
from skerry.mapper.long_reads import serve_long_read
from skerry.models.servers import GroupRule, ServerFlavor
from skerry.net.channel import Method, encode
from skerry.net.rpc import any_node
from skerry.net.topology import Identity
from skerry.runtime.errors import NoCapacity, SkerryError

CALL_GAP_S = 0.1
QUESTIONS_PER_CALL = 32
BYTES_PER_CALL = 256 << 10
MAX_WAITING = 8 * QUESTIONS_PER_CALL
SITE_TIMEOUT_S = 2.0
REGION_TIMEOUT_S = 4.0
# After this, any answer with room will do, so that a cut site delays nobody for long.
PATIENCE_S = 0.25
# Room only weighs the draw between sites, so it is not counted further.
MOST_ROOM = 16


class Question(msgspec.Struct, frozen=True, array_like=True):
    project_id: str
    flavor: ServerFlavor
    group: GroupRule | None
    count: int
    runs_on: RunsOn = ""
    # For a tenant's survey: every site is awaited, and counts all that fit on any kind of host.
    is_survey: bool = False
    has_stored_image: bool = False
    # A site that would refuse a new key names no room, as the key could then go to no other.
    has_key: bool = False


# For each site that answered, how many such servers fit; 0 if fewer than `count` do.
Room = dict[str, int]
Questions = Annotated[list[Question], msgspec.Meta(max_length=QUESTIONS_PER_CALL)]
Send = Callable[[str, list[Question]], Awaitable[list[Room]]]

ROOM: Procedure[Questions, list[Room]] = Procedure("compute.room", Questions, list[Room])
REGION_ROOM: Method[Questions, list[Room]] = Method("compute.region_room", Questions, list[Room])


def serve_room(homes: Homes) -> None:
    """For site nodes."""
    scheduler = Scheduler(homes.site)

    def room_for(reader: Reader, question: Question) -> int:
        if question.is_survey:
            return places.empty_for(reader, question.project_id, question.flavor)
        need, least = need_of(reader, question.project_id, question), question.count
        try:
            return len(scheduler.plan(reader, need, least, max(least, MOST_ROOM)))
        except NoCapacity:
            return 0

    async def survey(questions: list[Question], rooms: list[Room]) -> list[Room]:
        for question, room in zip(questions, rooms, strict=True):
            if question.is_survey and room:
                room[homes.site] += await placement.room_for(
                    homes, question.project_id, question.flavor
                )
        return rooms

    def answer(reader: Reader, questions: list[Question]) -> list[Room] | Awaitable[list[Room]]:
        is_unsure = unheard_host(reader, homes.site) is not None
        rooms = [
            {} if question.is_survey and is_unsure else {homes.site: room_for(reader, question)}
            for question in questions
        ]
        return survey(questions, rooms) if any(each.is_survey for each in questions) else rooms

    serve_long_read(homes, ROOM, answer, any_node)


def serve_region_room(homes: Homes) -> None:
    """For region nodes. Any of them can do it, with or without a majority."""
    canvass = of_sites(homes)

    async def room_for(question: Question) -> Room:
        asked = [canvass.ask(site, question) for site in sites_of(homes, homes.group)]
        room: Room = {}
        for patience_s in (PATIENCE_S, SITE_TIMEOUT_S) if asked else ():
            done, _ = await asyncio.wait(asked, timeout=patience_s)
            room = {site: n for one in asked if one in done for site, n in one.result().items()}
            if any(room.values()) and not question.is_survey:
                break
        return room

    async def answer(_: Identity, questions: list[Question]) -> list[Room]:
        return await asyncio.gather(*map(room_for, questions))

    homes.rpc.serve(REGION_ROOM, answer, any_node)


def sites_of(homes: Homes, region: str) -> list[str]:
    return [site.name for site in homes.topology.served_sites() if site.region == region]


def of_sites(homes: Homes) -> "Canvass":
    return Canvass(homes, lambda site, asked: homes.read(site, ROOM, asked, SITE_TIMEOUT_S))


def of_regions(homes: Homes) -> "Canvass":
    call = partial(homes.rpc.call_group, hedge_after_s=REGION_TIMEOUT_S / 4)
    return Canvass(homes, lambda region, asked: call(region, REGION_ROOM, asked, REGION_TIMEOUT_S))


class Canvass:
    def __init__(self, homes: Homes, send: Send) -> None:
        self._runtime, self._send = homes.runtime, send
        # For each group that was called a moment ago, the questions for its next call.
        self._waiting: dict[str, dict[bytes, tuple[Question, asyncio.Future[Room]]]] = {}

    def ask(self, group: str, question: Question) -> asyncio.Future[Room]:
        """It always ends, with no site in it if the group did not answer. Others may share it."""
        if group not in self._waiting:
            self._waiting[group] = {}
            self._runtime.keep("canvass", self._pace, group)
        waiting, text = self._waiting[group], encode(question)
        if text not in waiting:
            waiting[text] = question, asyncio.get_running_loop().create_future()
        answer = waiting[text][1]
        if len(waiting) > MAX_WAITING:
            waiting.pop(self._in_turn(group)[-1])[1].set_result({})
        return answer

    def _in_turn(self, group: str) -> list[bytes]:
        """Each project's first question, then each one's second, so that none is crowded out."""
        asked, turns = Counter[str](), dict[bytes, int]()
        for text, (question, _) in self._waiting[group].items():
            asked[question.project_id] += 1
            turns[text] = asked[question.project_id]
        return sorted(turns, key=turns.__getitem__)

    async def _pace(self, group: str) -> None:
        while waiting := self._waiting[group]:
            batch, size = [], 0
            for text in self._in_turn(group)[:QUESTIONS_PER_CALL]:
                batch.append(waiting.pop(text))
                if (size := size + len(text)) > BYTES_PER_CALL:
                    break
            # No launch waits for the answer to a survey, which may be slow.
            for is_survey in False, True:
                if part := [each for each in batch if each[0].is_survey == is_survey]:
                    self._runtime.spawn(self._call(group, part), "canvass")
            await asyncio.sleep(CALL_GAP_S)
        del self._waiting[group]

    async def _call(self, group: str, batch: list[tuple[Question, asyncio.Future[Room]]]) -> None:
        self._runtime.counts["calls_for_room"] += 1
        rooms: list[Room] = [{} for _ in batch]
        with suppress(SkerryError):
            rooms = await self._send(group, [question for question, _ in batch])
        for (_, answer), room in zip(batch, rooms, strict=True):
            answer.set_result(room)
