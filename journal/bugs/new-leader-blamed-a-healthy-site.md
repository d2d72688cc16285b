# A new leader's refusal blamed a healthy site

**Found by** the chaos campaign, seed 133842, on cores that were 45% idle.

**How it showed.** Four launches waited for rights while a region was down, and then their site's leader was frozen. Each got a 503 that said that site-002, which was healthy, did not answer.

**Cause.** The new leader took them up with under two seconds left. A site that has had no verdict named the project's centre, however lately it had asked.

**Fix.** It names the centre only once that has left an ask unanswered. Until then the message says that the rights were not gathered in time.

**Cost.** Such a refusal may name nobody.

**Test.** `tests/quota/test_blame_after_an_election.py`.
