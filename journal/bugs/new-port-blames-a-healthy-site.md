# A new port could wait 7 s and blame a healthy site

**Found by** a model, running the check from outside. Two later runs had seven such 503s of ports and floating addresses, on cores with no idle time.

**How it showed.** A request took 7 s, and got "Cannot prepare site-N", "Port could not leave site-N" or "Other requests took the quota".

**Cause,** from the calls around each in the record. A site makes one exchange at a time for a project, and each took 0.6 to 1.5 s on those cores.

| Calls | What they waited for |
|---|---|
| Three | Two requests wanted one port at different sites. A move took up to five exchanges in turn, and either request could take the port away before the other had used it. |
| Two | New ports of a project at its quota. Each want of an allowance is an exchange of its own, and queued behind those of moves and edits. |
| Two | The region's leader was paused twice, and each try at it took 3 s. |

The site did not answer by its caller's deadline. So the endpoint gave up first and named the site, whoever was slow.

**Fix.** The site answers just before that deadline, and says that it awaits the region. A launch now [has its port promised](../design/moved-ports.md), so none takes it from another, and waits for no exchange.
Most edits no longer cost a site an exchange.

**Left.** An attachment and a floating address still wait for three exchanges, and can take a port from each other. A project at its quota can still run out of time.

**Test.** `tests/networks/test_slow_region.py`, which failed before.
