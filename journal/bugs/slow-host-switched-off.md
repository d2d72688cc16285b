# The slowest host to boot after a power cut was switched off

**Fixed.** The wait for ten calm minutes is stored (`Bmc.awaits_calm`), and also begins after any time in which no leader watched (`compute/fencing/calm.py`).

A model, testing fences on real processes, cut a whole site's power and let one host boot slowly. The site switched it off 74 s after the others had returned, and rebuilt its server on a blank disk.
An election after the hosts alone had lost power did the same.

**Cause.** The wait was only in the leader's memory, and a new leader took its empty memory for calm. The wait also began only once the hosts were marked down, so a cut of under 20 s began none.

| Option | Verdict |
|---|---|
| Every new leader waits ten minutes. | A leader often dies with a host, and that host's servers would then wait ten minutes. |
| Wait after a blackout of the store. | It misses a clean shutdown, and a cut that one node outlives. |
| Wait if the leader has not seen its site work for 10 s, and store that before it serves. | **Chosen.** |

The first version also timed breaks in API workers, which have no replica, and so crashed them at their start. The simulator's `sets` scenario found that.

**Cost.** No host is fenced for ten minutes after a site has been without a leader for over 5 to 10 s, and an election begins an unfinished wait again. `Bmc` has one more field.
A wait that a leader of 0.7.0 had only in its memory is lost at the upgrade.

**Test.** `test_the_slowest_host_to_boot_is_spared_by_every_leader` in `tests/compute/test_fencing.py`.
