# A refused agent kept some of its hosts up

This is open, and no fix has been tried. Only a lab's agent speaks for several hosts.

In the simulator, an agent of 12 hosts started on a data directory that had been rolled back. The site refused 8 hosts,
and still showed the other 4 as up after 190 s. A launch got 202 and was in BUILD 60 s later.

From reading the code, the agent gives up after its first batch of 8 hosts, and each of its retries counts as a heartbeat
for all of them. In `tests/compute/test_host_identity.py`, 8 hosts pass and 9 are expected to fail.
