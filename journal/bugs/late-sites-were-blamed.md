# A refusal blamed sites that were only late

**Found by** the chaos check, in four runs of six on two cores that were 5 to 11% idle.

**How it showed.** A launch that waited for a region or site that was out got a 503 that also named healthy sites, and sometimes its own.

**Cause.** A census named every group that had missed its last round, which can be as short as 0.8 s. Nodes that restarted on the same cores made answers that late.

**Fix.** It names a group only if that is out of reach, or has answered no round for 3 s.

**Cost.** A refusal names nobody for a site that has only just fallen silent. A launch of a range of counts asks for a part that much later.

**Not shown.** The real runs were not repeated with the fix.

**Test.** `tests/quota/test_blame_for_lateness.py`.
