# A site that replayed its archive gave away a moved port's address

**Found by** the `networks` scenario, while the replay of archives was being built.

**How it showed.** A port that had moved to a site was deleted, though nobody had asked for that.

**Cause.** The site was restored, heard of the port, and asked its region again. It then replayed its archive, which took its state back under the running leader, and stored the answer that was on its way.
A site takes whatever it said it had, and no longer has, for addresses that it has given back since. So it gave up the port's address, and then told the region that the port had gone.

**Fix.** A site stores no answer to a statement from before its latest restore (`networks/standings.py`).

**Test.** `tests/networks/test_answers_across_a_restore.py`.
