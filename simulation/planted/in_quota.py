"""Bugs in quota that show only when projects, limits and reserves change around a restore."""

from msgspec.structs import replace

from simulation.planted import Bugs
from skerry.models.directory import Project
from skerry.models.quota import NOTHING, Account, Ledger

BUGS = Bugs("quota")
plant = BUGS.plant


@plant("directory.log.append", "no quota is exceeded")
def take_a_project_without_a_ledger_for_new(append, tx, origin, kind, key, record):
    if isinstance(record, Project) and tx.row(Ledger, record.id) is None:
        record = replace(record, restored_at=0)
    return append(tx, origin, kind, key, record)


@plant("quota.ledger.Books.__init__", "no quota is exceeded")
def tell_a_revived_project_its_old_totals(begin, books, step, atlas, project_id):
    accounts = step.tx.query(Account).where(project_id=project_id).all()
    begin(books, step, atlas, project_id)
    for account in accounts:
        step.tx.put(account)


@plant("quota.ledger.Books._owed_to", "no launch takes another site's reserve")
def count_an_emptied_reserve_as_free(owed_to, books, site):
    """It is filled only for as long as it has never held anything."""
    return NOTHING if books._account(site).burnt else owed_to(books, site)


@plant(
    "directory.taking_back.Search.run", "no quota is exceeded", "an acknowledged limit is in force"
)
async def restore_a_region_without_asking_the_others(_run, _search):
    pass


@plant("quota.ledger._as_recorded", "an acknowledged limit is in force")
def lose_the_reserves_in_a_restore(as_recorded, reader, ledger):
    return replace(as_recorded(reader, ledger), reserves={})
