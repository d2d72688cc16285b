# Draining a large affinity group deposed one leader after another

**Fixed.** A batch of agents' reports ends after 50 ms, and a group's move decodes only three fields of the other members.

A model, testing the operator's tools, drained 140 servers of one affinity group, each with full metadata. There were 53 elections in 90 s, and the drain never ended.

**Cause.** Each report decoded every member three times, and a batch was bounded only by what it wrote. It outlasted the election timer, and the
agents sent the next leader the same reports.

Counts in `GroupMove` were ruled out. Fences, deletes and restores change members too, and each would have had to keep them right.

**Cost.** A slow batch takes several commits.

**Tests.** `test_a_members_report_does_not_decode_all_the_others` in `tests/compute/test_emptying_racks.py`, and
`test_a_batch_of_reports_ends_once_its_time_is_up` in `tests/compute/test_long_steps.py`.
