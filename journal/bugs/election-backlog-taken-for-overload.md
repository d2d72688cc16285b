# A busy site refused the launches that an election had held up

**Found by** the project's own runs: a leader's death at 700 launches a second gave 429s at the other nodes.

**How it showed.** In a model of a leader that serves 1,000 a second, 800 a second and an election of 0.4 s were enough.

**Cause.** A queue that stood for a second counted as overload. A site with a fifth of its capacity to spare needs four times the
election's length to work off its backlog.

**Fix.** After an election, the second begins again each time that the queue is shorter than it was a second before. A queue that
grows is shed as ever, and nothing waits over 3 s.

**A second cause** showed on real nodes. The backlog filled a core, so the largest tenant was paced as if it were a flood, and its own queue then stood.
No project now begins to be paced within 3 s of a change of leader.

The runs had the load of `benchmarks/hot_site.py` at 60 launches a second, from four tenants, on three cores that other work shared. The leader was frozen, and killed 1.2 s later.

| | Deaths | 429s, in those that had any |
|---|---|---|
| Without the rule | 8 | 177, at a load that two nodes then served whole; 63, at one that they did not |
| With it | 10 | 11, not traced; 2, from a core that was over 70% busy 4.7 s after the election |

The machine's speed varied by more than half between runs, so these show the cause and give no rate. The first runs, at 700 a second on 18 cores, were not repeated.

**A third cause** showed once the simulator's work took time. In six runs of that load whose new leader was 71 to 86% busy, 51 to 197 calls got 429, beginning seconds
after the election. All were of a project that was paced to keep the core under 70%. A node whose group lacks a member now uses its whole core first, and the
same six runs had no 429. That probably explains the 11 above, but those runs were not repeated. `tests/overload/test_leaders_death.py` holds it.

**A fourth cause** made that test fail now and then. Such a node still began to pace a project when its core was full for a moment, and it then stayed 95 to 98% busy,
probably because pacing breaks batches up. That gave 429s on 6 of 72 seeds. Pacing nobody gave no 429 on those seeds, but it let a flood go unpaced, which another test forbids.
Such a node now begins to pace only a project that takes 70% of the core by itself. What a flood then costs other projects was not measured.

**What remains.** The other nodes take over the dead one's clients. If that leaves one without room it refuses a share, as it would with no failure. Waiting
cannot serve more work than a core does, so only spare cores or less work for a call would help.

**Cost.** Requests behind such a backlog wait, where some were refused at once. A flood that begins with an election is paced 3 s later, and is held only to its 24 turns until then.

**Tests.** Those of elections in `tests/test_admission.py`, and the last in `tests/node/workers/test_faults.py`.
