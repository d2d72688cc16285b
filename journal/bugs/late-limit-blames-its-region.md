# A limit that came into force late got 504, which blamed a healthy region

**Found by** the chaos check, in `test_a_load_of_the_family_a_reserve_and_tokens_are_checked_through_a_cut`, which failed now and then.

**How it showed.** A limit was lowered during a cut, and stayed pending. After 7.6 s a delete at another site brought the project within it.
The answer was 504, "no other group is known to have a copy yet", though the region and two of its three sites were healthy.

**Cause.** [The wait for a copy](restore-drops-a-fresh-limit.md) began only once the limit was in force, with what was left of the request's 8 s.
It then asked for the region's log as it stood by then, with all that others had changed since. The checker was right.

**Fix.** Both waits begin when the change is recorded. A reserve already waits for its copy first.

Two more steps of that call could blame a healthy group:

| step | now |
|---|---|
| A cut site that answers at the last moment can begin a second count, which awaits every holder again. The 504 named them all. | [It names](pending-limit-blames-healthy-sites.md) only those that were awaited for 1.5 s on end. |
| The last reading of the ledger, for a limit or a reserve, gave up after 3 s. A region can take 4 s to replace a frozen leader. | It has the rest of the request's time. |

**Cost.** If the region is restored before the copy is made, the answer is 504 even if the limit came through.

**Tests.** `tests/quota/test_late_limits.py`.
