# Tokens end by counted time

**Decision.** Each founding region counts spans of five minutes by monotonic clocks, in one directory record. A login names the count at which
it ends. The checker's wall clock still ends a token too.

**Result.** A token ends within five minutes of its life under every wrong date that `tests/directory/test_wrong_dates.py` sets, where the count arrives. Three
expected failures are gone, and identity no longer depends on the listings' witnesses.

## The problem

0.6.0 dated a token by the time on which the listings' witnesses agreed, and let a fast node allow for its lead. A shared time source that is wrong fools the
witnesses too, and a cut site that restarts [forgets its lead](../bugs/fast-site-forgets-its-lead.md). Any rule that starts from a wall clock has a history in which that clock is wrong.
Refusing tokens dated in the future does not help, as such a token comes alive later.

## Choices

| question | choice, and why |
|---|---|
| Whose count? | The user's home's. Its revocations are in the same log, so one is dropped only once the count has ended its token. |
| What is the record's key? | The first of `tick-0`, `tick-1` and so on that hashes to that region. Keyed by the region's name, as in the first draft, it would hash to another home, and that home's restore would purge it. It now moves with its hash slot, and the token names it. |
| Who times a span? | Every replica, from when it saw the last tick. With the leader alone, elections more frequent than ticks would stop time. A follower sees a tick late, which can only lengthen a span. |
| How often? | A tick is one small write at every site. With 15 founding regions that is one every 20 s, whatever the number of sites. With 250 homes it would be nearly one a second, and a longer span is then the cure. |
| When does it begin? | Once no node of 0.6.0 is left. Such a node passes over a kind of record that it does not know, and would later sign with a count of 0. |

## Costs

Where no tick arrives, only the wall clock counts: at a cut site, and while a home is lost. A cut site signs with the count from before the cut, so its tokens end early at the heal. Letting
each site count for itself would mend the first, at the price of a second clock whose counts no other site could check.
