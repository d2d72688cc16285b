"""Converts what earlier releases stored. A new leader does so before it serves."""

from functools import partial

from skerry.mapper import Homes, Record, Transaction, model
from skerry.upgrades import directory, keys, labels, moves, notes, quota, recoveries, sets


@model("stages_given", home="site", key=("number",))
class _StagesGiven(Record, kw_only=True, frozen=True):
    """How far the servers have been gone through, so that no later leader does it again."""

    number: int = 0
    cursor: str | None


def convert_stored_data(homes: Homes) -> None:
    is_region = homes.rpc.identity.role == "region"
    homes.before_leading(quota.convert_region if is_region else quota.convert_site)
    homes.before_leading(recoveries.convert)
    directory.convert(homes)
    homes.before_leading(partial(keys.drop_unread, is_region=is_region))
    if is_region:
        sets.hide_user_data(homes)
    else:
        homes.before_leading(_give_stages)
        homes.replica.before_leading(partial(notes.drop, homes))
        keys.claim_untold(homes)
        labels.rename_at_site(homes)


def _give_stages(tx: Transaction) -> None:
    given = tx.get(_StagesGiven, 0)
    if given is None or given.cursor:
        tx.put(_StagesGiven(cursor=moves.convert(tx, given.cursor if given else None)))
