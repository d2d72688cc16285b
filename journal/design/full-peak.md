# What broke only at 300 sites

*Both fixes are superseded: the quota notes by [direct payments](quota-direct-payments.md), and the bound on dials by
[one way across](one-way-across.md).*

**Decision.** Quota's notes got back-pressure, and a node's dials around a doubtful hub were bounded.

**Result.** 400,000 VMs were then launched in 31 to 33 s, and a heal failed no call. A thousand sites did not hold. Both
failures were fallbacks that add load just when something is slow.

## The problem

Everything passed at 30 sites, and the simulator and the event model both ran 300. The first real run of 300 could not even
fill the fleet. It needs about 55 cores, so these runs were on 20 to 30 virtual machines of 8 cores, with each site's replicas
on different ones. Each figure is one run.

## 1. Regions' leaders drowned in quota notes

With 2,000 senders creating the first VMs of 5,000 tenants, a region's leader stayed at 100% CPU for minutes. Its peers'
probes and handshakes timed out, and 12,000 requests failed.

The event model had missed it because CPU is free there. We first suspected the listing index, as it shares those processes,
but the saturated node held none. A profile showed a fifth of the time in planning, and the rest in one call, one transaction
and one sync for each tiny batch. The fix is back-pressure: few calls in flight for each hop, so that batches grow as the
receiver slows ([quota-escrow.md](quota-escrow.md)). The same senders then launched 400,000 VMs in 31-33 s.

## 2. A heal started a storm of handshakes

Fifteen sites were cut for a minute. The cut itself was harmless. At the heal, the whole fleet's launch p95 went to several
seconds, began to recover, and then got worse again, with healthy sites electing leaders.

The logs had 40,000 handshakes abandoned half way. A cut node finds every hub down, so it dialled each site that it was asked
about, and kept dialling. At the heal those dials all landed, at about 10 ms of CPU each. That slowed the hubs; a slow hub's
callers went around it with more dials; and so on. The rule "go direct when the hub is in doubt" was right for one node and
wrong for 900 at once.

| | connections at the end | launch p99 over the run | 20-30 s after the heal |
|---|---|---|---|
| Dial whenever a hub is in doubt | 50,773 | 1,043 ms | p95 340-3,100 ms, and 50-150 failed calls a second |
| At most one such dial in 2 s for a node, in bursts of 6 | 32,917 | 584 ms | p95 56-106 ms, no failed call |

Listings still took 22 s to become whole in that run, against a target of 10. The bound also left the loop itself in place:
[collapse.md](collapse.md) removes it.

## 3. The load generator

The largest tenant sends 2,600 calls a second, and one process fell behind on it. It then opened more TLS connections, which
made it slower still. Its load is now split over several processes that share the project. For the same reason the machines'
figures overstate the tail: twenty senders each keep few connections to each of 900 endpoints, so a burst of 24 launches pays
for new handshakes. We did not measure how much of the tail that is.

## 4. A thousand sites did not hold

On 66 machines (528 cores), 1,000 sites started and were filled, less the two largest tenants, whose RAM quota passed the API's
largest limit. Under load every machine had under 15% idle, the senders ran out of sockets, and the run never finished its
audit, so it has no figures. It predates the bound on dials above. The index's cost for each site also grows with the fleet,
since every region keeps all of it ([listing-index.md](listing-index.md)).

## What we would do differently

Both failures were feedback loops: a fallback that adds load exactly when something is slow. A model with free CPU cannot show
one. We should have charged CPU time in the simulator, or run the real size on the first day.
