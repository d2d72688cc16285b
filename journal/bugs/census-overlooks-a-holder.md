# A census overlooked a site that had spent all it was paid

Found by the race of 1,500 launches from 50 sites, which took 2.53 simulated seconds against its limit of 2. The centre's
tally stood at 470 of 500 for 1.3 s, so it could neither pay nor refuse the launches that were left.

**Cause.** A site was paid exactly what its 30 launches needed, and reported in the same transaction, before they ran: no
spare rights and no use. The centre struck it from the sites that a census reads. The launches left its spare at nothing,
so it never reported again. Only the census of every site, which follows two that fail, found it.

**Fix.** A report counts the launches that are about to run as use. And a site that the centre believes to be empty
reports as soon as it holds anything, however little.

**Cost.** At most one more report when a site first holds rights. The race takes 0.74 to 1.17 s on seeds 1 to 24.

**Test.** `tests/quota/test_forgotten_holders.py`.
