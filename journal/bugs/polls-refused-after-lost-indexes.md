# Polls were told to start over for a loss that was older than they were

**Found by** the chaos check, in `verification/one_machine` with seed 498321811. The second case was found by a model, reading the code.

**How it showed.** All six index nodes were killed for 14 s. Afterwards 312 polls got 400, "Perhaps since that time site-018 was restored, or deleted more than is kept",
and 100 of them asked for a time within the last minute. That site had deleted 11,372 servers in 200 s, and keeps 10,000. Its emptied disk played no part.

An index node that had been frozen or cut off gave the same refusal to pollers that its peer had served all along.

**Cause.** An index dated a site's last forgotten deletion, or its restore, by when it heard of that itself. After a rebuild from the sites, that is later than every poller's time.

**Fix.** A loss is dated by when any index first had its revision. The witnesses were already told how far each index has got, and now note when. Before an index refuses, it asks
them, and keeps the answer among the copy's arrivals. A poll that may have left the site out still goes by the revision that it was owed from.

| option | why not |
|---|---|
| The site sends its own dates with a first copy | A replica knows them only from its start, so one power cut there would bring the refusal back. |
| The stamp on the oldest deletion that is kept | Nobody has checked that clock. |
| Witnesses hand their dates on to one that restarts | Up to 5 MB at 300 sites. One witness that remembers is enough, and a restarted one errs late. |

**Limits.** A poll is still refused if nobody knows what earlier ones left out, as when most witnesses restart at once. In regions of three, the index nodes are most of the witnesses.

**Cost.** A poll that is about to get 400 takes one more round trip, or 0.8 s while a witness is silent. A witness keeps up to 16 kB for each site.

**Tests.** `tests/listing/test_undated_losses.py`.
