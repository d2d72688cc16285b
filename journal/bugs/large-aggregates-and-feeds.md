# Large aggregates broke a site's list of hosts, and feeds had no bound in bytes

**Found by** a model, reading the project's records. Both showed in the simulator.

**How it showed.** With 110 hosts in aggregates of the largest metadata, other sites could not list the hosts, and a change to the
aggregate got 413 every time. A feed held 2,048 old changes, however large they were.

**Cause.** Each host's record carried its aggregates' metadata, and all went in one reply or one transaction. Feeds were trimmed by count.

**Fix.** Placement reads the aggregates themselves. A host keeps its copy only up to 1 KiB, for a leader of 0.5.0 during the upgrade, and lists leave it out.
A site's aggregates may grow to 6 MiB in all, which fits a reply and a transaction. A feed keeps 8 MiB of old changes, and 128 MiB of recent ones.

**Cost.** A launch whose flavor asks for an aggregate decodes its site's aggregates. While a leader of 0.5.0 serves, it refuses such a launch on a host whose
larger copy was dropped.

**Tests.** `tests/compute/test_unbounded_records.py`.
