"""A region's copy of its sites' usage, as sums. It stands in for a site that cannot answer.

A site tells it all in rounds, and sends only the projects whose sums the region lacks. A round
counts once its end is stored, and only the latest round may write.
"""

from collections.abc import Iterator
from typing import Annotated

from msgspec import Meta, Struct

from skerry.compute.usage import users
from skerry.compute.usage.at_site import Question, admit
from skerry.compute.usage.sums import Tally, Totals
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.usage import ToldSums, ToldUsage
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict

PROJECTS_A_CALL = 100
# Follows every project's id.
PAST_THE_LAST = "~"


class Offer(Struct, frozen=True, array_like=True):
    round: int
    # The site has sums of just these projects, of those past `after` and up to `through`.
    after: str
    through: str
    digests: Annotated[dict[str, bytes], Meta(max_length=PROJECTS_A_CALL)]


class Delivery(Struct, frozen=True, array_like=True):
    round: int
    rows: Annotated[list[ToldSums], Meta(max_length=PROJECTS_A_CALL)]


class End(Struct, frozen=True, array_like=True):
    round: int
    through_ms: int
    gaps: tuple[tuple[int, int], ...]
    has_hosts: bool


class Ask(Struct, frozen=True, array_like=True):
    question: Question
    sites: list[str]


class Known(Struct, frozen=True, array_like=True):
    """Of one site, for one question. The defaults know nothing."""

    may_have_used: bool = True
    # The rest holds for the part of the period before this.
    through_ms: int = 0
    hours: dict[str, tuple[float, ...]] = {}
    split: tuple[int, int] | None = None
    gaps: tuple[tuple[int, int], ...] = ()
    has_hosts: bool = True


BEGIN = Procedure[None, int]("usage.begin_round", None, int)
# It gives the projects whose sums it lacks.
OFFER = Procedure[Offer, list[str]]("usage.offer_sums", Offer, list[str])
DELIVER = Procedure[Delivery, None]("usage.deliver_sums", Delivery, None)
END = Procedure[End, None]("usage.end_round", End, None)
KNOWN = Method[Ask, dict[str, Known]]("usage.known", Ask, dict[str, Known], may_shed=True)


def serve_told_usage(homes: Homes, tokens: Tokens) -> None:
    async def known(peer: Identity, ask: Ask) -> dict[str, Known]:
        question, sites = ask.question, ask.sites
        caller = await admit(tokens, question)
        await homes.sync()
        reader, found = Reader(homes.replica.view.frozen(), peer), dict[str, Known]()
        steps = (step for site in sites for step in _look_up(reader, question, site, found))
        await homes.runtime.long_work.collect(caller.project_id, steps)
        return found

    users.serve_site_users(homes)
    homes.rpc.serve(KNOWN, known, users.is_site)
    homes.serve_write(BEGIN, _begin, users.is_site)
    homes.serve_write(OFFER, _compare, users.is_site)
    homes.serve_write(DELIVER, _store, users.is_site)
    homes.serve_write(END, _end, users.is_site)


def _begin(tx: Transaction, _: None) -> int:
    told = tx.get(ToldUsage, tx.peer.site) or ToldUsage(site=tx.peer.site)
    return tx.put(told, round=tx.revision).round


def _in_round(tx: Transaction, number: int) -> ToldUsage:
    """A later leader of the site, or a restore of this region, has ended any other."""
    told = tx.get(ToldUsage, tx.peer.site)
    if told is None or told.round != number or number < tx.restored_at:
        raise Conflict("That round of usage has been superseded.")
    return told


def _compare(tx: Transaction, offer: Offer) -> list[str]:
    site, lacking = _in_round(tx, offer.round).site, dict(offer.digests)
    for row in tx.query(ToldSums).where(site=site, project_id__gt=offer.after):
        if row.project_id > offer.through:
            break
        if row.project_id not in lacking:
            tx.delete(row)
        elif lacking[row.project_id] == row.digest:
            del lacking[row.project_id]
    return list(lacking)


def _store(tx: Transaction, delivery: Delivery) -> None:
    site = _in_round(tx, delivery.round).site
    for row in delivery.rows:
        tx.put(row, site=site)


def _end(tx: Transaction, end: End) -> None:
    told = _in_round(tx, end.round)
    tx.put(told, through_ms=end.through_ms, gaps=end.gaps, has_hosts=end.has_hosts)


def _look_up(
    reader: Reader, question: Question, site: str, found: dict[str, Known]
) -> Iterator[None]:
    told, project_id = reader.get(ToldUsage, site) or ToldUsage(site=site), question.project_id
    start_ms, end_ms = (min(at, told.through_ms) for at in (question.start_ms, question.end_ms))
    totals, whose = Totals(start_ms, end_ms), {"project_id": project_id} if project_id else {}
    if start_ms < end_ms:
        for row in resumable(reader.query(ToldSums).where(site=site, **whose)):
            for each in row.sums:
                totals.add_sum(row.project_id, (each.starts_at, each.ends_at), Tally.of(each))
            yield
    gaps = tuple(gap for gap in told.gaps if gap[0] < end_ms and start_ms < gap[1])
    may_have_used = not project_id or users.may_have_used(reader, site, project_id)
    found[site] = Known(
        may_have_used, told.through_ms, totals.hours(), totals.split, gaps, told.has_hosts
    )
    yield
