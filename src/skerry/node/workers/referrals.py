"""A very busy node's workers each make the lists of some projects, and refer the others.

Otherwise each would keep every project's shelves up to date. A list changes nothing, and any worker
can make it. So whatever goes wrong with a referral, the worker that has the client makes it itself.
"""

import asyncio
from collections import Counter
from collections.abc import Callable
from contextvars import Context
from functools import partial
from typing import NamedTuple
from urllib.parse import unquote
from zlib import crc32

import msgspec

from skerry.api import compression
from skerry.api.compute.calls import ROOT
from skerry.api.messages import Request, Respond, Response
from skerry.mapper.ages import BOUND_MS, at_most_ms
from skerry.node.workers.line import encode
from skerry.node.workers.messages import SentRequest, as_sent
from skerry.runtime import Runtime
from skerry.runtime.commons import DESKS, MAILBOX_BYTES, Commons

LISTS = (f"{ROOT}/servers/detail", f"{ROOT}/servers")
LOOK_EVERY_S = 0.002
PATIENCE_S = 0.5
MAX_OPEN_A_DESK = 6
MAX_LETTER_BYTES = MAILBOX_BYTES // 3
# Of a core. A project that takes more of its own worker would soon be paced there.
MAX_SHARE = 0.2
# After an answer that was made in vain.
ALONE_FOR_S = 2.0


class _Referral(msgspec.Struct, array_like=True, tag=True, gc=False):
    project_id: str
    began_at: float
    request: SentRequest


class _Reply(msgspec.Struct, array_like=True, tag=True, gc=False):
    request_id: str
    response: Response | None = None
    # None if it was declined.
    made_at: float | None = None


class _Open(NamedTuple):
    desk: int
    project_id: str
    request: Request
    respond: Respond
    began_at: float


_decode = msgspec.msgpack.Decoder(_Referral | _Reply).decode


class Referrals:
    def __init__(
        self,
        runtime: Runtime,
        commons: Commons,
        desk: int,
        serve: Callable[[Request, Respond, float], None],
    ) -> None:
        self._runtime, self._now = runtime, runtime.clock.monotonic
        self._desk, self._serve = desk, serve
        self._inboxes = [commons.mailbox(other, desk) for other in range(DESKS)]
        self._outboxes = [commons.mailbox(desk, other) for other in range(DESKS)]
        self._loop, self._context = asyncio.get_running_loop(), Context()
        self._crew: list[int] = []
        self._open: dict[str, _Open] = {}
        self._open_at = Counter[int]()
        self._alone_until: dict[str, float] = {}
        self._is_looking = False

    def join(self, crew: list[int]) -> None:
        """The desks of the workers that share the projects. With none, nothing is referred."""
        self._crew, now = crew if self._desk in crew else [], self._now()
        self._alone_until = {name: at for name, at in self._alone_until.items() if at > now}
        if self._crew and not self._is_looking:
            self._look()

    def refer(self, project_id: str, request: Request, respond: Respond, began_at: float) -> bool:
        """False leaves it to the caller."""
        if not self._crew or self._alone_until.get(project_id, began_at) > began_at:
            return False
        if "freshness" in unquote(request.query):
            return False  # The ages in its body could not be brought up to date.
        desk = self._crew[crc32(project_id.encode()) % len(self._crew)]
        if desk == self._desk or self._open_at[desk] >= MAX_OPEN_A_DESK:
            return False
        self._outboxes[desk].append(encode(_Referral(project_id, began_at, as_sent(request))))
        self._open[request.id] = _Open(desk, project_id, request, respond, began_at)
        self._open_at[desk] += 1
        return True

    def _look(self) -> None:
        self._is_looking = bool(self._crew or self._open)
        if self._is_looking:
            self._loop.call_later(LOOK_EVERY_S, self._look, context=self._context)
        for desk, inbox in enumerate(self._inboxes):
            if letters := inbox.read():
                for letter in map(_decode, letters):
                    if isinstance(letter, _Referral):
                        self._take(desk, letter)
                    elif letter.request_id in self._open:
                        self._end(letter)
        too_early = self._now() - PATIENCE_S
        for late in [each for each in self._open.values() if each.began_at < too_early]:
            self._end(_Reply(late.request.id, None, too_early))

    def _take(self, desk: int, referral: _Referral) -> None:
        request, charges = Request(*referral.request), self._runtime.charges
        is_late = self._now() - referral.began_at > PATIENCE_S
        if is_late or charges.is_dear(referral.project_id, MAX_SHARE):
            self._outboxes[desk].append(encode(_Reply(request.id)))
        else:
            self._serve(request, partial(self._reply, desk, request), referral.began_at)

    def _reply(self, desk: int, request: Request, response: Response) -> None:
        if len(response.body) >= compression.SMALLEST_BYTES and compression.is_accepted(request):
            compression.compress(request, response)
        fits = len(response.body) <= MAX_LETTER_BYTES
        reply = _Reply(request.id, response if fits else None, self._now())
        self._outboxes[desk].append(encode(reply))

    def _end(self, reply: _Reply) -> None:
        desk, project_id, request, respond, began_at = self._open.pop(reply.request_id)
        self._open_at[desk] -= 1
        if reply.made_at is not None:
            if reply.response is None:
                self._alone_until[project_id] = self._now() + ALONE_FOR_S
            elif _add_age(reply.response, self._now() - reply.made_at):
                return respond(reply.response)
        self._serve(request, respond, began_at)


def _add_age(response: Response, held_s: float) -> bool:
    """False if that puts it past the bound. An exact one stays true of the time of its request."""
    if age_ms := int(response.headers.get("Skerry-Age-Ms", 0)):
        age_ms += at_most_ms(held_s)
        response.headers["Skerry-Age-Ms"] = f"{age_ms}"
    return age_ms <= BOUND_MS
