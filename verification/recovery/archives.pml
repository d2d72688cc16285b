/* A site's archives and their gate (src/skerry/archive), with its replicas taken as one sound log.
 *
 * Checked: a restored site has every entry whose order has reached a host, and a whole archive
 * always holds a state that the site really had. One host may lose its disk or be given up.
 * An order that passed on one archive, as no other was in reach, is owed only while that one is heard.
 *
 * Sizes: HOSTS, ENTRIES (at most 7), ELECTIONS, RESTORES, and ROLLBACKS of all the nodes' disks.
 * CUTS puts hosts out of reach. Each WITHOUT_* takes one rule away, and must lead to a violation.
 */

#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#define NOBODY HOSTS
#define BIT(n) (1 << (n))

/* A history is the set of its entries, which are numbered as they are made. */
typedef Archive {
    byte entries;
    byte length;
    byte epoch;
    byte sealer;    /* its last run, or 0 if there is none */
    byte truth      /* what the leader had as it cut the last piece */
}

Archive synced[HOSTS];  /* the whole archive on each disk */
Archive piece[HOSTS];   /* on its way, or written and not yet synced */
bool is_drafting[HOSTS];
byte known[HOSTS];      /* the length that the leader knows each to have, plus 1; 0 if not whole */
byte reach = BIT(HOSTS) - 1;

byte entries, length, epoch;
byte sealer = 1, runs = BIT(1);
byte old_entries, old_length, old_runs = BIT(1);    /* what the nodes' disks can go back to */
byte unheard;           /* after a rollback, the hosts that have not been compared with the log */

byte owed;              /* entries that a restore must bring back */
byte owed_by[HOSTS];    /* and those that it must if it hears that host */
byte lost = NOBODY;
byte made, runs_made = 1, epochs_made, elections, restores, rollbacks;
hidden byte i, n, best, count, prefix;

#define COPY(to, from) to.entries = from.entries; to.length = from.length; to.epoch = from.epoch; \
    to.sealer = from.sealer; to.truth = from.truth
#define CLEAR(a) a.entries = 0; a.length = 0; a.epoch = 0; a.sealer = 0; a.truth = 0

inline first(so_many) {
    prefix = 0; count = 0;
    for (n : 0 .. ENTRIES - 1) {
        if
        :: entries & BIT(n) && count < so_many -> prefix = prefix | BIT(n); count++
        :: else
        fi
    }
}

/* Source.passes_through. The run's record and the entry's term together decide this. */
#ifdef WITHOUT_RUNS
#define FOLLOWS(a) (a.sealer && a.epoch == epoch && a.length <= length)
#else
#define FOLLOWS(a) (runs & BIT(a.sealer) && a.epoch == epoch && (a.truth & ~entries) == 0)
#endif

inline new_leader() {
    for (i : 0 .. HOSTS - 1) { known[i] = 0; CLEAR(piece[i]); is_drafting[i] = false }
    runs_made++; sealer = runs_made; runs = runs | BIT(sealer)
}

inline restore() {
    best = NOBODY; prefix = owed;
    for (i : 0 .. HOSTS - 1) {
        if
#ifdef WITHOUT_HEARING_EVERY_HOST
        :: !(reach & BIT(i))
#endif
        :: i == lost || !synced[i].sealer
        :: else ->
            prefix = prefix | owed_by[i];
            if
            :: best == NOBODY -> best = i
#ifdef WITHOUT_EPOCHS
            :: best != NOBODY && synced[i].length > synced[best].length -> best = i
#else
            :: best != NOBODY && (synced[i].epoch > synced[best].epoch ||
                    (synced[i].epoch == synced[best].epoch && synced[i].length > synced[best].length)) ->
                best = i
#endif
            :: else
            fi
        fi;
        owed_by[i] = 0
    }
    if
    :: best == NOBODY -> entries = 0; length = 0
    :: else -> entries = synced[best].entries; length = synced[best].length
    fi;
    assert((prefix & ~entries) == 0);
    epochs_made++; epoch = epochs_made; runs = 0; unheard = 0;
    new_leader();
    old_entries = entries; old_length = length; old_runs = runs
}

#define IN_REACH(h) ((reach >> (h)) & 1)
#ifdef WITHOUT_COMPARING_EVERY_HOST_FIRST
#define IS_SERVED(h) (IN_REACH(h) && !(unheard & BIT(h)))
#else
#define IS_SERVED(h) (IN_REACH(h) && !unheard)
#endif

inline store(h) {
    COPY(synced[h], piece[h]); CLEAR(piece[h]); is_drafting[h] = false;
    assert(synced[h].entries == synced[h].truth)
}

inline cut(h) {
    piece[h].entries = entries;
    if
    :: FOLLOWS(synced[h]) -> first(synced[h].length); piece[h].entries = synced[h].entries | (entries & ~prefix)
    :: else
    fi;
    piece[h].length = length; piece[h].epoch = epoch; piece[h].sealer = sealer; piece[h].truth = entries
}

active [HOSTS] proctype host() {
end:
    do
    :: d_step {                                 /* a sweep begins afresh */
        IS_SERVED(_pid) && !FOLLOWS(synced[_pid]) && !is_drafting[_pid] ->
        is_drafting[_pid] = true;
#ifdef WITHOUT_KEEPING_THE_WHOLE_ARCHIVE
        CLEAR(synced[_pid])
#endif
    }
    :: d_step { IS_SERVED(_pid) && (FOLLOWS(synced[_pid]) || is_drafting[_pid]) -> cut(_pid) }
    :: d_step { piece[_pid].sealer -> store(_pid) }
    :: d_step { piece[_pid].sealer -> CLEAR(piece[_pid]) }     /* lost, or the power fails */
    :: d_step { IS_SERVED(_pid) && FOLLOWS(synced[_pid]) -> known[_pid] = synced[_pid].length + 1 }
#ifdef WITHOUT_SYNCING_FIRST
    :: d_step { piece[_pid].sealer -> known[_pid] = piece[_pid].length + 1 }
#endif
    :: d_step {                                 /* the sole holder: a piece brings its own orders */
        reach == BIT(_pid) && !unheard && piece[_pid].sealer ->
        owed_by[_pid] = owed_by[_pid] | piece[_pid].truth;
#ifdef WITHOUT_STORING_BEFORE_ACTING
        skip
#else
        store(_pid)
#endif
    }
#ifdef CUTS
    :: d_step { reach = reach ^ BIT(_pid); known[_pid] = 0 }
#endif
    :: d_step { lost == NOBODY -> lost = _pid }             /* no later restore hears it, or */
#if RESTORES > 1
    :: d_step { lost == _pid && restores == 1 -> lost = NOBODY + 1 }    /* it returns after one */
#endif
    :: d_step {                                 /* after a rollback, it shows what it has */
        unheard & BIT(_pid) && IN_REACH(_pid) ->
        if
        :: synced[_pid].sealer && synced[_pid].epoch == epoch && !FOLLOWS(synced[_pid]) -> restore()
        :: else -> unheard = unheard & ~BIT(_pid)
        fi
    }
    :: d_step {                                 /* or the site goes on without it */
        unheard == BIT(_pid) && lost == NOBODY ->
        unheard = 0; lost = NOBODY + 1; owed_by[_pid] = 0;
#ifndef WITHOUT_OUTRANKING_THE_UNHEARD
        epochs_made++; epoch = epochs_made; new_leader()
#endif
    }
    od
}

active proctype site() {
end:
    do
    :: d_step { made < ENTRIES -> entries = entries | BIT(made); made++; length++ }
    :: d_step {                                 /* orders pass the gate */
        !unheard ->
        best = 0; n = 0; count = 0;             /* the two highest, and how many are in reach */
        for (i : 0 .. HOSTS - 1) {
            count = count + IN_REACH(i);
            if
            :: known[i] > best -> n = best; best = known[i]
            :: known[i] <= best && known[i] > n -> n = known[i]
            :: else
            fi
        }
#ifdef WITHOUT_A_SECOND_ARCHIVE
        n = best;
#endif
        if
        :: n -> best = n - 1; first(best); owed = owed | prefix
        :: !n && best && count == 1 ->
            best--; first(best);
            for (i : 0 .. HOSTS - 1) { owed_by[i] = owed_by[i] | (known[i] -> prefix : 0) }
#ifdef OWING_WHAT_PASSED_ON_ONE
            owed = owed | prefix
#endif
        :: else
        fi
    }
    :: d_step { elections < ELECTIONS -> elections++; new_leader() }
    :: d_step { restores < RESTORES -> restores++; restore() }
    :: d_step { rollbacks < ROLLBACKS -> old_entries = entries; old_length = length; old_runs = runs }
    :: d_step {
        rollbacks < ROLLBACKS ->
        rollbacks++; entries = old_entries; length = old_length; runs = old_runs;
        unheard = BIT(HOSTS) - 1; new_leader()
    }
    od
}
