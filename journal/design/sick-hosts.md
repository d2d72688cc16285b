# Placing around dead and failing hosts

**Decision.** The site's leader keeps in memory whether each host is heard and how many boots it has under way, and stores
how many boots in a row it has failed. Placement ranks by those before it looks at room. A boot that the leader never
sent moves to another host, and any other gets a deadline. Under load, a dead host is avoided within 2.5 s, and three
broken hosts of 40 cause no ERROR.

## The problem

Placement took the emptiest host, and a host that fails stays the emptiest. With three broken hosts of 40, all 30 batch
launches of a trial ended in ERROR, and the doctor found nothing. A host was marked down only 15 to 20 s after it died.
Of the launches in the 12 s after one death, 27 of 44 were still in BUILD three minutes later.

## Liveness

| Option | Verdict |
|---|---|
| Write `up = False` as soon as a connection closes | Not built. Every restart of an agent would rewrite all of its servers twice, to show and clear their unknown power. |
| Count silence from the agent's last word | Not built. The leader itself holds an exchange for 2 s, so a stall of 2.5 s at the leader would make sound hosts look dead. |
| Count it from the leader's last answer, and not at all while an exchange is held | Chosen. A dead host is noticed 2.5 s after the next answer, so within 4.5 s. |

A host that is silent gets nothing while any other is heard. If none is, the fault is probably the leader's own link or
a restart of every agent, so launches are still taken. Those are never sent, and so can move later.

A new leader has heard nobody. Refusing then would break the promise that writes resume within a second. It ranks the
hosts that it has yet to hear as if they were busy, and takes them for silent after 8 s.

## Which boots may move

Only the leader that wrote an instruction knows that it never left. That leader ends the host's session in the
transaction that moves the boot, so that the instruction cannot leave before the commit. A new leader takes every boot
as sent. A confirmation repeats an arrival's instruction on a claim that has a live guest, so only a claim's first
instruction can count as unsent.

A boot that may have been sent cannot move, as two guests would then have one address. It ends in ERROR about two
minutes after the death, and keeps its room, address and quota. For the same reason, a delete on a dead host waits for
a report or a [fence](fencing.md).

## Whose fault a failure is

| Option | Verdict |
|---|---|
| Blame a host once the same server has booted elsewhere | Not built. It needs no word from the agent, but it learns too late for a batch, and a tenant's unreliable mirror could blame any host. |
| The agent says whether the image, flavor or disk is at fault | Chosen. Such a failure costs the server one of three tries, and the host nothing. |

A host's own fault costs the server a quarter of a try. With no cost at all, a fault that no agent recognises would
walk through a whole site.

At first a failing host was only ranked last, so that a wrong count could never refuse a launch. The first chaos run with
a broken host showed the flaw: at a nearly full site, only that host has room for a large flavor, and six launches and a resize
got 202 and then failed. A resting host is now barred while any host is sound. Its first failures, and a trial, can still
end in ERROR at a site that has no other room. The chaos checker at first excused any number of those, so it would have
passed the very run that showed the flaw. It now allows three, and then one for each rest.

The cap of eight unfinished boots is a rank too. A hard cap would refuse a batch of 100 at a site of three hosts. It is
counted in memory, as a stored count would add a row to every boot's report.

## Figures

These are from `python -m benchmarks.sick_hosts FAULT --sites 4` at `ca1e998a`, with the peak's rate at each site, 1% loss
and fake guests. One run of each fault shared four cores of a busy machine, so the load's own p99, of 29 to 138 ms, says
little. No answer was wrong.

| Fault | Seeds | The last launch placed there was sent | Eight opted-in servers were ACTIVE elsewhere |
|---|---|---|---|
| `closed`, with pyghmi's IPMI | 184136, 10951, 43042 | 0.00, 0.00 and 0.00 s after the death | after 66.8, 69.9 and 69.1 s |
| `silent`, with sushy-tools' Redfish | 730726, 52784, 945757 | 2.46, 2.48 and 2.46 s | after 78.6, 70.1 and 81.6 s |

The probing launches were 50 ms apart, and all that went to the dead host ended ACTIVE. In four of the six runs, one of the
load's deletes had not ended after the 30 s that the load waits. That is expected of a delete on the dead host, which waits
for the fence. An idle host can take 2 s longer to be noticed, as its exchange is held for that long.

With `broken` (seeds 446941, 158942 and 32431), all 300 servers of each run's batches became ACTIVE, no call of the load
failed, and the doctor named exactly the three hosts.

The mechanisms were not measured one at a time.
