# Slow commits showed a dead host's power past 20 s

**Symptom.** With every node's disk at 1.1 s a sync, a dead host's server showed its power for up to 22.4 s. 0.8.0 did so on 5 of 24 seeds. The test's own seed
passed, until an unrelated change drew other random numbers.

**Cause.** The leader takes no tick while it writes a host's count of silence, and such a write took 4 s. So a tick just before 18 s kept the power, and the next one's write landed at 22 s.

**Fix.** An overdue host's power is hidden earlier by twice the time of the last such write, up to 10 s. With sound disks nothing changes. The host still has all its ticks before it is down.

The latest sight of power in 48 seeds is now at 18.4 s. If a host's marks take several transactions, the last can still be late: with one server in each, it was 21.8 s on one seed of 48.
