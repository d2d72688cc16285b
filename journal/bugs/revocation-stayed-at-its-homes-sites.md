# A revoked token worked at other sites if its region failed just afterwards

**Fixed.** Such a change is confirmed once another region has it, or else every site that answers its home (`directory/spreading.py`).

In a recorded run (seed 180186), a revocation got 204, and both regions lost their majorities 0.2 s later. Two connected sites still took the token after 8 and 9 s. The promise is 5 s.

**Cause.** A change was confirmed once half of the sites where its home's nodes stand had it. But only regions pass changes on, and another region's feed pauses for 0.4 s after each batch.
So a confirmed change could be at no other region. The simulator showed two ways for it to stay so until the home returned.

| Case | Why the change stayed | Fix |
|---|---|---|
| A replica of the home survives, and no region has a majority. | A site asked other regions only through their leaders. | After 3 s with no such answer, it also polls the replicas of the nearest three. |
| Every node of the home dies, and nothing else fails. | Only sites had it. | A change that may end access is offered to another region before it is confirmed. |

The offer runs beside the copies at the home's sites. If the home dies first, the change is not confirmed, and another region takes it or it gets 504.

**Cost.** A revocation, or an edit of a user, project, role or credential, makes no more round trips in turn. But two of them now go to another region, which may be far.

**A fault of the fix.** After 3 s, an ending is sent to another region. If that one was frozen, the call used up the request's time and got 504, though the home had confirmed the change meanwhile.
That needed a home that was 3 s late, and the offer's second brought it down to 2 s: in the simulator, 204 after 2.4 s became 504 after 8 s. A late home is now given up only
for a region that has just answered a read. Letting the home's answer win a race would be simpler, but the ending could then land after the 204, and undo a later change.

**Rejected.** A region could fetch the change from the home's sites, as a restore does, with no cost to the client. But a stolen site could then make anybody an admin whenever a region was silent.

## With no other region in reach

At first the offer was given up after a second, and the change was confirmed if the home still answered. If every node of the home then failed before
the feed had reached a site, that site honoured the access until the home returned. The window was about half a second with one region, and 3 s for the sites of a region that was down.

| Option | Verdict |
|---|---|
| The answer waits out that window. | Every logout in a small fleet takes a second, and that proves nothing about a site that is electing. |
| Sites pass on entries that the home has signed. | [Built later](../design/keepers-pass-changes-on.md), beside the wait. Each entry needs a stored signature, and sites need a second feed. It alone would also reach a site whose cut heals while no region runs. |
| The home hurries every site, and waits for those that answer. | **Chosen.** Requests share each call to a site. |

The home waits for a site until it has been silent for 2 s, or for 4 s in all if it keeps answering without copying. It then goes on hurrying that site in the background,
and waits for it again once it has caught up. So a cut or stuck site delays only the changes of those seconds. Regions are treated alike.

### Why the first change must wait

The table of waits froze all but the home and two sites as the request began, and left the home 0.8 s at round trips of 0.2 s. That limit and the promise of 5 s cannot both hold.

- In one history, a site is cut for good as the request begins. The limit makes the home confirm within 0.8 s.
- In the other, that site's link only stalls for a second, as after a lost SYN or two lost copies of a packet. The site is connected from then on. The home confirms, and dies.

Until the home answers, it sees the same in both. In the second, the site honours the token for as long as the home is down (`test_a_revocation_waits_for_a_site_that_only_stalls`).

| Idea for keeping the limit | Why not |
|---|---|
| Sites whose polls have stopped count as cut at once. | In both histories the site polled a moment ago. Sites of other regions do not poll the home at all. It would spare only one wait for each cut. |
| The patience follows the round trip. | TCP's timer for a SYN is 1 s at any distance, and so is the promise for an election. |
| A site is cut if none of its nodes answers in a round trip. | That tells an election from a cut, but not a stall. The home also has a link to only one node of another region's site, and a new one takes three round trips. |

Any patience has a longer stall that beats it, so the guarantees define a cut by it. Two seconds hold a second's stall or election, and then a new link and a call at 250 ms.
The old limits of 7, 8 and 9 round trips now bind every change after the first, and the first has ten more.

The same argument bounds the fix where regions are well. A change that waits for no site is at only a few groups when it is confirmed.
If the home and the region that copied it both lose every node before the feed has run, the other sites can learn it only
[from a site that has it](revocation-died-with-its-keepers.md).

### When to ask the sites

A large fleet must not ask them all merely because a region is a little late. The regions get a head start of one round trip, 0.05 s, and 4 ms for each site, up to 2 s.
While they are well, a change costs one more call to the home, and the home's shared call to one region, in a fleet of any size.

### Faults of the first version

| Fault | Fix |
|---|---|
| The endpoint waited 0.5 s for a sign of another region. With that one frozen, a revocation took 1.39 s against a limit of 1.3 s. | The home decides, as it has the links. |
| It took an unknown call for "another version", which 0.6.0 says only of a read or write. Every revocation at a home of 0.6.0 would have got 504. | After a second, an empty write asks the home's leader. |
| A region of 0.6.0 cannot be hurried, so each change would have asked every site of a half-upgraded fleet. | The home also watches that region's position. |
| A site that refused at once, or answered but was slow to copy, counted as cut. | Only silence counts, up to the 4 s. |
| An ending that another region took for a silent home was not covered. | It waits in the same way, beside its 2 s. |
| At 100 sites, the second change paid the head start again, for far regions that the first had not asked: 8 round trips against 7. | Once the head start is over, all regions are asked beside the sites. |

### Cost

These are revocations in a real lab of five sites and one region, in ms. The versions ran in turn, three times each, on a machine that was otherwise busy (load 120 to 170).

| | Before | After |
|---|---|---|
| Whole fleet, median of 15 | 174, 172, 226 | 271, 243, 251 |
| The first after a site is cut | 175, 164, 233 | 2,141, 2,137, 2,142 |
| The next ten, median | 175, 175, 232 | 268, 241, 253 |

**Test.** `tests/directory/test_endings_outlive_their_home.py`.
