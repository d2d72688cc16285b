/* An index node that answers a poll knows of every earlier poll that left a site out.
 *
 * One node, the author, leaves one site out, which stands for all, as they do not affect each
 * other. Another, the reader, answers the next poll. Any call may be lost or late, which covers
 * every partition, and voters and the reader may restart with nothing.
 *
 * With NEW_MAP, the voters 0, 1 and 2 give way to 2, 3 and 4, and each process hears of that at its
 * own time. It is assumed that no index node starts with the new map before most of the old voters
 * have it, and that until then the voters are asked by some node that still consults the old ones.
 */
#ifdef NEW_MAP
#define VOTERS 5
#else
#define VOTERS 3
#endif
#define NOTICE 2
#define LAPSE 2
#define NEVER 0
#define MAX(a, b) (a > b -> a : b)
#define MIN(a, b) (a < b -> a : b)
#define HAS(set, n) ((set) >> (n) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define IS_MOST(set, map) (COUNT((set) >> 2 * (map)) >= 2)
/* Further answers can be taken for lost. */
#define IS_ENOUGH(set, map) (IS_MOST(set, 0) && IS_MOST(set, map))

#ifdef WITHOUT_VOTES_OF_MOST
#define LETS_AUTHOR(set, map) (COUNT((set) >> 2 * (map)) >= 1)
#else
#define LETS_AUTHOR(set, map) IS_MOST(set, map)
#endif
#ifdef WITHOUT_HEARING_MOST
#define LETS_READER(set, map) (COUNT((set) >> 2 * (map)) >= 1)
#else
#define LETS_READER(set, map) IS_MOST(set, map)
#endif

byte now = 1, faults;

/* At each voter: its last vote, and the first tick for which it can vouch. `new_from` is the same
 * for a reader that does not consult the old electorate. `moved` has those with the new map. */
byte voted_at[VOTERS], whole_from[VOTERS], new_from, moved = 24;

/* The author's canvass: when it began, who has voted, and when the last of them answered. */
byte asked_at, votes, answered_at, left_out_at;
bool author_map;

bool reader_map, consults_old = true;
/* What the reader knows, and when it saw that most of the old voters had moved. */
byte since, until, listed_until, moved_at;

hidden byte first, last, in_force, n;

active [VOTERS] proctype voter() {
end:
    do
    :: atomic {
        asked_at && !HAS(votes, _pid) && !IS_ENOUGH(votes, author_map) && HAS(moved, _pid) == author_map ->
        voted_at[_pid] = now; votes = votes | 1 << _pid; answered_at = now
    }
    :: atomic {
        faults < FAULTS ->
        faults++; voted_at[_pid] = NEVER;
#ifdef WITHOUT_DOUBT_AFTER_A_RESTART
        whole_from[_pid] = now
#else
        whole_from[_pid] = now + LAPSE + 1
#endif
    }
#ifdef NEW_MAP
    :: atomic {
        !HAS(moved, _pid) ->
        new_from = (IS_MOST(moved, 0) -> new_from : now + LAPSE + 1); moved = moved | 1 << _pid
    }
#endif
    od
}

active proctype author() {
end:
    do
    :: atomic { !asked_at && !left_out_at -> asked_at = now }
    :: atomic {
#ifndef WITHOUT_BOTH_ELECTORATES
        (LETS_AUTHOR(votes, 0) || IS_MOST(moved, 0) && now >= new_from) &&
#endif
#ifndef WITHOUT_NOTICE
        now >= answered_at + NOTICE &&
#endif
        asked_at && LETS_AUTHOR(votes, author_map) && now <= asked_at + LAPSE ->
        left_out_at = now; asked_at = NEVER; votes = 0; answered_at = 0
    }
#ifdef NEW_MAP
    :: atomic { !asked_at && !left_out_at && !author_map -> author_map = true }
#endif
    od
}

/* It is taken to hear these voters at once, as each one's word stands by itself. */
inline hear(heard) {
#ifdef WITHOUT_THE_SAME_MAP
    LETS_READER(heard, reader_map) &&
#else
    LETS_READER(heard & (reader_map -> moved : ~moved), reader_map) &&
#endif
    (!consults_old || LETS_READER(heard, 0)) ->
    first = 0; in_force = 0;
    for (n : 0 .. VOTERS - 1) {
        first = (HAS(heard, n) -> MAX(first, whole_from[n]) : first);
#ifdef WITHOUT_THE_LAPSE
        in_force = (HAS(heard, n) -> MAX(in_force, voted_at[n]) : in_force)
#else
        in_force = (HAS(heard, n) && voted_at[n] -> MAX(in_force, voted_at[n] + LAPSE) : in_force)
#endif
    }
#ifndef WITHOUT_DOUBT_OF_AN_OLD_ELECTORATE
    first = (consults_old -> first : MAX(first, new_from));
#endif
#ifdef WITHOUT_COUNTING_FROM_THE_QUESTION
    last = now + NOTICE;
#else
    last = now + NOTICE - 1;
#endif
    if
    :: first > last
#ifndef WITHOUT_NOTING_A_GAP
    :: first <= last && first > until + 1 -> since = first; until = last
#endif
    :: else -> since = MIN(since, first); until = MAX(until, last)
    fi;
    listed_until = MAX(listed_until, MIN(in_force, last));
    if
    :: reader_map && consults_old && !moved_at && IS_MOST(heard & moved, 0) -> moved_at = now
    :: moved_at && until > moved_at + LAPSE -> consults_old = false; moved_at = NEVER
    :: else
    fi
}

active proctype reader() {
end:
    do
    :: d_step { hear(1) } :: d_step { hear(3) } :: d_step { hear(5) } :: d_step { hear(6) }
#ifdef NEW_MAP
    :: d_step { hear(12) } :: d_step { hear(24) } :: d_step { hear(13) } :: d_step { hear(14) }
    :: d_step { hear(27) }
#endif
    :: atomic {
        left_out_at && until >= now && since <= left_out_at -> assert(listed_until >= left_out_at)
    }
    :: atomic {
        faults < FAULTS && (!reader_map || IS_MOST(moved, 0)) ->
        faults++;
        since = 255; until = 0; listed_until = 0; moved_at = NEVER; consults_old = !reader_map
    }
#ifdef NEW_MAP
    :: atomic { !reader_map -> reader_map = true }
#endif
    od
}

active proctype clock() {
end:
    do
    :: atomic { now < END -> now++ }
    od
}
