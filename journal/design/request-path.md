# A cheaper path for a request

**Decision.** A client's header lines are parsed once, a status read waits once and takes no turn, large answers are compressed, workers run fuller, and a busy leader paces its answers to agents.

**Result.** A status read costs a worker 1,500 bytecodes in place of 2,480, against a floor of 190. A launch with its reads brings 21 kB of replies in place of 140.
**One site with 400 agents serves about 1,500 launches a second where 0.4.0 served 550, and misses the target of 2,000 at a p99 under 50 ms.**

## The problem

A busy site spent 5.6 ms of CPU on a launch with its reads, six times the floor, and most of it in the workers. Its pages alone would fill a port of 1 Gbit/s at 800 launches a second.

## What each change gains by itself

Counts are from `python -m benchmarks.roofline` and `python -m benchmarks.http_path`, each just before and after its change.

| change | before | after |
|---|---|---|
| Known header lines skip the parser, and a reply's head is joined in C: bytecodes of a status read | 973 | 377 |
| The same for a launch; for one with a key, whose lines are new each time | 1,123; 1,165 | 377; 1,031 |
| A status read waits once, and takes no turn: its bytecodes at a worker, HTTP apart | 1,504 | 1,222 |
| Gzip: bytes of a page of 100; µs to make its reply | 129,757; 93 | 8,488; 73 |
| At most 1,000 answers a second to agents: the leader's messages for a life, each way; its bytecodes | 3.9; 8,554 | 2.6; 8,069 |
| Workers are added until each uses 60% of a core, and not 35% | not measured alone | |
| A worker is sent 1 MiB of entries at once, and not 256 KiB, which a busy node writes in 30 to 60 ms | not measured alone | |

The pace of answers delays a guest's start by up to 0.4 s at 400 hosts, but only at a site that gives over 1,000 instructions a second.

## Gzip against its CPU

| a page of 129 kB | bytes | µs |
|---|---|---|
| zlib, level 1; level 6 | 9,387; 7,797 | 495; 1,076 |
| libdeflate, level 1 | 8,667 | 262 |
| zlib-ng, level 1; level 2 | 13,112; 8,620 | 94; 123 |
| ISA-L, level 0; **level 1** | 12,342; **8,723** | 44; **56** |

A link of 1 Gbit/s takes 1,030 µs to carry the page whole, and one of 10 Gbit/s takes 103. So ISA-L pays on either, and zlib only on the first. That is arithmetic: no run had a capped link.
Text of a status's size shrinks only from 1,320 bytes to 736, for 11 µs, so a status is left alone.

## What did not work, or was not built

| idea | result |
|---|---|
| Space a worker's batches by half the time of an answer, up to 8 ms | With the leader 95% busy in simulation, its calls for a life went from 436 to 433, and the launch p99 from 43 to 45 ms. On real processes it was worse at three of four rates. A full loop batches by itself. Removed. |
| Tie a leader's workers to a follower, so that its process does nothing for clients | Its own workers and their audit entries are about 75,000 of its 1.1 million instructions for a life, and their writes would come back as forwarded ones. It would need a certificate in the workers, and a clock and notes shared between machines. Not built. |
| Workers follow only the tables that they serve | Since entries are applied in C, that is 7% of a worker's samples. Choosing the keys would cost the leader more. Not built. |
| A cache of rendered servers | Rendering is a sixth of a status read, and the hits would depend on how clients spread over workers. Not built. |

## Where a busy site stands

`python benchmarks/hot_site.py --cores 6 --senders 9 --seconds 6 --go-on`, on a 32-core virtual machine that ran nothing else. These are single runs of 6 s, and include
the changes to the store and the transactions that were made at the same time. No answer in them was wrong.

| | offered | launches served | launch p50, ms | p99 | the leader's core | site CPU for a launch, ms |
|---|---|---|---|---|---|---|
| 0.4.0 | 500 | 489 | 54 | 344 | 1.01 | 9.1 |
| 0.4.0 | 1,000 | 554 | 596 | refused | 1.01 | 11.7 |
| Now, two runs | 1,000 | 988, 996 | 15, 22 | 54, 114 | 0.92, 0.97 | 6.6 |
| Now | 1,300 | 1,279 | 60 | 138 | 1.03 | 6.5 |
| Now | 1,500 | 1,486 | 78 | refused | 1.03 | 7.0 |
| Now | 2,000 | 1,499 | 181 | refused | 1.03 | 8.0 |

At 2,000 every read was served, and a 429 had a p99 of 317 ms. At 3,000, twice what it can serve, it served about 1,600 launches and 94% of the status reads, but a 429 took 1.5 s, and six polls were refused with 400.
At 1,000 nothing was lost when the leader was killed, or a worker. Writes resumed in 0.29 s, and the two nodes left refused 683 launches while they caught up.

The limit is the leader's core. It takes about 680 µs for a life of 1.1 million instructions there, which suggests that it mostly waits for memory. Its profile is flat: transactions have a quarter,
TLS and sockets a fifth, replication a sixth, and its own workers a tenth. Every 10% off that cost is about 150 launches a second.
