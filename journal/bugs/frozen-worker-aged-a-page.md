# A frozen worker gave a page that was older than it said

**Found by** the simulator, at `fleet` seed 251.

**How it showed.** A listing said that a row was 168 ms old, and lacked a resize that was older than that.

**Cause.** A worker passes every request to its node while that may not answer from its own copy of the directory. The node dated the page, and the worker was frozen for 0.4 s before it sent it on.

**Fix.** The node says when it made an answer. A worker that has held one with an age for over 20 ms asks again, or gives 503 once the request is 5 s old.

**Cost.** A worker that is short of CPU can ask its node several times, but only while it passes on every request.

**Test.** `tests/listing/test_held_pages.py`.

## The ages of named sites

`fleet` seed 501097 showed that the fix was too narrow. The worker looked only at `Skerry-Age-Ms`, which is 0 when every other site is named as unavailable.
Such a page still gives each of their rows an age, and one said 5,341 ms for a row that had been deleted 6,027 ms before. `Skerry-Last-Known-Age-Ms` and
the ages in some replies under `/fleet` had the same gap. The worker now asks again if a reply states an age anywhere, in a header or in its body.
