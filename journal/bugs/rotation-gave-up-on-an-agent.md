# A rotation of the authority gave up on an agent that it had itself cut off

**Found by** `tests/operations/test_under_load.py`, in one of three labs that shared four cores.

**How it showed.** The last step stopped with "site-003/agent did not drop the old authority", and asked to be run again. No machine had failed.

**Cause.** By then the rotation closes every connection. An agent gets its orders through its site's leader, in one attempt of 5 s, and this site took 3.5 s to elect one.

**Fix.** Whoever missed that step is given it once more. More attempts for every order would have made each command wait longer for a dead agent.

**Cost.** The step waits twice as long for a machine that fails just then.

**Test.** `test_a_rotation_of_the_authority_waits_for_an_agent_that_is_slow_to_come_back`, in `tests/operations/test_interrupted_repairs.py`.
