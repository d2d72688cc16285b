# Slow disks left a site with no leader

**Found by** a model, tracing why reads got 503 from about 1.1 s a sync. [The roll call](down-hosts-server-showed-its-power.md) had been blamed, but they got it without that too, and 0.7.0 loses its leader in the same way.

**How it showed.** In the simulator, every disk of a site took 1.1 to 1.4 s for a sync. The site lost its leader, and went through about 50 terms in 90 s without electing another.

**Cause.** The leader handed over to any follower whose sync had happened to end first. A request for votes and each vote must be synced before they are sent.
A candidate waited longer each time, but the others stood after 0.6 to 0.8 s, and each new term voided the votes under way.

| Try | Result |
|---|---|
| A replica does not stand while its own vote is unsynced | Still over 40 terms. Those that have yet to get the request stand. |
| A replica whose last two syncs were slow gives each new term four to six of them | Kept. Elections end, but at 1.1 s the lead moved nine times in 90 s. |
| And a leader whose last sync was slow too does not hand over to a disk that was slow in the last 10 s | Kept. One leader throughout, at each of six speeds from 0.8 to 4 s. |

**Cost.** After a failed election, a replica with a slow disk stands later, by up to 30 s. A leader whose disk stays slow waits up to 10 s for a follower that has just been slow itself.
One slow sync changes neither rule.

**Tests.** `tests/store/test_slow_disks.py`.
