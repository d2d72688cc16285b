# A page's ages left out the time that it took to render

**Found by** a recorded run under grey faults, on seed 830212, on cores with no idle time.

**How it showed.** One row of a poll's 1,000 had an age that was about 0.3 s too small.

**Cause.** The ages were taken as the merge began. Merging and rendering await nothing, but a process can lose its core meanwhile.
That node's clients got no answer for half a second just then. The cause is inferred from the record, and the test shows that it is enough.

**Fix.** A page notes when it was dated. Once its rows are rendered, the time since then is added, with an allowance for finishing the reply.
If finishing takes longer than that, it is done again. A page that has passed its bound by then is read once more.
Other answers that state an age, such as lists of ports, were not changed.

**Tried first.** A sentence in the guarantees, which only weakened the promise.

**Test.** `tests/listing/test_ages_while_rendering.py`.
