# Three mended faults last while 0.6.0 runs

**Still open,** for an upgrade from 0.6.0 only, and until it ends.

**Found by** a model, reading the limits of 0.7.0.

**How it shows.** A copy of the directory can [settle past a skipped change](settled-past-a-skipped-change.md). A site can show a change that is not confirmed.
An ending of access waits only 1 s for a home of 0.6.0 to spread it.

**Cause.** A node of 0.6.0 states no horizon, passes on no confirmation, and cannot ask its sites. Its code cannot be changed.

**What was done.** A node that missed the upgrade [can no longer lead](old-release-came-to-lead.md), so it cannot bring these back afterwards. The first two are now shown in the simulator.
The third was tried with a site that stalls for 1.8 s, and did not show. But that simulated home lacked only two calls of 0.7.0, so this proves little.

**What was not built.** A copy could settle at no source without a horizon, and an ending could get 504. By our reasoning no upgraded site would then catch up, and every ending would fail, until its region was upgraded.

**Tests.** `tests/operations/test_beside_0_6_0.py`, whose cases with an old node are expected to fail.
