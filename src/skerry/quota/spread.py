"""Moving idle rights towards where the policy wants them, ahead of need.

None of this bears on safety: it grants from the reserve as for any want, and a trim only asks.
"""

from collections.abc import Callable, Collection

from skerry.models.quota import NOTHING, Ledger, Loan
from skerry.models.size import Size
from skerry.quota.edges import beyond
from skerry.quota.loans import Loans
from skerry.quota.policy import Policy
from skerry.quota.tree import Tree, is_pool


def spread(
    loans: Loans,
    ledger: Ledger,
    askers: Collection[str],
    is_out_of_reach: Callable[[str], bool],
    tree: Tree,
    policy: Policy,
) -> tuple[Size, bool]:
    """Top up whoever is low, and trim the rich for what that leaves lacking.

    Returns the standing share, and whether anybody was trimmed.
    """
    known = {h: loan for h, loan in loans.every().items() if not tree.is_retired(h)}
    for pool in tree.pools() if policy.uses_pools else ():
        if pool not in known:
            known[pool] = Loan(project_id=ledger.project_id, holder=pool)
    plan = policy.plan(ledger, known, tree)
    known = {holder: loan for holder, loan in known.items() if not is_out_of_reach(holder)}

    def aim(holder: str, is_trim: bool = False) -> None:
        draft = loans.aim(holder, plan.bands[holder])
        draft.is_trim, draft.share = is_trim, plan.share if is_pool(holder) else None

    lacking = NOTHING
    for holder in sorted(known, key=lambda name: -known[name].demand):
        idle, band = known[holder].idle, plan.bands[holder]
        if not idle.covers(band.low):
            available = ledger.limit - loans.out
            if available.covers(beyond(band.low, idle)) or holder in askers:
                loans.grant(holder, beyond(band.target, idle).at_most(available))
                aim(holder)
            lacking += beyond(band.low, loans.of(holder).idle)
        elif (holder in askers and band != known[holder].band) or (
            plan.share != ledger.share and is_pool(holder) and idle
        ):
            aim(holder)
    lacking = beyond(lacking, ledger.limit - loans.out)
    has_trimmed = False
    excess = {
        holder: beyond(loan.idle, plan.bands[holder].target) for holder, loan in known.items()
    }
    for holder in sorted(excess, key=lambda name: -excess[name].cores):
        if excess[holder].at_most(lacking):
            aim(holder, is_trim=True)
            lacking, has_trimmed = beyond(lacking, excess[holder]), True
    return plan.share, has_trimmed
