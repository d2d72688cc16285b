/* An index node that takes its notices for complete has every notice that a poll has used.
 *
 * Node 0 gives one notice, which stands for all, as they do not affect each other. Any message may
 * be lost or late, which covers every partition. Time is counted in ticks of the fleet's time, and
 * a round of calls ends within its tick. Other index nodes may ask for marks too.
 *
 * With IN_PART, node 1 may also recall only the notices given since some time at which it had all.
 */
#define SITES 3
#define NOTICE 1
#define HEARD 0
#define NEVER 0
#define MOST(set) (set == 3 || set >= 5)
#define MAX(a, b) (a > b -> a : b)
#define MIN(a, b) (a < b -> a : b)
#define EACH(n) for (n : 0 .. NODES - 1)

byte now = 1, faults, asks;
/* At each site, until when each node is marked as untold. */
byte marks[SITES * NODES];
bool abstains[SITES], was_just_restored;

/* At each node. It has the notice of every poll after `since`, and its own after `own_since`. */
bool has[NODES], is_young[NODES];
byte since[NODES], own_since[NODES], seen_mark[NODES], heard_at[NODES];

/* The author: the mark that it asks for, those that it may count on, and its round of notices. */
byte asked_of, asked_until, took, taken_at, excused[NODES];
byte noticed_until, covered[NODES], permitted_until, used_at;

/* When the notice was last given. At `base_at`, node 1 had those of all polls after `base_since`. */
byte given_at, base_at, base_since;

hidden byte i, j, best;

#ifdef WITHOUT_HEARING_MOST_SITES
#define IN_TOUCH(n) true
#else
#define IN_TOUCH(n) (heard_at[n] != NEVER && heard_at[n] + HEARD >= now)
#endif

inline end_round() {
    noticed_until = NEVER;
    EACH(i) { covered[i] = NEVER }
}

inline end_asking() {
    asked_of = 0; asked_until = NEVER; took = 0; taken_at = NEVER
}

inline stop_giving() {
    permitted_until = NEVER; end_asking(); end_round();
    EACH(i) { excused[i] = NEVER }
}

inline tick() {
    now++; was_just_restored = false;
    end_round();
    permitted_until = (permitted_until >= now -> permitted_until : NEVER);
    EACH(i) { excused[i] = (excused[i] >= now -> excused[i] : NEVER) }
    EACH(i) { is_young[i] = false; heard_at[i] = (heard_at[i] + HEARD >= now -> heard_at[i] : NEVER) }
    if :: taken_at == NEVER -> end_asking() :: else fi
}

inline hear_all_but(n, deaf_to) {
    heard_at[n] = now;
    for (i : 0 .. SITES - 1) {
        if
        :: i != deaf_to && marks[i * NODES + n] > seen_mark[n] ->
            seen_mark[n] = marks[i * NODES + n];
            since[n] = MAX(since[n], seen_mark[n])
        :: else
        fi
    }
}

inline mend(n, known_since) {
    since[n] = MIN(since[n], known_since);
    own_since[n] = MIN(own_since[n], since[n]);
#ifndef WITHOUT_OUTLASTING_THE_MARK
    since[n] = (seen_mark[n] >= now -> MAX(since[n], seen_mark[n]) : since[n])
#endif
}

inline restart(n) {
    faults++;
    has[n] = false; heard_at[n] = NEVER; seen_mark[n] = NEVER; own_since[n] = now;
#ifdef WITHOUT_DOUBT_AFTER_A_RESTART
    since[n] = now;
#else
    since[n] = now + NOTICE;
#endif
#ifndef WITHOUT_OUTLASTING_THE_ROUND
    is_young[n] = true;
#endif
    if
    :: n == 0 -> stop_giving()
    :: n == 1 -> base_at = NEVER; base_since = NEVER
    :: else
    fi
}

active [NODES] proctype node() {
    do
    :: d_step { !abstains[1] && !abstains[2] -> hear_all_but(_pid, 0); skip }
    :: d_step { !abstains[0] && !abstains[2] -> hear_all_but(_pid, 1); skip }
    :: d_step { !abstains[0] && !abstains[1] -> hear_all_but(_pid, 2); skip }
    :: d_step { noticed_until != NEVER -> has[_pid] = true; covered[_pid] = noticed_until }
    :: d_step { faults < FAULTS -> restart(_pid) }
#define RECALL(step) d_step { !is_young[_pid] && IN_TOUCH((_pid + step) % NODES) -> \
        j = (_pid + step) % NODES; has[_pid] = has[_pid] || has[j]; mend(_pid, since[j]) }
    :: RECALL(1)
    :: RECALL(NODES - 1)
#ifdef IN_PART
#ifdef WITHOUT_OVERLAPPING_THE_ROUND
#define IS_SENT (given_at > base_at)
#else
#define IS_SENT (given_at >= base_at)
#endif
#ifdef WITHOUT_KEEPING_THE_OLDER_DOUBT
#define ADDED_TO(known) known
#else
#define ADDED_TO(known) MAX(known, base_since)
#endif
#ifdef WITHOUT_A_BASE_IN_TOUCH
    :: d_step { _pid == 1 && seen_mark[1] < now -> base_at = now; base_since = since[1] }
#else
    :: d_step { _pid == 1 && IN_TOUCH(1) && seen_mark[1] < now -> base_at = now; base_since = since[1] }
#endif
    /* What it learns serves its waiting polls even while it is marked, and is its next base. */
#define ADD(known) has[1] = has[1] || (has[0] && IS_SENT); best = ADDED_TO(known); \
        assert(has[1] || used_at <= best); mend(1, best); base_at = now; base_since = best
#define MAY_ADD (_pid == 1 && !is_young[1] && base_at != NEVER)
    :: d_step { MAY_ADD && IN_TOUCH(0) -> ADD(since[0]) }
    :: d_step { MAY_ADD && NODES == 2 -> j = MAX(own_since[0], own_since[1]); ADD(j) }
#endif
    /* Every index node answers, and each has the notices that it gave itself. */
    :: d_step {
        !is_young[_pid] -> best = NEVER;
        EACH(i) { has[_pid] = has[_pid] || has[i]; best = MAX(best, own_since[i]) }
        assert(has[_pid] || used_at <= best);
        mend(_pid, best)
    }
    :: d_step {
        _pid != 0 && asked_of == 0 && asks < MARKS ->
        asks++; asked_of = _pid; asked_until = now + NOTICE + 1
    }
    /* A poll. */
    :: d_step { IN_TOUCH(_pid) -> assert(has[_pid] || used_at <= since[_pid]) }
    od
}

active [SITES] proctype site() {
#define ME (_pid - NODES)
    do
    :: d_step {
        asked_of != 0 && taken_at == NEVER ->
        marks[ME * NODES + asked_of] = MAX(marks[ME * NODES + asked_of], asked_until);
        took = took | 1 << ME;
#ifdef WITHOUT_MARKING_MOST_SITES
        taken_at = now
#else
        taken_at = (MOST(took) -> now : NEVER)
#endif
    }
    /* It is restored from a backup, and counts again once it has marked every node, or has the others' marks. */
    :: d_step {
        ME == 0 && NODES == 2 && faults < FAULTS -> faults++;
        EACH(i) { marks[i] = NEVER }
#ifdef WITHOUT_ABSTAINING_AFTER_A_RESTORE
        skip
#else
        abstains[0] = true;
#ifndef WITHOUT_OUTLASTING_THE_MARKING
        was_just_restored = true
#endif
#endif
    }
    :: d_step { abstains[ME] -> EACH(i) { marks[i] = now + NOTICE + 1 }; abstains[ME] = false }
    :: d_step {
        abstains[ME] && !was_just_restored ->
        EACH(i) { best = MAX(marks[NODES + i], marks[2 * NODES + i]); marks[i] = MAX(marks[i], best) };
        abstains[ME] = false
    }
    od
}

active proctype author() {
    do
    :: d_step { now < END -> tick() }
    :: d_step {
#ifdef WITHOUT_WAITING_FOR_A_MARK_TO_SPREAD
        taken_at != NEVER ->
#else
        taken_at != NEVER && now > taken_at + HEARD ->
#endif
        excused[asked_of] = asked_until; end_asking()
    }
    :: d_step {
        noticed_until == NEVER && used_at == NEVER -> EACH(i) { covered[i] = excused[i] }
#ifdef IN_PART
        given_at = now;
#endif
        noticed_until = now + NOTICE
    }
    :: d_step {
        noticed_until != NEVER -> permitted_until = noticed_until;
        EACH(i) { permitted_until = MIN(permitted_until, covered[i]) }
        end_round(); skip
    }
    /* A poll leaves the site out. One stands for all. */
    :: d_step { now <= permitted_until -> used_at = now; stop_giving(); skip }
    od
}
