/* One hash slot leaves its home, and two other regions want it (src/skerry/directory/moves/).

   A home numbers what it gives out. A right counts once two of its three trustees have stored it,
   and a name once two of those sites or one other region have. No number may count twice.

   Either heir may ask the old home for the slot, or take it while that home still runs. Any step may
   be the last, an order may be given again, and the old home or an heir may be restored.

   With REBOOT, two sites may lose their power and keep their disks. Their copies then prove nothing,
   so an heir hears every site, and salvages the fullest. */

#define HEIRS 2
#define SITES 3
#define SITES_ASKED(h) ((asked[h] & 1) + (asked[h] >> 1 & 1) + (asked[h] >> 2 & 1))
#define HELD_BY_TWO(copy, n) ((copy[0] >= n) + (copy[1] >= n) + (copy[2] >= n) >= 2)
#define MAX(a, b) (a > b -> a : b)

mtype = { idle, asking, taking, ready, logged, serving };

/* The old home: what it has given, and the heir (from 1) for which it has closed the slot. */
byte rights, names, closed_for, deposited_closure;
/* Its sites. */
byte site_rights[SITES], site_names[SITES];
bool site_fence[SITES], have_rebooted;
/* The other regions. */
mtype stage[HEIRS] = idle;
byte heir_rights[HEIRS], heir_names[HEIRS], asked[HEIRS];
bool fence[HEIRS], has_fenced_other[HEIRS], knows_of_other[HEIRS];

byte counted_rights, counted_names, orders, restores;
/* How far the old home's numbers have come to count. */
byte old_rights, old_names;

inline count(number, counted) {
    assert(!(counted >> number & 1));
    counted = counted | 1 << number
}

inline site_steps(s) {
    if
    :: !site_fence[s] && site_rights[s] < rights -> site_rights[s] = rights
    :: !site_fence[s] && site_names[s] < names -> site_names[s] = names
    fi
}

inline drop_order(h) {
    stage[h] = idle;
    asked[h] = 0;
    has_fenced_other[h] = false;
    heir_rights[h] = 0
}

inline ask_site(h, s) {
    stage[h] == taking && !(asked[h] >> s & 1);
    asked[h] = asked[h] | 1 << s;
#ifndef WITHOUT_FENCING_SITES
    site_fence[s] = true;
#endif
    heir_rights[h] = MAX(heir_rights[h], site_rights[s]);
    heir_names[h] = MAX(heir_names[h], site_names[s])
}

active [HEIRS] proctype heir() {
#define H _pid
#define OTHER (1 - _pid)
    do
    :: atomic {
        stage[H] == idle && orders < ORDERS -> orders++;
        if
        :: !fence[H] -> stage[H] = asking
        :: stage[H] = taking; fence[H] = true
        fi
    }
    :: atomic {
#ifdef WITHOUT_ONE_HEIR_AT_A_TIME
        stage[H] == asking -> closed_for = H + 1
#else
        stage[H] == asking && closed_for == 0 -> closed_for = H + 1
#endif
    }
    :: atomic {
#ifdef WITHOUT_DEPOSITING_THE_CLOSURE
        stage[H] == asking && closed_for == H + 1;
#else
        stage[H] == asking && closed_for == H + 1 && deposited_closure == closed_for;
#endif
        heir_rights[H] = rights;
        heir_names[H] = names;
        stage[H] = ready
    }
    :: atomic { ask_site(H, 0) }
    :: atomic { ask_site(H, 1) }
    :: atomic { ask_site(H, 2) }
    :: atomic {
        stage[H] == taking && !has_fenced_other[H] -> has_fenced_other[H] = true;
#ifndef WITHOUT_FENCING_REGIONS
        fence[OTHER] = true;
#endif
        heir_names[H] = MAX(heir_names[H], heir_names[OTHER]);
        if
        :: stage[OTHER] == logged || stage[OTHER] == serving -> knows_of_other[H] = true
#ifdef WITHOUT_ENDING_RIVAL_MOVES
        :: else
#else
        :: else -> drop_order(OTHER)
#endif
        fi
    }
#ifdef WITHOUT_A_QUORUM
    :: atomic { stage[H] == taking && has_fenced_other[H] && SITES_ASKED(H) >= 1 -> stage[H] = ready }
#else
    :: atomic { stage[H] == taking && has_fenced_other[H] && SITES_ASKED(H) >= 2 + have_rebooted ->
#ifdef WITHOUT_SALVAGE
        heir_rights[H] = (have_rebooted -> 0 : heir_rights[H]);
#endif
        stage[H] = ready
    }
#endif
    :: atomic { stage[H] == ready && !knows_of_other[H] -> stage[H] = logged }
    /* Its Handover is confirmed once another region holds it. */
    :: atomic { stage[H] == logged || stage[H] == serving -> knows_of_other[OTHER] = true }
#ifdef WITHOUT_CONFIRMING_THE_HANDOVER
    :: atomic { stage[H] == logged -> stage[H] = serving }
#else
    :: atomic { stage[H] == logged && knows_of_other[OTHER] -> stage[H] = serving }
#endif
    :: atomic {
        stage[H] == serving && heir_rights[H] <= GIFTS -> heir_rights[H]++;
        count(heir_rights[H], counted_rights)
    }
    :: atomic {
        stage[H] == serving && heir_names[H] <= GIFTS -> heir_names[H]++;
        count(heir_names[H], counted_names)
    }
    /* A restore finds a confirmed Handover and what was given since: verification/recovery. */
    :: atomic {
        restores < RESTORES && stage[H] != idle && !knows_of_other[OTHER] -> restores++;
        drop_order(H)
    }
    od
}

active proctype old_home() {
#ifdef WITHOUT_CLOSING
#define IS_OPEN true
#else
#define IS_OPEN (closed_for == 0)
#endif
#define COPIES(h) (!fence[h] && stage[h] != logged && stage[h] != serving)
    do
    :: atomic { IS_OPEN && rights < GIFTS -> rights++ }
    :: atomic { IS_OPEN && names < GIFTS -> names++ }
#ifdef REBOOT
    :: have_rebooted = true
#endif
    :: atomic { site_steps(0) }
    :: atomic { site_steps(1) }
    :: atomic { site_steps(2) }
    :: atomic { site_fence[0] + site_fence[1] + site_fence[2] < 2 -> deposited_closure = closed_for }
    :: atomic {
        rights > old_rights && HELD_BY_TWO(site_rights, old_rights + 1) -> old_rights++;
        count(old_rights, counted_rights)
    }
    :: atomic {
        names > old_names && HELD_BY_TWO(site_names, old_names + 1) -> old_names++;
        count(old_names, counted_names)
    }
    :: atomic {
        names > old_names && COPIES(0) -> heir_names[0] = MAX(heir_names[0], names); old_names++;
        count(old_names, counted_names)
    }
    :: atomic {
        names > old_names && COPIES(1) -> heir_names[1] = MAX(heir_names[1], names); old_names++;
        count(old_names, counted_names)
    }
    :: atomic {
        restores < RESTORES -> restores++;
        closed_for = deposited_closure
    }
    od
}
