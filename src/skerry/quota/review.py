"""What a site gives back and says, once its waiting launches have had their turn."""

from dataclasses import dataclass, field

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Rights
from skerry.quota import edges
from skerry.quota import rights as held
from skerry.quota.notes import Notice, Report, Want
from skerry.quota.policy import Policy
from skerry.quota.step import Step
from skerry.quota.tree import Tree, is_pool


@dataclass(slots=True)
class Chores:
    """What has happened to a project since its last review."""

    notices: dict[str, Notice] = field(default_factory=dict)
    to_tell: dict[str, None] = field(default_factory=dict)
    has_waited: bool = False
    wants: tuple[Want, ...] = ()
    wanted_from: str = ""


def review(
    step: Step, site: str, stored: Rights, chores: Chores, tree: Tree, policy: Policy
) -> None:
    books, restored_at = step.books, step.books.restored_at
    ledger = tree.ledger_of(stored.project_id)
    rights = _obey(stored, restored_at, chores)
    if not chores.wants:
        rights = _shed_surplus(rights, restored_at, policy)
    idle, owed = held.idle(rights, restored_at), held.owed(rights, restored_at)
    demand = policy.demand(rights, books.now_ms)

    low_water = rights.low_water
    if chores.notices:
        low_water = policy.low_water(held.target(rights).at_most(idle))
    is_low = not idle.covers(low_water)
    asks_refill = (
        (is_low or chores.has_waited)
        and not chores.wants
        and policy.asks_refill(demand, idle, held.target(rights))
    )
    # One ask is enough: the ledger remembers a site that it could not fill.
    rights = replace(rights, low_water=NOTHING if is_low and asks_refill else low_water)
    if asks_refill or owed:
        chores.to_tell[ledger] = None
    for lender, source in rights.sources.items():
        has_returned = source.edge.returned != held.source_of(stored, lender).edge.returned
        if has_returned or not edges.is_sure(source.edge, restored_at):
            chores.to_tell[lender] = None

    for lender in chores.to_tell:
        source, notice = held.source_of(rights, lender), chores.notices.get(lender)
        edge = edges.stamped(source.edge, books.revision)
        rights = held.with_source(rights, lender, replace(source, edge=edge))
        is_unsure = not edges.is_sure(edge, restored_at)
        may_answer = not is_unsure and held.is_sure(rights, restored_at)
        answers = notice.edge.stamp if notice and notice.is_recall and may_answer else 0
        report = Report(
            rights.project_id,
            site,
            lender,
            edge,
            # After a recall, whatever is still idle is about to go back to the other lender.
            idle=NOTHING if answers else idle,
            owed=owed if lender == ledger else NOTHING,
            wants=chores.wants if lender == chores.wanted_from else (),
            demand=demand if lender == ledger else 0.0,
            asks_refill=asks_refill and lender == ledger,
            is_unsure=is_unsure,
            answers=answers,
        )
        step.notes.append(report)
    if rights != stored:
        books.put(rights)


def _obey(rights: Rights, restored_at: int, chores: Chores) -> Rights:
    for lender, source in rights.sources.items():
        notice = chores.notices.get(lender)
        if source.is_draining or (notice and notice.is_recall):
            rights = held.give_back(rights, restored_at, lender)
        elif notice and notice.is_trim and not chores.wants:
            excess = edges.beyond(held.idle(rights, restored_at), held.target(rights))
            rights = held.give_back(rights, restored_at, lender, excess)
        if notice and (notice.is_recall or notice.is_trim):
            chores.to_tell[lender] = None
    return rights


def _shed_surplus(rights: Rights, restored_at: int, policy: Policy) -> Rights:
    """What was borrowed from the pool goes back first, as the next site may need it."""
    surplus = policy.surplus(held.idle(rights, restored_at), held.target(rights))
    for lender in sorted(rights.sources, key=is_pool, reverse=True) if surplus else ():
        source = rights.sources[lender]
        standing = source.target if is_pool(lender) else NOTHING
        amount = surplus.at_most(edges.beyond(source.edge.balance, standing))
        rights, surplus = held.give_back(rights, restored_at, lender, amount), surplus - amount
    return rights
