# A failed sync, and the process that comes after it

**Decision.** A starting replica writes its last loaded frame again, since that one alone can be in the page cache and
not on the disk.

**Result.** It costs one synced write at each start. The simulator now catches the old behaviour; the fix was not run
against a real bad block.

## The problem

An outside check put one bad block under a replica's log on ext4. The write failed, the node was restarted, and it then helped to
acknowledge three launches that were 404 after a reboot.

When write-back fails, Linux reports the error once and marks the pages clean. They stay readable. The running process knew this, and
wrote the same bytes again. A new process did not: it read the frame from the cache, called `fdatasync`, which had nothing to write, and
appended after it. On the medium the log had a hole, with good frames behind it.

## Why our checks missed it

The simulated disk had one way to fail, a full disk, and it left the failed bytes dirty. It also flushed a file's dirty bytes when a new
process first wrote to it, with a comment that the real disk did the same. The simulator was written from the same wrong belief as the
product, so no seed could tell them apart.

## Options

| option | verdict |
|---|---|
| Exit on a failed sync, as PostgreSQL does | It is the restart that does the harm here, so this makes it likelier. |
| Read the log with `O_DIRECT`, or drop the cache first | It depends on the file system, and `POSIX_FADV_DONTNEED` is only advice. |
| Write the whole log again at each start | Right, but a start would cost a write of the log's size, over data that is known to be good. |
| Record the failure in the boot mark | A process can die between the failure and the record. |
| **Write the last loaded frame again** | Chosen. A write begins only when the one before it is synced, so only the last frame can be in the cache alone. |

It costs one synced write at each start, and it replaced the `fdatasync` on opening a file. The same rewrite precedes the removal of an
older generation, since that frame may be the one that makes the newer generation count.

## What now checks it

The simulated disk syncs only the bytes of the write itself, as `O_DSYNC` does, and a failed sync leaves bytes that nothing but another
write saves. `fail_syncs` is one of the storm's faults, and half the time the disk mends under a new process. The planted bug
`trust_the_page_cache_after_a_failed_sync` was caught at seed 9. `tests/store/test_failed_syncs.py` failed before the fix. The fix was not
run against a real bad block.
