# Lean transactions

**Decision.** The mapper's reads and writes of one record are in C, driven by a table that each model declares, and a leader
keeps its busiest records decoded. Agents' reports share a transaction. The rules of a server's life stay in Python, written once.

**Result.** These steps took about 380,000 instructions from the leader's cost of a life, and 690,000 with an agent on each
host. With the [store's](native-module.md) and the quota's, a life fell from 1,680,000 to 895,000. The target of 600,000 was missed.

## The problem

A life made 33 calls of the mapper, and the Python around each cost more than the store below it: 4,150 of the leader's
19,900 bytecodes. It decoded the same host, claim and rights several times. With an agent on each host, every report was a log
entry, and every exchange a task and a timer. A site that does only what it must needs 1,000 bytecodes.

## What each step gains by itself

These are thousands of the leader's instructions for one life, from `python -m benchmarks.roofline --only life --instructions`.
Each row was measured against the commit just before it. Other work landed in between, so the rows do not chain. The default load has 400 hosts
with an agent each, workers, and keys on half of its launches. `--plain` has one agent, and neither workers nor keys.

| Step | `--plain` | Default | Elsewhere |
|---|---|---|---|
| A round of hosts is ranked without planning a batch | 1,679 to 1,662 | 2,223 to 2,197 | |
| `get`, `put` and `delete` in C | 1,462 to 1,327 | 1,995 to 1,838 | |
| Servers, claims, hosts and settings stay decoded | 1,327 to 1,198 | 1,838 to 1,715 | |
| All agents' reports share a transaction | no change | 1,583 to 1,433 | Followers 928 to 866, workers 1,250 to 1,176 |
| An exchange has no task or timer | no change | 1,433 to 1,322 | |
| A site's own nodes get no server in the answer to a launch or a delete | 1,017 to 991 | 1,273 to 1,238 | Followers 806 to 773, workers 1,151 to 1,119 |
| One copy for a change and its write, one buffer for all rows, and the fence before the claims | 991 to 933 | 1,238 to 1,182 | |
| Small costs in checks and instructions | 927 to 915 | 1,154 to 1,131 | |
| A prompt call runs in a fresh context | 893 to 891 | 1,111 to 1,107 | |

## Three mappers

`python -m experiments.mapper.compare` runs only a life's reads and writes of its server, claim and host, on the native store. It is the best
of five runs on a busy machine, and its servers are deleted at once, which favours the cache.

| Mapper | µs a life |
|---|---|
| General Python, with native keys | 35 |
| Python that is generated for each model, as dataclasses do | 29 |
| C, with a table for each model and the cache | 15 |

Generated code removes the look-ups in the schema, but every call still makes a frame and a copy, and decodes. A cache in Python would add
about 25 bytecodes to each call. In C the rare cases still go to Python: moving index entries, refusals, and fields that a later version wrote.

The cache finds a record by the address of its row's bytes object, which it holds. So nothing has to invalidate it: a write, an abort
or a snapshot gives the key another object. It has 1,024 places for each model, and takes rows of at most 1 KiB. Only
transactions fill it, as a follower or a listing would keep records that nobody wants again. The benchmark deletes old servers, so a delete misses it.

## What did not pay

| Idea | Result |
|---|---|
| Take hosts in turn, and skip those that are fuller than a moving average | No quicker while scans were in Python, and less even: at 70% full the hosts' use had a deviation of 9.8 cores, against 5.2 to 6.7. It is `InTurn` in `experiments/placement`. |
| Work out a project's rights without the sizes in between | 4,000 instructions, which is not worth the longer code. |
| Place and charge a burst in one pass | Not built. A launch costs the leader 3,250 bytecodes as one of 24 requests, and 1,380 as one of a request for 24. But most of that gap is each request's own message, id and outcome, so the entry node would have to merge requests, and part them again at any refusal. Bursts are a tenth of launches, so the bound is about 3% of a life. |

We guessed that placement was a large part, as it had the longest code. It gave 1%.

## What stands in the way

The profile is now flat. These are thousands of instructions with `--plain`, by the package whose function ran them, and the count itself adds about 7%.

| | | |
|---|---|---|
| `compute`, with its reads and writes | 300 | No function is over 45. Encoding and decoding rows take about 60, and the store's own gets and puts 50. |
| `store` | 200 | |
| The simulator's loop, network and disk | 150 | A real process has uvloop, TLS and the kernel here. |
| `net` | 100 | |
| `quota`, `models`, `mapper` and the rest | 210 | |

Our own encoder for rows and arithmetic on sizes in C would each give an estimated 2%. Reaching 600,000 means running the rules and the
request path as compiled code. Cython and mypyc need Python's headers, which the build does without.

## Real processes

The roofline counts messages in place of system calls, as that repeats. `python -m benchmarks.system_calls` counts the real ones. In one run at 500
launches a second on a busy machine, a launch with its nine status reads and its page took 28 reads and writes at the leader, and 94 in all. The floor
makes 1.6 and 30 when it is saturated, where more of them are shared.
