# The workers' chaos test failed on a busy machine

**Found by** runs of `test_a_fleet_keeps_its_promises_while_workers_come_and_go` with no idle CPU. On two cores shared with two busy processes it failed four times of four.

**Cause.** Two faults of the check, which each failed two runs:

- The run did not note the idle CPU of its last span, of up to 10 s. A 429 there had no excuse, though no core was idle.
- A node starts workers only once it gets 60% of a core. None did, so the test had no worker to strike.

**Fix.** The last span is noted if it lasts a second. In that test, a node starts workers for a second crowd whatever CPU it gets.
`tests/lab/test_workers.py` still checks that a crowd brings them as shipped. No limit or assertion was eased.

**Tried first.** Workers for the first crowd. Three nodes then started them at once on cores that were full, and three runs of four had 503s.

**Not fixed.** Three runs of four now pass on those cores. The fourth also shared them with a run of other tests, and launches got 503 for rights that
came too late. The lab needs a core.

**Cost.** None in the product.

**Test.** That one, and `test_a_fleet_keeps_its_promises_through_faults`, whose spans must cover its load.
