/* The boot mark of src/skerry/store/files.py, for one replica whose disk is swapped at will.
 *
 * Checked: a disk that the mark vouches for holds every write that the replica has acted on since
 * it last recovered. recovery.pml takes that for granted when a process restarts.
 *
 * Sizes: WRITES (at most 8) and STARTS. Each WITHOUT_* takes one rule away, and must lead to a violation.
 */

typedef Image {
    byte epoch;     /* 0 during a recovery */
    byte count;
    byte writes     /* the set of writes that it holds, one bit each */
}

Image disk, backup[2];
byte mark_epoch, mark_count;
byte mark_begun;    /* the count of the write that may be under way */
byte epoch, count;  /* in the process's memory */
byte promised;      /* the writes that others rely on */
byte writes_made, epochs_made, starts;

#define COPY(to, from) to.epoch = from.epoch; to.count = from.count; to.writes = from.writes

inline set_mark() { mark_epoch = epoch; mark_count = count; mark_begun = count + 1 }

active proctype process() {
stopped:
    do
    :: d_step { COPY(disk, backup[0]) }
    :: d_step { COPY(disk, backup[1]) }
    :: d_step { mark_epoch = 0; mark_count = 0; mark_begun = 0 }        /* reboot */
    :: starts < STARTS -> starts++; break
    od;
    skip;
    d_step {                                                            /* load */
        count = disk.count;
#ifdef WITHOUT_THE_EPOCH
        epoch = (mark_epoch && disk.count >= mark_count -> disk.epoch : 0);
#elif defined(WITHOUT_THE_COUNT)
        epoch = (disk.epoch == mark_epoch -> disk.epoch : 0);
#else
        epoch = (disk.epoch == mark_epoch && disk.count >= mark_count -> disk.epoch : 0);
#endif
#ifndef WITHOUT_FRESH_COUNTS
        count = (mark_begun > count -> mark_begun : count);
#endif
        mark_begun = count + 1;
        assert(!epoch || (promised & ~disk.writes) == 0)
    }
end:
    do
    :: writes_made < WRITES ->
        if
        :: !epoch -> d_step { epochs_made++; epoch = epochs_made; promised = 0 }    /* seal */
        :: skip
        fi;
        count++;
        d_step {                                                        /* the write is synced */
            disk.epoch = epoch; disk.count = count; disk.writes = disk.writes | 1 << writes_made;
            writes_made++
        }
        if :: d_step { COPY(backup[0], disk) } :: d_step { COPY(backup[1], disk) } :: skip fi;
#ifdef WITHOUT_MARKING_BEFORE_SENDING
        promised = (epoch -> disk.writes : promised);
#endif
        if :: goto stopped :: skip fi;
        d_step { set_mark() }
        promised = (epoch -> disk.writes : promised)
    :: goto stopped
    od
}
