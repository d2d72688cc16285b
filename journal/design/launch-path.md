# Where a plain launch's time goes

**Decision.** Nothing was changed. Four ways to shorten the path were tried on 30 sites, and none gave a gain that could be
told from noise.

**Result.** A lone launch still takes about 1 ms more than in 0.6.0, and one in a burst 3 to 4 ms more. **The targets of 2.5 and
5 ms are missed, and so is "no slower than 0.6.0".** The largest causes that we could name are the third disk and the audit entry, at about 0.2 ms each.

## The problem

[Cutting a quiet site's CPU](quiet-sites.md) left the medians where they were, and nobody had timed the steps of a launch. We
also suspected that the usual warm-up of 5 s overstated the gap. It hardly does. These runs alternated on a 32-core AMD EPYC
virtual machine that ran nothing else, with Python 3.11. No answer was wrong.

```sh
skerry lab up --sites 30 --loss 1 --seed 4110
skerry bench --seed 4110 --warmup 40 --seconds 25
```

| | `07cf66bd` | 0.6.0 |
|---|---|---|
| Alone with rights in hand, p50 in ms | 5.3, 5.1, 5.1 | 4.8, 4.1, 4.1 |
| In a burst of about 24 with rights in hand, p50 | 18.7, 17.1, 16.8 | 15.0, 14.0, 12.9 |
| Launch at its own site, p99 | 42.1, 42.9, 42.5 | 47.0, 47.9, 47.5 |
| Cores of the sites' nodes | 5.01, 4.82, 4.85 | 4.40, 3.84, 3.84 |

## A lone launch, hop by hop

`experiments/launch_path` notes the time of each step in every node, under that load and on such a machine. The table gives
medians in µs since the launch was due, from one run of each version. It counts only launches during which their site took
no other request: about 400 that entered at a leader, and 725 at a follower. **The host held up 0.6.0's run more**, for 89 s
against 16, so the table shows about half of the true gap.

| Step | At the leader | In 0.6.0 | At a follower | In 0.6.0 |
|---|---|---|---|---|
| The node reads the request | 452 | 508 | 465 | 528 |
| The token is checked, and the body parsed | 822 | 836 | 851 | 911 |
| The flavor and image are found, and the write begins | 971 | 956 | 1,009 | 1,018 |
| The leader has the forwarded write | | | 1,448 | 1,433 |
| The transaction begins | 1,238 | not traced | 1,716 | not traced |
| A host is chosen | 1,321 | not traced | 1,812 | not traced |
| The leader begins to send the entry | 1,585 | 1,445 | 2,086 | 1,932 |
| Its own sync begins; ends | 1,735; 2,804 | 1,573; 2,771 | 2,307; 3,319 | 2,065; 3,132 |
| The first follower's sync begins; ends | 1,882; 2,597 | 1,862; 2,830 | 2,568; 3,440 | 2,315; 3,401 |
| The second's | 2,188; 3,166 | | 2,592; 3,482 | |
| The last acknowledgement that is needed comes | 3,538 | 3,213 | 4,052 | 3,737 |
| The entry is applied | 3,703 | 3,399 | 4,260 | 3,940 |
| The watchers have run | 3,830 | 3,493 | 4,418 | 4,020 |
| The write returns at the node that was asked | 4,054 | 3,681 | 4,960 | 4,539 |
| The client has its 202 | 4,573 | 4,146 | 5,513 | 4,982 |

For a launch at a follower, each follower's row is that node's own median, so neither shows the wait for the slower of the two.

The 0.4 to 0.5 ms that this adds is spread over three places. About 0.15 ms comes before the entry is sent. From then to
the last acknowledgement takes 0.16 to 0.19 ms more, which is all that [waiting for the third disk](witnesses.md) costs here. Applying,
the watchers and the audit entry add 0.1 to 0.2 ms.

**No wait on the path can simply go.** The leader sends before it syncs, a follower starts its sync before it applies older
entries, and the client's reply leaves before the agent's. A sync takes 0.7 to 1.1 ms in the lab, and 0.45 to 0.7 on that machine when
it is idle. Each hop between processes takes 0.2 to 0.3 ms, and a launch at a follower has six. The rest is about 600 calls of
Python functions on cold caches. So the sync and the hops alone come to about 2.5 ms here, which is the target.

## A burst

The figures are medians of seven bursts, in ms. 0.6.0's four bursts had the same shape.

| Step | First | Middle | Last |
|---|---|---|---|
| A follower reads a request | 0.9 | 2.2 | 2.7 |
| The leader runs a transaction | 1.6 | 8.2 | 13.4 |
| It applies one of its four commits | 11.9 | 15.1 | 18.7 |
| A follower finishes a reply | 15.8 | 19.4 | 21.5 |

A burst is bound by CPU. The leader's traced steps took about 8 ms of it, of which the transactions were 3.8. One turn of its
loop can last for several milliseconds, and a finished sync lies unnoticed meanwhile.

## What was tried

Two runs of one commit differ by more than any of these changes could gain. So each change was switched on and off inside one lab
of 30 sites, four times a second and in every combination with the others. Lone launches came from the bench, with 6,430 in run A
and 8,650 in run B. Bursts of 24 were sent afterwards to the idle lab, 972 and 840 of them. For half of run B, a site's three nodes were
kept on separate cores. The table gives each change's own effect on the median, in ms.

| Change | Lone: A; B; B on separate cores | In a burst, likewise |
|---|---|---|
| The leader runs six of a burst's writes to a turn, so that the first commit while the rest run (`few-writes-a-turn.patch`) | +0.06; -0.01; +0.01 | -0.2; +0.3; +0.6 |
| Three to a turn; ten (run A only) | +0.02; +0.01 | +0.4; 0.0 |
| Agents hear of a claim one turn after the reply (run A only) | +0.09 | -0.3 |
| They hear 3 ms later (`later-news.patch`) | -0.06; -0.02; -0.08 | -0.2; -0.3; 0.0 |
| The disk thread and the other side threads ask Linux for a slice of 0.1 ms, so that they run at once | **-0.19; +0.01; -0.07** | +0.9; +0.3; 0.0 |
| The event loop asks for a slice of 0.5 ms (run A only) | +0.06 | +0.7 |
| *Bound:* tenants' requests get no audit entry (run A only) | -0.17 | -1.2 |
| *Control:* a switch that does nothing (run B only) | -0.03; +0.12 | +0.3; +0.1 |

The control shows that 0.1 ms for a lone launch and 0.3 ms for a burst mean nothing. We nearly kept the short slice after run A,
but run B did not repeat its gain. Later news may gain 0.05 ms, and would delay every boot by 3. The audit entry must be
[written before the reply](../bugs/crash-lost-audit-entries.md), so that row is only a bound.

We expected a few writes to a turn to take a third off a burst's median. With three to a turn, the first answer came 1.4 ms sooner
and the last 0.7 ms later. The likely reason is that each further commit costs all three nodes as much as the overlap saves.

Separate cores took a burst's median from 15.3 to 13.3 ms, and left a lone launch at 4.8. So about 2 ms of a burst comes from a lab's
nodes sharing cores, which a real site's do not. That was not measured for 0.6.0.

## The first seconds after the fill

**There are no extra handshakes at 30 sites.** In the first 10 s of the load, the sites' nodes opened 66 links, and 0.6.0's opened 65.

What does pass with time is the settling of quota and tokens. A sampler in every site's node gave these figures for the first 18 s, in ms
of CPU for a site and a second. They are from run A, whose switches add some cost, and one run of 0.6.0.

| | Now | 0.6.0 |
|---|---|---|
| Everything | 194 | 148 |
| Taking Raft's messages, with what they lead to | 26.8 | 19.7 |
| Quota's steps | 9.4 | 3.5 |
| Checking tokens | 5.1 | 3.5 |
| Listings | 23.7 | 19.9 |
| Asking the kernel how long a request lay unread | 1.6 | none |

The nodes used 5.6 to 6.2 cores in the first 16 s of that run, and 4.7 to 4.9 after 24 s. With a long warm-up they still use a quarter more than 0.6.0's.

## What is left

- `O_DIRECT` made the slowest of three simultaneous syncs 0.06 and 0.12 ms quicker on two runs of the idle machine, and 0.05 ms slower on a
  busy one. It needs aligned writes on the path that durability rests on, and was not built.
- If followers also acknowledged to the follower that took the request, that node could answer one hop sooner. It needs a change to the
  protocol and its model, and was not tried. Nor was any way to keep a site's promise without waiting for the slowest disk.
- A burst needs less of the leader's CPU for each launch. [Batches](batches.md) and [prepared writes](prepared-writes.md) give that, but a follower begins them only
  after 16 writes in quick succession. Beginning sooner was not tried.
