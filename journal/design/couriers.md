# Agents' exchanges through followers

Agents stay with the leader. A design in which followers carry their exchanges was built and tested. It took 2-15% off the
leader under a load of only writes, but gained nothing with the whole mix of calls, so it is not in the product. Its code
and tests are in `experiments/couriers.patch`, which applies to commit `1a23b0d6`.

## The problem

With 400 agents, the leader answers up to 1,000 exchanges a second, each with a TLS record in both directions and a
wake-up. Unlike a follower's link, no agent's link is busy enough to join its frames. After [batches](batches.md), TLS,
calls and the event loop still took 22-24% of the leader.

## The options

**Followers own the sessions,** and feed agents from their own replicas. A prototype took 7% off the leader. Since then
the leader has come to rely on knowing which boots it has not sent to any agent, so that it can give a dead host's boots
to another. It also probes a host before a fence, and sees a dead agent's connection close. Each of these would need a
protocol with the follower, and a mistake in the first would run a guest twice. It was not built again.

**A second process on the leader's machine** would need the node's certificate, which workers deliberately lack.

**Fewer answers a second** would cost nothing to build, but every server would take longer to become active.

**Followers as couriers** was built. A courier holds no state that matters. The leader remembers each session's latest
answer under the exchange's number, so the agent can fetch directly whatever a courier loses. Without that, a follower's
death would end 200 sessions at the peak, and each would attach again.

An agent waits a second for its courier, and then does without one for three. Both numbers follow from the probe before
a fence, which needs two exchanges in 2.5 s. So a frozen follower delays its agents' next instructions by up to a second.

## Measurements

One lab of real processes ran 750 launches a second with their deletes, and couriers were switched on and off every 1.4
or 2.5 s. Other work shared the cores, and single spans differed twofold. These are means, in µs a life.

| Run | Leader without | Leader with | Followers without | Followers with |
|---|---|---|---|---|
| No batches | 955 | 809 | 915 | 975 |
| Batches, in the same run | 902 | 850 | 839 | 900 |
| Batches | 973 | 952 | 1,033 | 1,121 |
| Batches, as built | 1,042 | 910 | 1,020 | 1,071 |

Then `benchmarks/hot_site.py --cores 7` ran on a quiet machine of 32 cores, three times each and alternately. Its clients
also read, and a third of them call the leader's node. These runs came before the repair below.

| | Without | With |
|---|---|---|
| At 700 a second: launch p99, ms | 68, 46, 63 | 130, 60, 57 |
| The leader's share of a core | 1.00, 0.91, 0.95 | 1.00, 0.97, 0.96 |
| The site's CPU for a life, ms | 9.5, 7.9, 7.8 | 9.3, 8.4, 8.5 |
| Launches served a second, of 1,200 | 1,075, 1,095, 1,120 | 1,145, 1,049, 1,125 |

With that mix a life costs the leader 1.4 ms, so its own clients, its workers and read confirmations should go first. Try
couriers again after those.

## What failed

At first only an answer with instructions named a courier. But a guest's keepsake follows its report in an answer of its
own, which sent the agent back to the leader. A test found that a third of its exchanges went directly. The runs with the whole mix
have that mended.
