"""What a site gives back and says, once its waiting launches have had their turn."""

from dataclasses import dataclass, field

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Rights
from skerry.models.size import Size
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
    is_drifting: bool = False
    granted: Size = NOTHING
    """By the ledger."""
    wants: tuple[Want, ...] = ()
    wanted_from: str = ""
    expects: Size = NOTHING


def review(
    step: Step, site: str, stored: Rights, chores: Chores, tree: Tree, policy: Policy
) -> Rights:
    books, restored_at = step.books, step.books.restored_at
    ledger = tree.ledger_of(stored.project_id)
    rights = _obey(stored, restored_at, chores)
    idle, owed = held.idle_by_lender(rights, restored_at), held.owed(rights, restored_at)
    direct = idle.get(ledger, NOTHING)
    demand = policy.demand(rights, books.now_ms)
    drifting = ""
    if chores.is_drifting:
        drifting = pool_to_repay(rights, idle) or ledger
        chores.to_tell[drifting] = None
    if owed:
        chores.to_tell[ledger] = None
    for lender, source in rights.sources.items():
        has_returned = source.edge.returned != held.source_of(stored, lender).edge.returned
        if has_returned or not edges.is_sure(source.edge, restored_at):
            chores.to_tell[lender] = None
    if ledger in chores.to_tell:
        rights = replace(rights, told_idle=direct, told_demand=demand)
    elif chores.granted:
        rights = replace(rights, told_idle=direct.at_most(rights.told_idle + chores.granted))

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
            idle=idle.get(lender, NOTHING),
            owed=owed if lender == ledger else NOTHING,
            wants=chores.wants if lender == chores.wanted_from else (),
            demand=demand if lender == ledger else 0.0,
            is_drifting=lender == drifting,
            is_unsure=is_unsure,
            answers=answers,
            expects=chores.expects if lender == chores.wanted_from else NOTHING,
            repaid=_repaid(rights) if answers else {},
        )
        step.notes.append(report)
    if rights != stored:
        books.put(rights)
    return rights


def pool_to_repay(rights: Rights, idle: dict[str, Size]) -> str | None:
    """The pool from which the site has more idle rights than its standing share, if any."""
    for lender, source in rights.sources.items():
        if is_pool(lender) and not source.band.target.covers(idle[lender]):
            return lender
    return None


def _repaid(rights: Rights) -> dict[str, Size]:
    return {name: source.edge.returned for name, source in rights.sources.items()}


def _obey(rights: Rights, restored_at: int, chores: Chores) -> Rights:
    """A site gives up rights only when told to, so a site that is cut off keeps all it has."""
    for lender, source in rights.sources.items():
        notice = chores.notices.get(lender)
        if notice and notice.is_recall and not is_pool(lender):
            rights = held.give_back_all(rights, restored_at, lender)
        elif source.is_draining or (notice and notice.is_recall):
            rights = held.give_back(rights, restored_at, lender)
        elif notice and notice.is_trim and not chores.wants:
            rights = held.give_back(rights, restored_at, lender, keep=notice.band.target)
        if notice and (notice.is_recall or notice.is_trim):
            chores.to_tell[lender] = None
    return rights
