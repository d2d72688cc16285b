# A ledger gave away a reserve whose site had not said what it holds

Found by walk 625 of the quota model, in which a launch elsewhere took another site's reserve.

**Cause.** The ledger keeps back what each reserve lacks. Until the site had sent its count that was unknown, and the ledger
took it for nothing, so it minted those rights for whoever asked first.

**Fix.** The whole reserve of such a site is kept back from the others. Nothing is minted for it, and no site is drained for it,
until its count shows what it lacks.

**Cost.** While that site is silent, others cannot have that much from the ledger, even if the site holds its reserve already.

**Test.** `tests/quota/test_unheard_reserves.py`.
