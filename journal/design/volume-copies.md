# A volume's front is a quorum, and any fault ends its session

**Decision.** Each copy is served by a `qemu-storage-daemon` that syncs every write, and the front runs one more with a quorum over them. Nothing is changed in a running daemon: a fault, a new turn or the end of a rebuild starts new ones, with new keys.
[The internal page](../../docs/internals/volumes.md#on-a-real-host) has the rules.

**Result.** A real guest that boots from a volume lost no synced write and saw no error, with each daemon killed or frozen, both agents killed, its host killed, and its front killed at four stages of a live migration (`tests/lab/test_real_volumes.py`).
In six runs of four minutes, 319 random kills, freezes, moves and extensions lost none either.

| Measure | Measured | Limit |
|---|---|---|
| A synced write of 4 KB, the mean of 500 | 1.66; 1.38; 1.46; 1.31 ms | 0.55; 0.41; 0.36; 0.36 ms, for one bare file on the same disk |
| Writes of 1 MB, eight at once | 214; 231; 235; 232 MB/s | About 600 MB/s, which is half of the bare file's 1,031 to 1,330, as both copies shared the disk |
| A live migration's pause, with the guest writing to its volume, in 24 moves | 522 to 727 ms, with a median of 585 | About 130 ms, for 128 MB at 1 GB/s |
| The same with no volume, in 80 moves, while another guest moved during the first 25 | 525 to 963 ms, with a median of 662 | The same |

The first two are from `benchmarks/volume_writes.py`, which writes at the guest's socket, and the others from `benchmarks/live_migration.py`. Both hosts shared three cores of a busy machine, with no network between them.
The guests were emulated, so [they were stopped while their memory crossed](../bugs/emulated-guest-lost-memory.md). Before that rule, the pause with a volume was 149 to 195 ms in 8 moves of 12, against about 160 with none.
The front's handover takes about 100 ms, and begins with the guest's own.

Those figures are from before the stamps. A later run had them, while a whole CI run shared the cores and the disk. A synced write took 6.50, 5.06, 3.81 and 4.75 ms, beside a bare file's 3.22, 3.24, 2.79 and 2.39.
Large writes went at 108 to 127 MB/s, beside 267 to 310. Ten pauses of 12 took 848 to 1,065 ms, and two about 1,550, which was not traced.

## Choices

| Question | Taken | Not taken, and why |
|---|---|---|
| When a write is synced | Before each answer, at each copy | At the guest's flush. A copy's host could lose acknowledged writes in a power cut, and then answer the flush. A quorum also flushes its copies one after the other. |
| Who may reach a copy | Whoever has the session's key, which its agent gives to the turn's front | A key in the site's store, which backups would hold, or the agents' certificates, which admit every host. |
| The front's own copy | Behind a daemon and TLS, like any other | Its file, opened by the front. That saves a hop, but needs a second way to fence, and its sync would follow the other's. |
| Whether copies may differ | Each is marked until a front has closed cleanly | The old front's word, which the site would have to await inside a live migration's pause. |
| A guest's request during a fault | It fails, QEMU pauses the guest, and the agent resumes it | QEMU's own waiting, which libvirt offers only from 9.2. |
| A live migration's target | A daemon with no data, which ends before the guest may run | A second front, which would be a second writer. |
| A guest with no image | A root file that it never sees, on an empty image | No file. Every step that copies, measures or checks a disk would need a second case. |
| A daemon's events | Written to a file | A socket. An agent that had restarted could not know whether a write had failed, so each upgrade would rebuild every volume. |

The alternatives were reasoned about, and not built.

## What each change gained

| Change | Before | After |
|---|---|---|
| `TCP_NODELAY` on a copy's socket, which QEMU 7.2's server does not set | 29 and 61 MB/s, and about a minute to boot | 113 and 118 MB/s, and about 6 s |
| AES-128-GCM. GnuTLS chose a cipher that took 74% of the front's time. | 113 and 118 MB/s | 214 to 235 MB/s |
| The agent looks three times whether a new session has left the guest paused | 6 pauses of 32 were a second longer | None of 24 |

## What went wrong

A tester put a host's old data directory back. Both copies were marked, the site kept the first, and the rebuild overwrote the good one. Turns and marks say who may write, and not how far a copy has come.
So the front's probe became a write of a stamp, inside the copy's own file. A number for each session would not have done, as a session lasts for months. The same header has the size, since a file that had been cut short was filled up with zeros.

An extension during a live migration killed the guest, as QEMU aborts if a disk that it has given up is resized. No disk is now changed while a guest has left or has yet to run.

## What is left

- A rebuild copies all of a volume's data, also after an unclean end that left only a few writes in doubt. The volume has one current copy meanwhile.
- One thread of the front encrypts each write once for each copy, which bounds a volume's rate.
- An old disk [goes unseen](../bugs/old-copy-of-a-volume.md) if it has the only current copy, or is from after the last stamp and both hosts have restarted.
- A copy that an accepted old disk brings back, and that the site no longer knows, is given to no guest. It keeps its room, and no command names it.
- Stamps have connections of their own. If only the data's connection hangs, writes wait until TCP gives it up.
- An idle volume that is attached costs each copy one synced write a second.
- A kill leaves the page cache, so no test cuts a disk's power. A trace of a copy's daemon showed `fdatasync` between a write and its answer.
