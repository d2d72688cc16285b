"""One site's part of a usage report, from one state of its store."""

from collections.abc import Iterator
from typing import Annotated

from msgspec import Meta, Struct
from sortedcontainers import SortedDict

from skerry.compute.site.settings import require_all_known
from skerry.compute.usage import lapses
from skerry.compute.usage.meter import span_of
from skerry.compute.usage.sums import Tally, Totals, size_of, times
from skerry.directory import Caller
from skerry.identity import Tokens
from skerry.mapper import Homes, Reader, replace
from skerry.mapper.large_tables import resumable
from skerry.models.quota import Rights
from skerry.models.servers import Server
from skerry.models.usage import UsageSum, UsedSpan
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Identity
from skerry.networks.asking import pass_to_leader
from skerry.quota.usage import payees_of
from skerry.runtime.errors import Elsewhere

MAX_SERVERS = 1000
PRESENT_WITHIN_S = 1.0


class Question(Struct, frozen=True, array_like=True):
    token: str
    # None for every project.
    project_id: str | None
    start_ms: int
    end_ms: int
    # The lines of so many servers are wanted, from the first whose id follows the marker.
    servers: Annotated[int, Meta(ge=0, le=MAX_SERVERS)] = 0
    marker: str = ""


class Line(Struct, frozen=True, array_like=True, gc=False):
    span: UsedSpan
    # The part of it that lies in the report's period.
    used_ms: int
    # The server's state, if it still has this flavor. The span then ends at the present.
    state: str | None


class Share(Struct, frozen=True, array_like=True):
    # By project: the hours of servers, vCPUs, MB of memory and GB of disk.
    hours: dict[str, tuple[float, ...]]
    # By server, and then by time.
    lines: list[Line]
    has_more: bool
    # The period of a sum that the report's start or end would cut in two.
    split: tuple[int, int] | None
    # The periods that touch the report's, and of which a restore may have lost some use.
    gaps: list[tuple[int, int]]
    # The sites that it has paid some of the project's quota rights. None if it does not say.
    payees: list[str] | None = None
    # It may have paid others before this.
    restored_at: int = 0


SHARE = Method[Question, Share]("usage.share", Question, Share, may_shed=True)
_PRESENT = Method[None, int]("usage.present", None, int)


async def admit(tokens: Tokens, question: Question) -> Caller:
    await tokens.confirm(question.token)
    caller, project_id = tokens.check(question.token), question.project_id
    caller.require("admin" if project_id is None else "reader", project_id)
    return caller


def present_spans(
    reader: Reader, project_id: str | None, now_ms: int
) -> Iterator[tuple[UsedSpan, str | None] | None]:
    """A step for each server: its span so far, if any, and its state unless that span has ended."""
    for server in resumable(reader.query(Server)):
        if project_id not in (None, server.project_id) or not (so_far := span_of(server, now_ms)):
            yield None
        elif server.delete_asked_at is None:
            yield so_far, server.vm_state
        else:
            yield replace(so_far, was_deleted=True), None


def serve_usage(homes: Homes, tokens: Tokens) -> None:
    async def share(peer: Identity, question: Question) -> Share:
        caller = await admit(tokens, question)
        await homes.sync()
        # The rows are read after the time, so they lack no delete from before it.
        now_ms = await leaders_present()
        require_all_known(await homes.sync(), homes.site)
        count = _Count(Reader(homes.replica.view.frozen(), peer), question)
        await homes.runtime.long_work.collect(caller.project_id, count.steps(now_ms))
        return count.result()

    async def own_present(_: Identity, __: None) -> int:
        return int(homes.runtime.clock.wall() * 1000)

    async def leaders_present() -> int:
        """Its clock begins every span, so no other may end those that still run."""
        if homes.is_leader:
            return await own_present(homes.rpc.identity, None)
        if homes.leader is None:
            raise Elsewhere(f"{homes.site} has no leader.")
        return await pass_to_leader(homes.rpc, homes.leader, _PRESENT, None, PRESENT_WITHIN_S)

    homes.rpc.serve(SHARE, share, any_node)
    homes.rpc.serve(_PRESENT, own_present, homes.rpc.own_group)


class _Count:
    def __init__(self, reader: Reader, question: Question) -> None:
        self._reader, self._question = reader, question
        self._totals = Totals(question.start_ms, question.end_ms)
        self._lines: SortedDict[str, list[Line]] = SortedDict()
        # The least id that was left out for lack of room.
        self._left_out: str | None = None

    def steps(self, now_ms: int) -> Iterator[None]:
        reader, project_id = self._reader, self._question.project_id
        whose = {} if project_id is None else {"project_id": project_id}
        for row in resumable(reader.query(UsageSum).where(**whose)):
            self._totals.add_sum(row.project_id, (row.starts_at, row.ends_at), Tally.of(row))
            yield
        for span in resumable(reader.query(UsedSpan).where(**whose)):
            self._add_span(span, None)
            yield
        if project_id is None or ((rights := reader.get(Rights, project_id)) and rights.used):
            for present in present_spans(reader, project_id, now_ms):
                if present:
                    self._add_span(*present)
                yield

    def result(self) -> Share:
        reader, question, totals = self._reader, self._question, self._totals
        lines = [line for of_server in self._lines.values() for line in of_server]
        gaps = lapses.gaps(reader, question.start_ms, question.end_ms)
        payees = payees_of(reader, question.project_id) if question.project_id else None
        has_more = self._left_out is not None
        return Share(
            totals.hours(), lines, has_more, totals.split, gaps, payees, reader.restored_at
        )

    def _add_span(self, span: UsedSpan, state: str | None) -> None:
        question, server_id = self._question, span.server_id
        if span.ended_at <= question.start_ms or span.started_at >= question.end_ms:
            return
        used_ms = min(span.ended_at, question.end_ms) - max(span.started_at, question.start_ms)
        self._totals.add(span.project_id, times(size_of(span), used_ms))
        is_too_late = self._left_out is not None and server_id >= self._left_out
        if question.servers and server_id > question.marker and not is_too_late:
            self._lines.setdefault(server_id, []).append(Line(span, used_ms, state))
            if len(self._lines) > question.servers:
                self._left_out = self._lines.popitem()[0]
