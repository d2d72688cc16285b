# The outside check replays a host's record after a failed start

The bug was in `verification/record`, and not in Skerry.

**Found by** a model, tracing a run of `--profile full_disks` (seed 1040112).

**How it shows.** The run failed with 217 of "a host is exceeded" and 8 of "a guest runs twice". The fake hypervisors had recorded no `overcommit`.

**Cause.** An agent rewrites `guests.jsonl` when it starts, so the check copies that file into its record before each start. On a full disk the start can fail, and the file is then copied again before the next.
One site's 78 lines, and later its 462, came twice, so the check replayed old guests on top of later ones. With each line taken once, the same record passes every check.

**Fix.** `Faults.save_guests` skips a file that is as it last saved it.

**Test.** None.
