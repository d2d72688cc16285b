# A busy site refused the launches that an election had held up

**Found by** the project's own runs: a leader's death at 700 launches a second gave 429s at the other nodes.

**How it showed.** In a model of a leader that serves 1,000 a second, 800 a second and an election of 0.4 s were enough.

**Cause.** A queue that stood for a second counted as overload. A site with a fifth of its capacity to spare needs four times the
election's length to work off its backlog.

**Fix.** After an election, the second begins again each time that the queue is shorter than it was a second before. A queue that
grows is shed as ever, and nothing waits over 3 s.

**Not shown.** The real runs were not repeated. A node that is short of CPU after taking over its peer's clients still refuses a share.

**Cost.** Requests behind such a backlog wait, where some were refused at once.

**Test.** `test_a_busy_site_works_off_what_an_election_held_up` in `tests/test_admission.py`.
