# Warm workers

**Decision.** A worker answers a status read of a deleted server from a callback, as its node does, and two small costs of
every status read and rendering are cut. Workers still share all kinds of work, and wake for each request.

**Result.** The three changes add up to a little over 1% of the workers' CPU, which is too little to show in a site's total. A site's limit was not
measured again, and the targets of 3,000 launches a second, and of 1,200 on six cores, are still **missed**.

## The problem

On six cores, one site holds no more than 0.6.0 did. This is one run of `experiments/leader_profile/show.py --rates 400 --seconds 14 --warmup 6
--cores 6 --senders 2 --agents 1` on Python 3.11, with two workers at each node. The load and the other five sites had the same six cores.

| Process | µs for a life | Its largest parts |
|---|---|---|
| Six workers | 4,928 | Pages 1,340, status reads 685, HTTP 680, launches and deletes 490, rehearsals 462, the event loop 319, following the log 307 |
| The leader | 1,340 | TLS 288, agents' sessions 178, the event loop 140, calls 139, transactions' bodies 132 |
| Two followers | 1,239 | Workers' writes and calls 233, TLS 197, the event loop 163, Raft 155, applying 127 |

By `perf`, 66% of a worker is the interpreter and 13% the kernel. Only three lines take over 2% of a worker: writing an answer, applying
an entry and gzip. All three are already calls of native code.

One thing stood out. In one lab, a node with one worker in service spent 5,126 µs in its workers for a life, and a node with two spent 6,968. The second copy, its timers
and referrals explain about 650 of that. The rest was spread over nearly every function, so I took it for cold caches, and tried to warm them.

## What failed

Other work shared these cores, and the same code cost from 4,700 to 7,100 µs within two minutes. So these options were switched on and off every 8 s in
one running lab, at 330 launches a second with two workers at each node. Neighbouring nodes were in opposite states. Each figure is a node's
workers' µs for a life, as if all three nodes were like it, and a semicolon separates the periods. Compare only the figures of one period.

| Option | Without | With | Gain |
|---|---|---|---|
| Half of the workers make all lists, so that each runs less code (`experiments/listers.patch`) | 6,208, 6,103; 6,090; 6,312, 6,240; 6,111; 6,531, 6,584 | 6,165; 6,143, 6,131; 6,263; 6,302, 6,340; 6,590 | None, and the workers' shares became uneven |
| No list is referred | 6,814, 7,073; 6,703 | 7,033; 6,759, 6,632 | None |
| The board and mailboxes are read every 3 ms | 6,608; 6,926, 6,933 | 6,592, 6,379; 6,794 | About 2%, for longer waits |
| A worker sleeps between batches 4 ms apart | 4,732, 4,934 | 4,760 | About 2%, in one period, for longer waits |

Before I had this method, the first option seemed to gain 11 to 14%. Those runs restarted their workers, whose number then changed while they were timed.

A lone worker is probably cheaper because requests queue for it, and so come in batches far longer than 4 ms. Starting one worker in place of two
would save about a quarter of their CPU at these rates. It was not built, as it would pay with the tail, which this machine could not time.

I also switched the kernel's policy every 0.6 s in one lab: `SCHED_BATCH` for workers, slices of 10 ms for them, slices of 0.3 ms for nodes, and the
first with the last. The leader waited for a core for 0.52 or 0.53 of the time under all five, including the default.

Two small changes showed nothing. A cached template for an answer's head took 1.27 µs against 1.28. Passing over a page's own rows without Python,
in the check of kept rows, took 45 to 61 µs of a life against 39 to 61.

## What was kept

The first two rows are sampled profiles of three runs, in which each node's workers ran the old or the new code at the same time.
The last is a warm loop in a simulated worker, four times in turn.

| Change | Measure | Without | With |
|---|---|---|---|
| A stored row proves that this site is its server's home | Workers' µs for a life in `may_be_here` | 71, 115, 84, 79, 48 | 32, 54, 42, 42 |
| An exact time is spelled from its cached minute | The same in `show_exact_time` | 44, 80, 43, 39, 41 | 4, 16, 10, 21 |
| A worker refuses a deleted server with no task | µs for such a read | 44, 44, 45, 44 | 31, 30, 28, 29 |

The last matters more under the stated load, where three status reads in ten are of a deleted server. A time in a minute that is not cached costs somewhat more than before.

## What is left

- A worker needs about 1.3 s of CPU to start. When all six were killed at 400 launches a second, the six cores were full for about ten seconds,
  and launches got 429 for some time after that. One node briefly ran five workers.
- A node stops workers by the time that they run, and not by the time that they wait for a core. On crowded cores it kept one worker, which ran
  half of the time and waited for the other half.
- No single part is worth more than a few percent. A real gain needs less interpreted code on every path.
