"""A reserve is kept back while the ledger does not know what its site holds."""

from skerry.models.quota import Ledger
from skerry.models.size import Size
from skerry.quota.ledger import Books, Ledgers, read_ledger
from skerry.quota.notes import Ask, Envelope
from skerry.quota.step import Step
from verification.escrow import stage
from verification.escrow.stage import LEDGER, PROJECT


def test_no_other_site_is_given_a_reserve_whose_site_has_not_counted():
    limit = Size(cores=10)
    store = stage.Store([Ledger(project_id=PROJECT, limit=limit, enforced=limit)])
    atlas = stage.atlas_of(stage.topology_of(["silent", "asker"]))
    books = Books(Step(store, 0.0), atlas, PROJECT)
    books.set_reserve("silent", Size(cores=4))
    books.close()

    ask = Envelope(PROJECT, books.ledger.era, books.ledger.centre, [Ask("asker", 0, limit)])
    Ledgers(LEDGER, atlas).receive(Step(store, 0.0), "asker", ask)

    assert read_ledger(store, PROJECT).out == Size(cores=6)
