/* A hub of one and its keeper, which moves between two nodes (src/skerry/store/lone.py, and `hubs`).
 *
 * Checked, for a hub whose disk may go back or be lost, and which may reach either node or none:
 *   - A write that was acknowledged while a keeper was awaited is never lost unnoticed. It is in
 *     the hub's log whenever the hub resumes after hearing both nodes, or is restored from them.
 *     Otherwise it is in that log or set aside, once both nodes have compared their copies.
 *   - Nothing is set aside unless the disk really went back.
 * The nodes' disks are sound. A history is the set of its entries, numbered as they are made, so
 * one that is made after a leap outranks all earlier ones.
 *
 * Sizes: ENTRIES (at most 4) and REBOOTS. Each WITHOUT_* takes one rule away, and must break.
 */

#define BIT(n)      (1 << (n))
#define HAS(a, b)   (((a) & (b)) == (b))
#define NOBODY      2
/* The entries that come after the whole of that log. */
#define AFTER(log)  ((log) >= 8 -> 240 : ((log) >= 4 -> 248 : ((log) >= 2 -> 252 : ((log) -> 254 : 255))))
#define ENDS_IN(log, entries) (~AFTER(log) & ~(~AFTER(log) >> 1 & 127) & (entries) & (log))

typedef Disk {
    byte log;
    byte keeper;
    bool awaits;
    byte gaps       /* the entries between where it resumed alone and the term that it leapt to */
}
#define COPY(to, from) to.log = from.log; to.keeper = from.keeper; to.awaits = from.awaits; \
    to.gaps = from.gaps

Disk disk, image, kept[2];
byte unsynced;      /* the log in memory */
byte reach = 3, compared, confirmed, set_aside;
byte owed, made, reboots;
bool is_up = true, is_empty, went_back;
hidden byte n;

inline resume() {
    unsynced = disk.log; confirmed = 0; compared = 0; is_up = true
}

inline take_later_copies(from) {
    for (n : 0 .. 1) {
        if :: from & BIT(n) && kept[n].log > disk.log -> COPY(disk, kept[n]) :: else fi
    }
}

inline compare(node) {
    if
#ifdef WITHOUT_THE_END_OF_A_GAP
    :: disk.gaps && kept[node].log >= (disk.gaps & -disk.gaps) ->
#else
    :: ENDS_IN(kept[node].log, disk.gaps) ->
#endif
        assert(went_back); set_aside = set_aside | kept[node].log; kept[node].log = 0
    :: else
    fi;
    compared = compared | BIT(node);
    assert(compared != 3 || HAS(disk.log | set_aside, owed))
}

inline move_to(node) {
    disk.keeper = node; disk.awaits = false; confirmed = 0
}

#ifdef WITHOUT_COMPARING_FIRST
#define MAY_TAKE(node) (reach & BIT(node))
#else
#define MAY_TAKE(node) (reach & BIT(node) && (!disk.gaps || compared & BIT(node)))
#endif

active proctype hub() {
    disk.awaits = true; image.awaits = true;
end:
    do
    :: d_step { is_up && made < ENTRIES -> unsynced = unsynced | BIT(made); made++ }
    :: d_step { is_up && disk.log != unsynced -> disk.log = unsynced }
    :: d_step { !is_empty -> COPY(image, disk) }
    :: reach = reach ^ 1
    :: reach = reach ^ 2

    :: d_step { is_up && disk.keeper != NOBODY && reach & BIT(disk.keeper) ->
        COPY(kept[disk.keeper], disk);
#ifdef WITHOUT_SYNCING_FIRST
        kept[disk.keeper].log = unsynced;
#endif
        confirmed = disk.log
    }

    /* Acknowledging, leaving the keeper out, awaiting it again, and taking another. */
#ifdef WITHOUT_AWAITING_THE_KEEPER
    :: d_step { is_up && disk.awaits -> owed = owed | disk.log }
#else
    :: d_step { is_up && disk.awaits -> owed = owed | disk.log & confirmed }
#endif
    :: d_step { is_up && disk.keeper != NOBODY -> disk.awaits = !disk.awaits }
    :: d_step { is_up && MAY_TAKE(0) -> move_to(0) }
    :: d_step { is_up && MAY_TAKE(1) -> move_to(1) }
    :: d_step { is_up && reach & 1 -> compare(0) }
    :: d_step { is_up && reach & 2 -> compare(1) }

    :: d_step { is_up && reboots < REBOOTS -> is_up = false; reboots++ }
    :: d_step { !is_up && !is_empty -> went_back = true; COPY(disk, image) }
    :: d_step { !is_up -> is_empty = true; went_back = true; disk.log = 0 }

    /* Recovery. One that does without a node writes an entry in its new term before it serves. */
#ifdef WITHOUT_REFUSING_AN_EMPTY_DISK
    :: d_step { !is_up && is_empty -> is_empty = false; resume(); assert(HAS(set_aside, owed)) }
#endif
    :: d_step { !is_up && !is_empty && reach == 3 ->
#ifndef WITHOUT_HEARING_THE_PARENT
        take_later_copies(3);
#endif
        resume();
        assert(disk.gaps || HAS(disk.log | set_aside, owed))
    }
    :: d_step { !is_up && !is_empty && reach != 3 && made < ENTRIES ->
        take_later_copies(reach);
#ifdef WITHOUT_KEEPING_EARLIER_GAPS
        disk.gaps = 0;
#endif
        disk.gaps = disk.gaps | AFTER(disk.log) & (BIT(made) - 1);
        disk.log = disk.log | BIT(made); made++;
        move_to(NOBODY);
        resume()
    }
    /* `skerry group restore --from-parent`. */
#ifdef WITHOUT_HEARING_EVERY_NODE
    :: d_step { !is_up && is_empty && reach ->
#else
    :: d_step { !is_up && is_empty && reach == 3 ->
#endif
        is_empty = false; disk.gaps = 0; take_later_copies(reach); move_to(NOBODY); COPY(image, disk);
        resume();
        assert(disk.gaps || HAS(disk.log | set_aside, owed))
    }
    od
}
