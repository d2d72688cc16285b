# A list of ports named every site while its region was silent

**Found by** a model, [running the check from outside](untraced-violations-in-region-faults.md).

**How it showed.** With the project's region down or being re-homed, `GET /ports?freshness=true` named all five other sites as unavailable, though they were well.

**Cause.** Only the region knows which sites store a project's ports. Without it, the list asked no other site, and so had to name them all.

**Fix.** Such a list asks every site, and names the silent ones. It names the region only in `Skerry-Unavailable-Regions`. A site that is itself cut off asks nobody. Lists of floating addresses do the same.

**Cost.** While the region is silent, each list with `freshness=true` makes one read at every site, and waits up to 3 s for a silent one. Other lists are as before.

**Tests.** `test_a_dead_region_makes_no_answer_about_sites_name_healthy_ones` and `test_freshness_asks_the_sites_themselves_while_the_region_is_down`, in `tests/networks/test_copies.py`.
