# A lost region can take just over half of a pooled project's spare

**Open.**

**How it shows.** A pooled project has 152 servers' worth of free quota, and the region with its ledger is lost. The other sites should launch 76, and launch 74.

**Cause.** Not traced. Levelling aims to leave under half in one region, and its slack for customers' stocks may be too small. `f692c03c` added a sync to a replica's start, which moved the test's random draws.
The commit before it launches 75 on one of six other seeds.

**Test.** `test_a_lost_region_leaves_half_of_a_pooled_projects_spare` is expected to fail when the ledger is lost too.
