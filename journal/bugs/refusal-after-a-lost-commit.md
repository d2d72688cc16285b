# A launch that had run was refused after its site lost the commit

**Found by** the simulator: `fleet` seed 73010472 at commit 0954349, *nothing refused appears*.

**How it showed.** A launch of two servers at another site committed there, but its answer did not get back. The site then lost that commit,
and an operator vouched for it with `--accept-loss`. The entry node was still sending the write again, and the client got 503, "Nothing was done".
In the seed both records had gone with the loss by then. In the test the server is listed as `ACTIVE` first, and its guest is still on its host
20 s after the 503. The answer should be 504.

**Cause.** After an unanswered attempt, `RoutingStore.write` takes a committed outcome for the write's id as definite, a refusal included.
That holds only while the home remembers every outcome. A loss takes the outcome together with the write, so the repeat runs as a new
request, and its refusal is taken to speak for the first attempt too. Here the site doubted the token, but any committed refusal would do.
The loss and the repair must both fall within the request's 8 s. By the code, a restore from a backup has the same gap; that was not tried.

**The check is right.** An accepted loss excuses a missing record. It does not make a refusal true of a launch that was listed and booted.

**Fix.** Each outcome says for how long its leader has known of the group's latest loss or restore (`Machine.unbroken_s`). If the write has been
under way for as long as that, `RoutingStore.write` turns a refusal into "unknown". Both are durations, so no two clocks are compared.

| not taken | why |
|---|---|
| Raise `Outcomes.floor_ms` at a loss, so that older requests never run | The stamps that were lost came from other clocks, so no floor is sure to be above them all. |
| Answer 504 to every refusal that follows an unanswered attempt, at least at a home that was ever restored | It turns true refusals into doubts at each failover or hedge, for good. |

**What remains.** A node of 0.5.0 neither sends nor reads the duration. A loss that the site has yet to notice is not covered.

**Cost.** Nine bytes in each answer to a write. A true refusal becomes 504 if its request spans the repair, or spans the start of the leader's process
in a group that was once restored.

**Test.** `test_a_launch_that_ran_unanswered_is_not_refused_when_it_is_sent_again` in `tests/compute/test_bad_disks.py`.
