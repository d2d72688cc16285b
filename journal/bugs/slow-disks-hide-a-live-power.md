# With slow disks, a read shows no power for a running guest

**Open.**

**How it shows.** Every disk of a site takes 1.1 to 1.4 s for a sync, and a write is always under way. A list or a read then sometimes shows a running server with the power state 0, which means unknown, though its host is up.

**Cause.** Not traced. `f692c03c` added a sync to a replica's start, which moved the test's random draws. The commit before it fails in the same way on one of six other seeds.

**Test.** `test_slow_disks_hold_up_no_read` is expected to fail at 1.1 s. It still passes at 2 and 4 s.
