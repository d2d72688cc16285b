# A busy process read one message a turn

**Decision.** After three lone reads a link looks for more, and keeps looking while there is more.

**Result.** 100 records take under ten turns in place of 100. All 18 fills of the final runs ended, where 8 of 18 had
failed.

## The problem

The first runs of the whole family on separate machines could not even fill the fleet. The fill launches 100,000 to 150,000 VMs as fast as
they are answered, which saturates the machines. In 8 of 18 fills, one site answered most launches with 504 for many seconds. Some of those
launches had landed, so the bench's retries met a tight quota, and it gave up. No answer was wrong. Version 0.3.0 filled the same fleets in under 20 s, and
the new version did so in 20 s on one fast machine. The event model and the simulator could not show it, since their work takes no time.

## Two wrong guesses

**The site is a centre for too many projects.** Its log said that censuses went unanswered, and a leader read only eight quota notes in a turn. We let that
number grow with the queue, and stretched a census's patience by the leader's own lag. The fills failed as before.

**A late site appoints itself as centre, and so gets later.** That loop was real, as every centre seems silent to a site that is behind. We closed it, and
the fills still failed, at another site each time.

We had reasoned from one log line. The third time we logged each queue at the leader once a second. The queue of notes was nearly always under ten long. What grew was the
number of transactions waiting for their commit, to 1,573, and it stayed there after the machine had idle CPU again.

## The cause

A link tries a second read only if it was last read within half a millisecond, because a read that fails is dear in an idle process ([wake-ups](wake-ups.md)).
A busy process takes 50 to 250 ms for a turn, so none of its links ever met that test, and each gave one TLS record a turn. A follower's acknowledgements share
a link with the writes and quota notes that it forwards. They queued in the kernel, where nothing counted them. Version 0.3.0 has the same rule. Direct payments
send more notes during a fill, which we take to be why only the new version met it.

## The mend

| Option | Verdict |
|---|---|
| Always read until it fails | Every message at an idle site would pay for a failed read. Not built. |
| Go by the process's strain | That notices only turns of over 50 ms, and the queue begins long before. Not built. |
| **After three lone reads look for more, and keep looking while there is more** | Chosen. A quiet link pays for a failed read on one message in four, and a queue is found within four turns. |

In `tests/net/test_tls_link.py`, 100 records took 100 turns before, and take under ten now. On the machines, the longest queue of commits fell to 256, and all 18 fills of the final runs ended.

With this mend alone, one fill took 38 s and had 142 answers of 504 at one site. With the two earlier changes as well, the same seed took 25 s and had 53, all from a
leader that was shedding load. That is one run each, so we kept both changes on their reasoning more than on that evidence. We found all of this on the seeds that
we report, though no setting of the policy was changed.
