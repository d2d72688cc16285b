# One project's many networks stalled another's filters

Found by a model, testing networks with real guests. A project with 100 networks on a router deleted its one server on a host. Another project's
server there went on answering for 12 to 17 s after it had left its group, and further changes got 409.

**Cause.** The guard deleted the 300 links one by one, and took no order meanwhile. After 10 s its agent reported that the host could not filter.
Making those links held it up in the same way.

**Fix.** Spare links are deleted as one group. With `ip` alone, 30 single deletions took 1.1 s, and 300 in three groups took 0.4 s.
Everything else is done in small steps, in which routers and lone networks take turns (`agent/guard/plumbing.py`). The guard loads an order's rules, works on links for
0.3 s, and answers with the ports that are ready. Agents already asked again for a port that is missing, so no message changed.

Faster batches alone would only have moved the limit, as a host may have any number of such routers.

**Cost.** An attached NIC whose links take longer than that may appear up to 2 s later.

**Test.** `tests/agent/guard/test_many_networks.py`.
