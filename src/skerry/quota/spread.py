"""Moving idle rights towards where the policy wants them, ahead of need.

None of this bears on safety: it grants from the reserve as for any want, and a trim only asks.
"""

from collections.abc import Collection

from skerry.models.quota import Ledger, Loan
from skerry.quota.edges import beyond
from skerry.quota.loans import Loans
from skerry.quota.policy import Policy
from skerry.quota.tree import Tree, is_pool


def spread(
    loans: Loans, ledger: Ledger, askers: Collection[str], tree: Tree, policy: Policy
) -> bool:
    """Top up the askers and whoever is low; trim the rich if that fell short. True if it did."""
    known = {h: loan for h, loan in loans.every().items() if not tree.is_retired(h)}
    for pool in tree.pools() if policy.uses_pools else ():
        if pool not in known:
            known[pool] = Loan(project_id=ledger.project_id, holder=pool)
    plan = policy.plan(ledger.limit, ledger.limit - loans.out, known.values(), tree)

    def aim(holder: str, is_trim: bool = False) -> None:
        draft = loans.aim(holder, plan.targets[holder])
        draft.is_trim, draft.share = is_trim, plan.share if is_pool(holder) else None

    is_short = not (ledger.limit - loans.out).covers(plan.reserve)
    for holder in sorted(known, key=lambda name: (name not in askers, -known[name].demand)):
        idle, target = known[holder].idle, plan.targets[holder]
        if holder in askers or not idle.covers(policy.low_water(target)):
            lacking = beyond(target, idle)
            available = beyond(ledger.limit - loans.out, plan.reserve)
            is_short |= not available.covers(lacking)
            amount = lacking.at_most(available)
            if holder in askers or policy.is_worth_sending(amount, lacking):
                loans.grant(holder, amount)
                aim(holder)
    if not is_short:
        return False
    rich = [h for h, loan in known.items() if policy.is_worth_trimming(loan.idle, plan.targets[h])]
    for holder in rich:
        aim(holder, is_trim=True)
    return bool(rich)
