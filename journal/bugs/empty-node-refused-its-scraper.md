# Nodes on empty disks refused their scraper

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A site's three nodes were started on empty disks, as before a restore. Each answered the `skerry-metrics` user with 403, though an admin could read them. So `SkerryGroupHasNoLeader` and `SkerryReplicaRecovering` could not fire, and the site looked unreachable.

**Cause.** A token names its project by id. The node looked for that project's name in its own copy of the directory, and took a missing record for another name.

**Fix.** A node that lacks the project answers a request that another node has passed on, as that endpoint has checked the token. As the endpoint itself, it answers 503.

**Cost.** Someone with a node's certificate and any project's token can read the metrics of a node that lacks that project. The certificate alone already shows each site's health and size.

**Test.** `test_nodes_that_wait_on_empty_disks_are_scraped_by_the_scraper_alone` in `tests/monitoring/test_metrics.py`.
