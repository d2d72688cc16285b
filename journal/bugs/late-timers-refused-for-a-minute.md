# A moment of late timers refused launches for a minute

**Found by** a simulated test, once other changes had moved its timing.

**Cause.** There were three. A crowded node took one timer that was 0.2 s late for slowness. The 2 s for which slowness must stand also counted lateness
under the threshold. And any sign of slowness brought a whole minute of refusals.

**Fix.** A node is slow only once its timers have been over 0.1 s late for 2 s. Each second of slowness earns ten of making room, up to a minute.
Another node's refusal counts as 2 s, so a crowded node that meets one still makes room for 20 s.

**Tried first.** Adding up late timers in a leaking bucket left the second cause in place. With six seconds of room for each, the room ended too soon
for a site that had been slow for 10 s, as its callers go around it and so see few signs.

**Test.** The first three of `tests/overload/test_short_of_cpu.py`. Over eight seeds, the first failed on four before the fix and the second on all. Neither fails on any of them now.
The test of making room fails on one of those seeds, where the room now ends before its 30 s do.
