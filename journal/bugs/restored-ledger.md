# A restored ledger dropped reserves, showed no limit and ignored a lower one

**Found by** a model, trying on real processes the limits that the manual admitted.

| how it showed | cause | fix |
|---|---|---|
| A reserve that was set after the backup was gone, and its site could launch nothing in a cut. | Only the limit was copied into the project's record. | The reserves are too, with the ledger's era. They are taken back if that era is later than the backup's, so a copy that a 0.5.0 leader left stale does not win. |
| With an unused site cut, a limit of 10 read -1. | The ledger cannot say what it enforces until all have answered, and the API showed that. | It shows the limit that was set, marked as pending. |
| With an unused site cut, a limit was lowered from 40 to 2, and a healthy site launched 40. | The ledger began no drain until it knew how much was out. | It drains when the limit is lowered meanwhile, or when the sites that have answered already hold more than it. |

**Cost.** A project's record grows by its reserves, and each change of one goes to every site. Lowering a limit while a
restored ledger waits for a cut site stops that project's launches, outside its reserves, until the site answers.

**Tests.** `tests/quota/test_restored_ledgers.py`.
