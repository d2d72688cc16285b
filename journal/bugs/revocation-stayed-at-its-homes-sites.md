# A revoked token worked at other sites if its region failed just afterwards

In a recorded run (seed 180186), a revocation got 204, and both regions lost their majorities 0.2 s later. Two connected sites still took the token after 8 and 9 s. The promise is 5 s.

**Cause.** A change was confirmed once half of the sites where its home's nodes stand had it. But only regions pass changes on, and another region's feed pauses for 0.4 s after each batch.
So a confirmed change could be at no other region. The simulator showed two ways for it to stay so until the home returned.

| Case | Why the change stayed | Fix |
|---|---|---|
| A replica of the home survives, and no region has a majority. | A site asked other regions only through their leaders. | After 3 s with no such answer, it also polls the replicas of the nearest three. |
| Every node of the home dies, and nothing else fails. | Only sites had it. | A change that may end access is offered to another region before it is confirmed. |

The offer runs beside the copies at the home's sites, and lasts at most a second. The editor already asks the home afterwards whether it was restored. So if the offer fails
because the home has died, the change is not confirmed, and another region takes it or it gets 504. If the home still answers, the other regions are at fault, and their sites read from the home.

**Cost.** A revocation, or an edit of a user, project, role or credential, makes no more round trips in turn. But two of them now go to another region, which may be far. Each takes up to a second longer while every other region is frozen or cut.

**A fault of the fix.** After 3 s, an ending is sent to another region. If that one was frozen, the call used up the request's time and got 504, though the home had confirmed the change meanwhile.
That needed a home that was 3 s late, and the offer's second brought it down to 2 s: in the simulator, 204 after 2.4 s became 504 after 8 s. A late home is now given up only
for a region that has just answered a read. Letting the home's answer win a race would be simpler, but the ending could then land after the 204, and undo a later change.

**Rejected.** A region could fetch the change from the home's sites, as a restore does, with no cost to the client. But a stolen site could then make anybody an admin whenever a region was silent.

**Open.** A fleet may have no other region in reach. If every node of the home then fails before the feed has reached a site, that site honours the access until the home returns. With one region,
the window is about half a second. If other regions are down, their sites' window is about 3 s. The answer could wait that long, but every logout and grant in a small fleet would then take a second, so this was not built.

**Test.** `tests/directory/test_endings_outlive_their_home.py`, whose last test is expected to fail.
