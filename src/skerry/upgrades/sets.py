"""Takes the user data of sets that releases up to 0.8.0 stored out of the directory."""

from functools import partial

from skerry.directory import log, set_rules
from skerry.mapper import Homes, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.server_sets import ServerSet, SetUserData
from skerry.quota.usage import AWAIT_DEPOSIT
from skerry.recovery import tenure
from skerry.recovery.deposits.taking_back import DEPOSITS
from skerry.runtime.repeating import Then, repeat

LOOK_EVERY_S = 5.0


def hide_user_data(homes: Homes) -> None:
    """At a region. Slots that it is given may bring more such sets."""

    def is_own(wish: ServerSet) -> bool:
        return bool(wish.template.user_data) and tenure.holds(homes, homes.local, wish.project_id)

    def store(set_id: str, tx: Transaction) -> None:
        DEPOSITS.require(tx)
        if (wish := tx.get(ServerSet, set_id)) and is_own(wish):
            tx.put(SetUserData.of(wish))

    def hide(set_id: str, tx: Transaction) -> None:
        if (wish := tx.get(ServerSet, set_id)) and is_own(wish) and not log.is_restoring(tx):
            origin = homes.topology.group(homes.group).number
            log.append(tx, origin, ServerSet, (set_id,), set_rules.hiding_user_data(tx, wish))

    async def step() -> Then | None:
        if log.is_restoring(homes.local) or not fleet_uses(homes.local, V0_9):
            return None
        found = (w.id if is_own(w) else None for w in resumable(homes.local.query(ServerSet)))
        if not (ids := await homes.runtime.long_work.collect("sets", found)):
            return Then.STOP
        for set_id in ids:
            await homes.write_now(partial(store, set_id))
            # Until the trustees have it, the directory's copies are what outlives this region.
            await homes.write(homes.group, AWAIT_DEPOSIT, None)
            await homes.write_now(partial(hide, set_id))
        return Then.AGAIN

    async def run() -> None:
        await repeat(homes.runtime, "hide sets' user data", step, every_s=LOOK_EVERY_S)

    homes.while_leading(tenure.after_each_move(homes, run))
