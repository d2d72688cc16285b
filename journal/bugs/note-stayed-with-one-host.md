# A note stayed with one host, though the others returned

**Found by** a model, testing the fixes of a site's restore on real processes.

**How it showed.** Two of a site's three hosts were down at a launch with a key, and then returned. 20 s later the site was lost together with the third.
Once it was restored and that host was fenced, it took the key for new.

**Cause.** The leader stopped owing a note once every agent that listened just then had saved it. The restored site counts on three hosts having each.

**Fix.** A note that fewer than three agents have stays owed while any unfenced host is absent.

**Cost.** While under three agents listen and an unfenced host is absent, the leader holds up to 100,000 notes in memory, and keeps the rows of deleted ports. A fence ends that.

**Test.** `test_hosts_that_were_down_at_a_launch_are_given_its_key_when_they_return` in `tests/compute/test_restored_keys.py`.
