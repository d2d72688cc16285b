# A crowded node refused calls that it had time for

**Found by** a model, reading the shedding rules and running their tests on other seeds.

**How it showed.** After a distant site had recovered, a node that shared its core with other programs refused 96% of launches for 30 s. It could have served them all.

**Cause.** A refusal by any slow node began up to a minute of refusals at its caller. A node also took three seconds of slightly late timers for an overload.

**Fix.** The first rule is deleted. Only lateness beyond 0.1 s now counts towards the second. [The design entry](../design/refuse-only-for-a-queue.md) has the tries.

**Cost.** [A starved fleet serves much less](../design/figures-of-0.8.0.md#too-few-cores).

**Tests.** `tests/overload/test_short_of_cpu.py`, on 13 seeds. Its tests of the deleted rule were replaced by tests that such calls are served.
