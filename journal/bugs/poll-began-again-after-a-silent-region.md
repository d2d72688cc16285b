# A poll began again after it had waited for a silent region

A recorded run (seed 581686) had one poll that got 503 while an index node was frozen and another's site was cut. Two other index nodes were sound.
The simulator gave the same refusal when both silent nodes were of the endpoint's own region, the poll was of the whole fleet, and the cut lasted 12 s.
An earlier attempt had missed it, as it polled one zone and healed the cut within 5.5 s.

**Cause.** A poll tells the index how long ago its time was, with 0.5 s to spare for the way there. It worked that out once, and then waited 1.2 s for its own
region. The far region's answer was good, but the endpoint took it for one that had been 1.2 s on its way, and began again at the silent region. By the second
arrival the cut site was 4 s old, so the far index held the poll for 3.5 s until it had given notice of that site. That passed the poll's 6 s by 0.1 s.

**Fix.** The span is worked out anew for each region that is asked. The endpoint then accepts any answer that says it looked back far enough, in place of timing
the whole inquiry. A poll that passes a silent region is now asked once, and is 1.2 s faster.

Both tests of `tests/listing/test_polls_past_a_silent_region.py` failed before. Afterwards no poll was refused in 16 other trials, with four pairs of nodes and four delays between the two faults.

## A region that freezes while notice is given

A later run (seed 308532) refused polls at healthy sites for 4 s, when a region froze and a site was cut 2.7 s apart. Its cores were crowded. The simulator refuses such polls with idle
cores too, if the region freezes 3.4 to 4.2 s after the cut, which is just before the notice of that cut is complete. There were two causes.

- The frozen nodes must then be marked as well, so the notice takes 5 s more. The index gave up after 4 s, though the endpoint waits 6 s. It now waits as long.
- A marking asked each collector once. One that was just taking over the frozen collector's sites answered without them, and the marking then waited 2.4 s for the frozen one. It now asks again every round.

| Polls refused, of 20 | Frozen after 3.8 s | After 4.2 s |
|---|---|---|
| Only the longer wait | 0 | 9 |
| Both | 0 | 0 |

With only the repeated marking, 2 of 24 polls were still refused at 3.8 s. A third fault in the same seconds can still outlast a poll.
