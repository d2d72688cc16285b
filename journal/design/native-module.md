# A native module for the store's inner loops

**Decision.** The store's tables, the packing of keys, the clock and the log's thread are in C, as `skerry.native`, with no
Python twin. The Python around each log entry works on runs of entries. Together with the two steps in Python, that took
about 280,000 instructions from the leader's cost of a life, and a sync no longer waits for the interpreter's lock.
The mapper's reads and writes of single records joined the module afterwards.

## The problem

A server's life cost the leader 15,900 bytecodes, where a site that does only what it must needs 1,000. A count by
function put 5,150 in `store/`, 730 in the sorted list under it, and 1,370 in packing 31 keys. Every follower and worker
repeats the store's part. None of it is logic that changes: it copies bytes between dictionaries and keeps them in order.

## What each step gains by itself

These are instructions for one life, native code included, from `python -m benchmarks.roofline --only life --instructions`.
Each row was measured against the commit just before it. Other work landed in between, so the columns do not chain.
The count includes the simulator's own event loop, and leaves out sockets, TLS and disks.

| Step | Load | Leader | Both followers | All workers |
|---|---|---|---|---|
| Tables, their index and the feeds' recording in C | `--plain` | 1,678,000 to 1,527,000 | 1,470,000 to 1,280,000 | |
| Keys packed in C | `--plain` | 1,527,000 to 1,477,000 | no change | |
| Appending, sending, lending and applying a run of entries at once | default | 1,992,000 to 1,947,000 | 929,000 to 877,000 | 1,269,000 to 1,223,000 |
| One loop for a commit's transactions, and a request as a struct | default | 1,947,000 to 1,910,000 | no change | no change |

The simulator has its own clock and disk, so the other two parts were timed alone: three runs of each, in turn, on a machine
that was short of CPU, with the file in memory.

| | Python | C |
|---|---|---|
| Reading the steady clock, ns | 448, 493, 709 | 150, 172, 172 |
| The process's CPU for a synced write, µs | 31, 33, 36 | 19, 24, 55 |
| Turns of 2 ms that a busy loop makes before it learns that a write has ended | 2.0 | 1.0 |

The last row is the reason for the thread. A Python thread needs the interpreter's lock before it can begin the write and again to
report it, and a busy loop gives that up only when it polls. The saving in CPU is within the noise of that machine.

## Options

| Option | Why not, or why |
|---|---|
| Stay in Python, and sort only the tables that are scanned | An earlier trial saved 2% of the instructions, and stalled a table's first scan. |
| mypyc on the hot modules | An earlier trial saved 12% on 15 modules. It changes how generators run, and keeps a Python form that could behave differently. |
| One log entry for a whole commit | It would save more of the work for each entry, but a replica of the last release could not read it, and each transaction would need a revision inside the entry. Not built. |
| Answering a forwarded write from the commit, with no future | Estimated at 1% of the leader. It would run the network's code inside the apply loop. Not built. |
| **C, for the loops alone** | Transactions, Raft and every rule stay in Python. |

The old index sorted new keys only when a scan needed them, as most are gone again before one does. In C a key is placed at
once, which removed that second set and its threshold.

## Building it anywhere

The two commands of the README must work with only Python and `make`.

- **No compiler.** `setup.py` tries the system's, and otherwise has pip fetch `ziglang` for the build alone. That is a 100 MB
  download and about half a minute, so it is not the default.
- **No headers.** Debian ships Python without `Python.h`. The module uses only the stable ABI, and declares the fifty or so
  functions that it calls in `abi.h`. A test has the compiler compare each declaration, constant and layout with the real
  headers. The price is a function call where a macro would do. The gain is one wheel for every Python from 3.11.

## Checks

The simulator, its planted bugs and the stored data of every release run on the module. `tests/native` compares the index with
a sorted list while it splits and joins leaves and changes under a scan, counts references, and gives each entry point wrong
arguments. Those tests ran once under valgrind, with no finding. A write that fails is tested on `/dev/full`.
