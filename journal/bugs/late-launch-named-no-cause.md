# A launch that ran out of time named no cause

**Found by** the chaos check, in three of six five-minute runs of four sites on two cores that were 5 to 11% idle. One of the six was clean, and none had a wrong answer.
Their other refusals [named a site that was only late](late-sites-were-blamed.md), or came from [a split vote](region-split-its-vote.md).

**How it showed.** A launch with no site got 503 after 7 s: "No site with room answered in time", or a list of healthy sites that might have room.

**Cause.** Those runs' logs do not say where the time went. The simulator gives both answers when a launch waits for rights, and its site has filled up by the time that they come.
No time is then left to try another site. The refusal was right, but it blamed sites that had not been asked.

**Fix.** A launch counts how long it has waited for each home. If that is over half of its time, a refusal for lack of time names the home that it waited for longest,
and says whether it waited there for rights. That also covers a key's claim at a slow region, and an affinity group's pin. The chaos check is unchanged.

Seed 820003, on cores with no idle time, showed the same of any launch. A leader that ran over 0.1 s late let the store's timer end it before the quota's own, with
"The request waited too long". A postponed transaction now gives the store the refusal to use.

**Cost.** Two readings of the clock for each write.

**Test.** `tests/compute/test_out_of_time.py`.
