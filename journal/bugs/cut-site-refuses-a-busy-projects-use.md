# A cut site refuses `GET /limits` for a project that was busy elsewhere

**Open.** The last test of `tests/quota/test_use_in_a_cut.py` is expected to fail.

**Cause.** A cut site counts a project's use from its kept rows, and only if those were current when contact ended. A busy
project's rows change faster than the 8 kbit/s that a site spends on them.

Neither option was built, and the figures are estimates.

| Option | Verdict |
|---|---|
| Count outdated rows, and give their true age | It is a small change. But stock clients show no age, and at the peak such rows can be far older than the cut. A refusal would become a number that the site knows to be outdated. |
| An index sends each site its projects' totals, apart from their rows | The sound fix, which would also serve projects too large to keep. For 1,000 projects every 30 s, it costs a site about 5 kbit/s, and the indexes of 300 sites 10,000 totals a second. It needs totals that an index keeps as rows change. |
