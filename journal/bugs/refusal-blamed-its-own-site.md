# A refusal said that its own site did not answer

**Found by** the chaos check, in two real runs of 92, on cores that were 11% and under 1% idle.

**How it showed.** Around the end of a cut elsewhere, a launch got a 503 that said that "this site" held too few rights, and that the very site which the client had called did not answer.

**Cause.** There were two.

- A keyed launch with no site went on to a site that had just been cut off. That site's refusal was true there, and came back word for word, so "this site" seemed to be the one that the client had called.
- The project's centre had missed the launching site's answers to its censuses, and named it in a verdict. The site repeated that list.

**Fix.** Another site's refusal of a keyed launch begins with that site's name, as it does with no key. A site leaves itself out of a verdict's list. Both launches are still refused.

The chaos check took every such refusal for the entry site's. It now lets a 503 about quota blame healthy groups if its author was cut off, and does not blame itself.

**Cost.** A refusal may name nobody.

**Not shown.** The real runs were not repeated with the fix.

**Test.** `tests/quota/test_who_refuses.py`.
