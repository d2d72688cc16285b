# A search said that a name was free

**Found by** models, testing listings and the stock clients on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A node listed `db0` between two cuts, and denied it in the second. | Its kept rows were still marked current from the first, and their refresh slept 5 s. | They are outdated once any index has answered the node or a worker since the refresh failed, until a refresh confirms them. That is tried every 1.2 s. |
| An index node that slept through a heal denied a server launched then. | It trusted its file's mark of "last known" from the earlier cut. | Index nodes tell the witnesses each site's revision. The mark counts only if none got further, or, if the witnesses have restarted, every peer saved the same. |
| `db-prod` settled a search for `db.prod`, and a play made a twin. | The name was matched as a pattern, though clients send it unescaped and compare exactly. | Only the very text settles a search, anchored, escaped or not. The same now holds for `ip`. |

Never trusting a saved mark would be simpler, but one index node's restart would then stop every empty search in the fleet for as long as the other's site stayed cut.

**Cost.** A search by a true pattern gets 503 where rows are in doubt, even if it finds something. Each index node makes a call to each witness every 2.4 s.

**Test.** `tests/listing/test_second_cuts.py`.
