# A refused agent kept some of its hosts up

**Fix.** When one host's list shows an old data directory, the site refuses every host of that agent, as they share it.
To stop counting its retries as heartbeats would not do: a host that attaches before the refused one would be up again at each try.

Only a lab's agent speaks for several hosts.

In the simulator, an agent of 12 hosts started on a data directory that had been rolled back. The site refused 8 hosts,
and still showed the other 4 as up after 190 s. A launch got 202 and was in BUILD 60 s later.

From reading the code, the agent gives up after its first batch of 8 hosts, and each of its retries counts as a heartbeat
for all of them. `tests/compute/test_host_identity.py` tries 8 hosts and 9.
