# A row of the table of waits passed by luck

**Found by** a model, running `tests/waits` after changes that did not touch quota.

**How it showed.** At 100 sites, "the recount after a retirement" took 12 round trips on some commits, and 13 on others.

**Cause.** The project's id picks its ledger, and some ledgers had no link yet to some far sites. Their notices came two round trips
late, after a handshake. The table does not count handshakes, and this trial had not opened its links.

**Fix.** The ledger's leader sends every site an empty post before the trial. The limit is still 12. Of ten starting times three took
13 before, and of sixteen none does now.

**Cost.** None.

**Test.** That row.
