/* A hub of one and its keeper at the parent (src/skerry/store/lone.py, and `hubs`).
 *
 * Checked, for a hub whose disk may go back or be lost, and whose link may be cut:
 *   - A write that was acknowledged while the keeper was awaited is never lost unnoticed. It is in
 *     the hub's log whenever the hub serves after hearing its parent, or after a restore from it.
 *     If the hub resumed in a cut, the write is in its log or set aside once the two have compared.
 *   - Nothing is set aside unless the disk really went back.
 * The parent's disk is sound. A history is the set of its entries, numbered as they are made, so
 * one that is made after a leap outranks all earlier ones.
 *
 * Sizes: ENTRIES (at most 7) and REBOOTS. Each WITHOUT_* takes one rule away, and must break.
 */

#define BIT(n)      (1 << (n))
#define HAS(a, b)   (((a) & (b)) == (b))

typedef Disk {
    byte log;
    bool awaits;    /* the log's latest members name a keeper */
    byte unchecked  /* where it resumed alone, plus 1 */
}
#define COPY(to, from) to.log = from.log; to.awaits = from.awaits; to.unchecked = from.unchecked

Disk disk, image;
byte unsynced;      /* the log in memory */
byte kept, set_aside, in_flight, confirmed;
byte owed, made, reboots;
bool is_up = true, is_cut, is_empty, went_back;

inline resume() {
    unsynced = disk.log; confirmed = 0; is_up = true;
    assert(disk.unchecked || HAS(disk.log | set_aside, owed))
}

active proctype hub() {
    disk.awaits = true; image.awaits = true;
end:
    do
    :: d_step { is_up && made < ENTRIES -> unsynced = unsynced | BIT(made); made++ }
    :: d_step { is_up && disk.log != unsynced -> disk.log = unsynced }
    :: d_step { !is_empty -> COPY(image, disk) }
    :: d_step { is_cut = !is_cut; in_flight = 0 }

    /* Replication. A message may outlive its sender's power, but not a later exchange. */
#ifdef WITHOUT_COMPARING_FIRST
    :: d_step { is_up && !is_cut ->
#else
    :: d_step { is_up && !is_cut && !disk.unchecked ->
#endif
#ifdef WITHOUT_SYNCING_FIRST
        in_flight = unsynced
#else
        in_flight = disk.log
#endif
    }
    :: d_step { in_flight -> kept = in_flight; confirmed = (is_up -> kept : 0); in_flight = 0 }

    /* Acknowledging, leaving the keeper out, and awaiting it again. */
#ifdef WITHOUT_AWAITING_THE_KEEPER
    :: d_step { is_up && disk.awaits -> owed = owed | disk.log }
#else
    :: d_step { is_up && disk.awaits -> owed = owed | disk.log & confirmed }
#endif
    :: d_step { is_up && disk.awaits -> disk.awaits = false }
    :: d_step { is_up && !disk.awaits && !disk.unchecked -> disk.awaits = true }

    :: d_step { is_up && reboots < REBOOTS -> is_up = false; reboots++ }
    :: d_step { !is_up && !is_empty -> went_back = true; COPY(disk, image) }
    :: d_step { !is_up -> is_empty = true; went_back = true; disk.log = 0; disk.unchecked = 0 }

    /* Recovery. The later log is the greater, as entries are numbered in order. */
    :: d_step { !is_up && !is_empty && !is_cut && !in_flight ->
#ifndef WITHOUT_HEARING_THE_PARENT
        if :: kept > disk.log -> disk.log = kept; disk.unchecked = 0 :: else fi;
#endif
        resume()
    }
#ifdef WITHOUT_REFUSING_AN_EMPTY_DISK
    :: d_step { !is_up && is_empty -> is_empty = false; resume() }
#endif
    :: d_step { !is_up && !is_empty && is_cut ->
#ifdef WITHOUT_KEEPING_THE_FIRST_DOUBT
        disk.unchecked = disk.log + 1;
#else
        disk.unchecked = (disk.unchecked -> disk.unchecked : disk.log + 1);
#endif
        disk.awaits = false;
        resume()
    }
    :: d_step { is_up && disk.unchecked && !is_cut && !in_flight ->
        if
        :: kept > disk.unchecked - 1 -> assert(went_back); set_aside = set_aside | kept; kept = 0
        :: else
        fi;
        disk.unchecked = 0;
        assert(HAS(disk.log | set_aside, owed))
    }
    /* `skerry group restore --from-parent`. No image from before it is kept. */
    :: d_step { !is_up && is_empty && !is_cut && !in_flight ->
        is_empty = false; disk.log = kept; disk.awaits = false; COPY(image, disk);
        resume()
    }
    od
}
