# The store's own files, against SQLite and LMDB

**Decision.** The store has its own log and snapshots, with keys in memory, 128 kB of zeros written ahead, and a thread
for the sync.

**Result.** A commit takes 176 to 188 µs of CPU, against 246 to 271 with SQLite as the log. Checksums and running in the
simulator decided it, more than speed.

## The problem

A site commits about 27 small transactions a second, and each is synced by two replicas. A hand-written format has to
be justified against a library that has been tested for decades. The log was written first, because everything else
waited for it, and measured afterwards; it sits behind one class, `ReplicaFiles`.

## Options

`experiments/storage/compare.py`: 60,000 keys, 3,000 commits of four keys, one sync each. The engines take turns, so
all meet the same disk. SQLite 3.40 runs with WAL, `synchronous=FULL` and an exclusive lock. Ranges are over three runs
on a busy 32-core AMD EPYC virtual machine with ext4.

| engine | commit p50, ms | p99, ms | CPU, µs | dirtied, kB | get, µs | 100 rows, µs |
|---|---|---|---|---|---|---|
| own log, keys in memory | 0.37-0.41 | 0.9-2.7 | 176-188 | 44 | 0.9-1.0 | 102-125 |
| the same, with no zeros ahead | 0.42-0.47 | 1.1-3.0 | 214-222 | 5 | 0.7-0.9 | 78-125 |
| SQLite as the log | 0.45-0.54 | 1.1-3.2 | 246-271 | 11 | 0.6-1.0 | 80-122 |
| SQLite with the keys too | 0.53-0.60 | 1.1-4.2 | 352-392 | 47 | 5.1-8.4 | 62-96 |
| LMDB as the log | 0.68-0.77 | 1.5-4.0 | 290-316 | 32 | 0.6-1.0 | 80-128 |
| LMDB with the keys too | 0.97-1.08 | 1.7-5.5 | 447-494 | 931-970 | 1.5-2.3 | 35-54 |

SQLite as a log is closer than expected: 40% more CPU for each commit, and about 0.1 ms. On speed alone that would be a
thin case. Both libraries also scan faster than our sorted index, which looks each key up in a hash table.

What decided it:

- **Damage.** Neither library checksums the pages of its main file, so we would add checksums anyway. We also need to
  tell a torn last write from damage in the middle, because only the second means that a promise was forgotten.
- **The simulator.** Our files go through five `Disk` calls, so the production parser runs on disks that tear, rot and
  fill under a seed. A library's I/O would be outside the simulation, and recovery is the part that most needs it.
- **The event loop.** Transactions read keys synchronously. With keys in a library, a page that is not cached blocks
  the loop on the disk.

The cost is memory: 34-37 MB for 60,000 keys of 190 bytes, and about 280 MB for ten times that.

## Zeros ahead

A sync that only overwrites needs no journal commit, so each write that passes the end of the file also writes zeros
beyond it. That needs no separate preallocation step. The first choice was 512 kB, and the kernel then reported 150 kB
dirtied for each 1 kB commit. The figure follows the size of the zeros, probably because the page cache makes one large
folio of them and accounts for all of it; we did not measure what reaches the device. One run:

| zeros ahead, kB | 0 | 16 | 32 | 64 | 128 | 512 |
|---|---|---|---|---|---|---|
| CPU, µs | 194 | 146 | 140 | 140 | 138 | 146 |
| p99, ms | 0.92 | 0.87 | 0.91 | 0.86 | 0.58 | 0.50 |
| dirtied, kB | 5 | 8 | 13 | 24 | 45 | 157 |

128 kB is the smallest size at which fewer than 1% of commits extend the file, which is what moves the p99.

## Getting the sync off the event loop

The guess was that the hop to a Python thread and back was a large, avoidable cost. `sync_paths.py`, three runs, with
20 ms between writes:

| route | CPU, µs | sleeps |
|---|---|---|
| no write, only the timer | 177-201 | 1.0 |
| blocking the loop | 479-578 | 4.0 |
| a thread (shipped) | 628-741 | 5.8 |
| io_uring | 630-749 | 5.8 |
| io_uring with `O_DIRECT` | 446-493 | 2.0 |

io_uring hands a buffered, synced write to a kernel thread, so it wakes just as often and saves nothing. The direct
route looks 200 µs cheaper, but the flush moves to a kernel worker whose time is not charged to the process. It would
also need `ctypes`, aligned buffers, and a fallback wherever io_uring is forbidden. The thread stays. It opens the log
with `O_DSYNC`, so a commit is one system call.

## One log file, not a chain of segments

A compaction writes its snapshot first. The next ordinary write then starts a new log with whatever came after the
snapshot, and that write is what makes the snapshot take effect. Installing a snapshot from another replica takes the
same path, so a conflicting tail cannot survive an install. The entries that arrived meanwhile are written twice, which
is a handful at a usual site. `sizes.py` saw writes wait at most 7 ms during a compaction of 60,000 keys, and 15-83 ms
at 600,000. The state is frozen by copying one dictionary on the event loop.
