"""The transaction in which a site stores what a project's region has answered."""

from collections.abc import Callable

from skerry.mapper import Transaction, replace
from skerry.models.far_ports import BlockMap
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.plans import Blocks, Moves, Plan, PlanCopy, SeenPlan, Share, Use
from skerry.networks import edits, moves, shares
from skerry.networks.allowances import highest, highest_of_each
from skerry.networks.blocks import spans
from skerry.networks.blocks.holding import surely_held
from skerry.networks.peers import tie_wholly_to
from skerry.networks.protocol import Standing, Statement
from skerry.runtime.errors import Unavailable

# It stores and drops a project's moved ports. It is told if those moves are all that there are.
Settle = Callable[[Transaction, str, Moves, bool], None]


def take(statement: Statement, standing: Standing, settle: Settle, tx: Transaction) -> None:
    said, plan = statement.join, standing.plan
    project_id, turn = said.project_id, said.turn
    if turn < tx.restored_at:
        raise Unavailable("The site has gone back since it asked its region. Try again.")
    copy = shares.copy_of(tx, project_id)
    if plan and copy and plan.version < copy.version != statement.version:
        return  # Another leader has stored a later answer meanwhile.
    news, is_whole = _news(tx, statement, standing)
    if any(each and each.site == said.site for each in news.values()):
        shares.join(tx, project_id, for_ports=True)
    before, old = shares.share_of(tx, project_id), tx.get(PlanCopy, project_id)
    moved_at = max(before.moved_at, standing.moved_at)
    has_left = before.turn == turn and not before.joined_at
    # Another leader may have stored later peers, which nobody would tell the site again.
    is_latest = plan is not None or copy is None or copy.version == statement.version
    is_latest = is_latest and standing.join.blocks_version >= before.blocks_version
    if has_left or (is_latest and not fleet_uses(tx, V0_9)):
        tie_wholly_to(tx, project_id, set() if has_left else set(standing.peers))
    if has_left:
        tx.delete(BlockMap(project_id=project_id, holders={}))
        settle(tx, project_id, news if moved_at else {}, is_whole or not moved_at)
        tx.delete(before)
        if moved_at:
            tx.put(Share(project_id=project_id, turn=turn, confirmed=turn, moved_at=moved_at))
        tx.delete(PlanCopy(project_id=project_id, plan=Plan()))
        if copy:
            # Plain servers may need it in a cut that begins now. If not, the Follower drops it.
            tx.put(SeenPlan(project_id=project_id, plan=copy))
        return
    share = replace(before, confirmed=max(before.confirmed, turn), overdrawn=standing.overdrawn)
    share = replace(share, spent=standing.spent, moved_at=moved_at)
    if (join := standing.join).blocks_version > share.blocks_version:
        blocks = _less_returns(join.blocks, said.blocks, before.blocks)
        share = replace(share, blocks=blocks, blocks_version=join.blocks_version)
        # Only a site that has gone back can have ports, but frozen ones, in what was taken.
        for key, held in surely_held(tx, before).items():
            if key not in join.blocks or spans.without(held, join.blocks[key]):
                shares.look_again(tx, project_id, key)
    share = replace(share, passed_on=highest_of_each(share.passed_on, join.passed_on))
    returned = highest(share.returned, standing.join.returned)
    if (share := replace(share, granted=standing.join.granted, returned=returned)) != before:
        tx.put(share)
    if plan:
        tx.put(PlanCopy(project_id=project_id, plan=plan))
        uses = tx.query(Use).where(project_id=project_id)
        for item_id in _changed(old.plan, plan) if old else ():
            if uses.where(item_id=item_id).first():
                shares.look_again(tx, project_id, item_id)
    if standing.has_decided:
        told = (key for key, at in statement.deleted.items() if before.gone.get(key) == at)
        news = dict.fromkeys(told) | news
    if news or is_whole or before.leaving:
        settle(tx, project_id, news, is_whole)
    if before.confirmed < tx.restored_at:
        # What a backup froze may since have been thawed, and be a server's.
        shares.thaw(tx, project_id, before.leaving.keys())
    elif standing.has_decided and join.blocks_version > before.blocks_version:
        shares.thaw(tx, project_id, {each.port.id for each in statement.leaving})


def take_read(before: Plan, plan: Plan, project_id: str, tx: Transaction) -> None:
    """A later plan that came with no exchange."""
    held = tx.get(PlanCopy, project_id)
    if held and held.revision > tx.restored_at and held.plan.version == before.version:
        tx.put(PlanCopy(project_id=project_id, plan=plan, read_after=held.stated_at))


def _news(tx: Transaction, statement: Statement, standing: Standing) -> tuple[Moves, bool]:
    """With whether that is all that the site should know."""
    if standing.moves is None:
        return moves.in_plan(standing.plan or Plan()), standing.plan is not None
    share = shares.share_of(tx, statement.join.project_id)
    if standing.moved_at < share.moved_at and share.confirmed >= tx.restored_at:
        return {}, False  # Another leader has stored a later answer meanwhile.
    return standing.moves, not statement.join.moved_at


def _less_returns(granted: Blocks, said: Blocks, held: Blocks) -> Blocks:
    """What the site has given back since it spoke stays so, for its next statement to tell."""
    returned = {key: spans.without(said[key], held[key]) for key in said.keys() & held.keys()}
    return {key: spans.without(runs, returned.get(key, ())) for key, runs in granted.items()}


def _changed(old: Plan, new: Plan) -> list[str]:
    """What has been withdrawn or renamed."""
    return [*edits.withdrawn(old, new), *edits.renamed(old, new)]
