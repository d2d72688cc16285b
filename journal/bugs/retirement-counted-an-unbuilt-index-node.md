# A retirement took away the only index that ran

**Found by** a model, testing the operator's tools.

A region's only index node died, and was replaced but not yet enrolled. `region retire` of the other region exited with 0, and a list of the fleet's servers then got 503.

**Cause.** The guard in `retire` counted every index node in the register.

**Fix.** It counts only those of the other regions that answer.

**Cost.** A retirement is refused while no other index node of the same part answers.

**Test.** `test_the_last_region_whose_index_runs_is_not_retired`, in `tests/directory/test_moves.py`.
