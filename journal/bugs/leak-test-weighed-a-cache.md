# The test for leaks weighed a cache

**Found by** a run of CI, where `test_no_call_keeps_or_drops_a_reference` failed with no leak.

**Cause.** It allowed 60 kB of growth in 1,000 rounds. But the cache of decoded records places them by their rows' addresses, so how
far it fills depends on the allocator. It held from 163 to 566 kB in different processes, and can move from one level to another.

**Failed tries.** Collecting cycles and clearing the type cache before each count changed nothing.

**Fix.** The test runs 30,000 rounds and allows 1,500 kB, which is more than the cache can hold. That is 50 bytes a round, where it
was 60. Counts of references may still move by only 60.

**Cost.** A few seconds of `make test`.

**A second failure.** The count of references to `None` later fell by 85. An earlier test had filled the same model's cache, and this one evicted those records.
Alone, the count did not move in four runs. After that test it moved by 0, 0, 3 and 30. That test now has a model of its own, and this one is unchanged.
