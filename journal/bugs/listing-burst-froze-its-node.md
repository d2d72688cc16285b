# A burst of large listings froze its node

**Found by** a model, testing the API's limits on real processes.

**How it showed.** 300 clients of one tenant each listed 1,000 large servers at once. Another tenant's read took up to 12 s, and the site lost its leader.

**Cause.** A listing gives up its turn in the node's admission while it waits for the index. All then resumed in one turn of the event loop, and each decoded, rendered and compressed its page.

**Fix.** A listing takes a turn again before it decodes an answer, and before it renders (`listing/endpoint/turns.py`). About 1 MiB goes in one turn of the loop, and projects alternate.
Waiting just before rendering alone was weighed and dropped: every page would be held decoded meanwhile, with ages that were already fixed. These waits come before the merge, which dates the page.

**Cost.** A listing that waits 2 s gets 429, and so does one whose wait would have made it name a healthy site. A lone listing does not wait.

**Test.** `tests/api/test_one_tenants_bursts.py`.
