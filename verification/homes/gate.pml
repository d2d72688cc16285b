/* A region shows a change of the directory only once its trustees have it
   (journal/design/directory-at-the-trustees.md).

   A log is a set of changes, one bit each, and a later change has a higher bit. A home appends to
   its log, and seals copies of it for its trustees. Each restore begins an epoch with a new home,
   while the earlier ones still run. An heir is a home whose fence is never lifted.

   Whatever anybody has shown must be in the log of the latest home, and a site that follows any
   sources by its cursor must have exactly one of their logs.

   CHANGES  There are 1 or 2 in all, and up to 2 RESTORES.
   SEATS    The trustees are 3 or 5.
   COPYING  While a home is silent, readers count its trustees' copies, and lengthen the short ones.
            They have no state here: any seal that was ever made may arrive at any later time.
   MARKS    The home then deposits how far it is confirmed, and readers believe one such mark.
   READABLE What a client was told can still be read if the home and SPARE trustees fail now.
   MOVE     The home replaces its set of trustees with one that has new sites. So that the search
            ends, a restored home then only finds its log, and writes nothing.
   MAP      A change may be one of the fleet map, which goes ahead of the gate, and may retire sites.
   LOCKOUT  The trustees refuse the home until they have such a change.
   THIEF    Site 0 obeys no fence, claims to hold every seal, and shows a restore its first copy.
   ROLLBACKS sites go back, and forget their copies and their fences. As all are alike, the first do. */

#ifdef MOVE
#define SITES 5
#define FIRST 7
#define SECOND 28
#define TO_STORE 2
#define TO_SHOW 2
#define SPARE 1
#else
#define SITES SEATS
#define FIRST ((1 << SEATS) - 1)
#define SECOND FIRST
#define TO_STORE ((SEATS + 1) / 2)
#define TO_SHOW (SEATS - 1)
#define SPARE (SEATS - TO_STORE)
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#ifdef THIEF
#define IS_THIEF(t) (t == 0)
#else
#define IS_THIEF(t) false
#endif

#define EPOCHS (RESTORES + 1)
#define FOR_GOOD 9
#define SEATED(s) (s == 1 -> FIRST : SECOND)
#define COUNT(m) ((m & 1) + (m >> 1 & 1) + (m >> 2 & 1) + (m >> 3 & 1) + (m >> 4 & 1))
#define HAS(whole, part) (((whole) & (part)) == (part))
#define THROUGH(e, changes) ((e) * 16 + (changes))
#define HELD(e, t) held[(e) * SITES + (t)]
#define SEALED(e, s) sealed[(e) * 2 + (s) - 1]
#define THREE_SITES(step) :: atomic { step(0) } :: atomic { step(1) } :: atomic { step(2) }
#if SITES == 5
#define EACH_SITE(step) THREE_SITES(step) :: atomic { step(3) } :: atomic { step(4) }
#else
#define EACH_SITE(step) THREE_SITES(step)
#endif

mtype = { absent, opening, serving, ending };

/* The homes. `base` is what one began with, and `passed` what its gate has let through. */
mtype stage[EPOCHS] = absent;
byte log[EPOCHS], base[EPOCHS], set[EPOCHS], passed[EPOCHS], left[EPOCHS], sealed[EPOCHS * 2];
/* The trustees. A copy names its set, or 0 if that has ended or the copy is in doubt. */
byte copy[SITES], epoch[SITES], names[SITES], fence[SITES], mark[SITES];
/* The most that each trustee has ever said that it holds of each epoch. */
byte held[EPOCHS * SITES];
/* The restore that is under way. */
byte heard, naming[3], best, best_named, best_set;
bool is_heir;
/* `sight` is one site's copy, without the map. */
byte shown, told, sight, cursor, of_map, retired, changes, latest, begun, rollbacks;
bool has_map;
hidden byte i, n, m;

inline reveal(state) {
    m = state & ~of_map;
    shown = shown | m;
    assert(HAS(log[latest], shown));
    if
    :: m > cursor ->
        sight = sight | m & ~cursor;
        cursor = (m >= 2 -> 3 : 1);
        assert(sight == m)
    :: else -> assert(HAS(sight, m))
    fi
}

#define ONE(t, e, s, state) (SEATED(s) >> t & 1 && (IS_THIEF(t) || HAS(HELD(e, t % SITES), state)))
#define HOLDERS(e, s, state) \
    (ONE(0, e, s, state) + ONE(1, e, s, state) + ONE(2, e, s, state) + ONE(3, e, s, state) + ONE(4, e, s, state))

inline store(t, e, s, state) {
    if
    :: !IS_THIEF(t) -> copy[t] = state; epoch[t] = e; names[t] = s; HELD(e, t) = HELD(e, t) | state
    :: else
    fi
}

#ifdef LOCKOUT
#define IS_ADMITTED has_map
#else
#define IS_ADMITTED true
#endif
#ifdef WITHOUT_FENCING_HOMES
#define OBEYS(t) IS_ADMITTED
#else
#define OBEYS(t) (IS_ADMITTED && fence[t] <= H)
#endif
#define H _pid
#define NAMED (stage[H] == serving -> set[H] : 0)
#define HAS_ALL(t) (epoch[t] == H && names[t] == 2 && copy[t] == log[H])
#ifdef MOVE
#define IS_RUNNING (H == 0)
#define SALVAGED 2
#define IS_REPLACED (HAS_ALL(2) + HAS_ALL(3) + HAS_ALL(4) >= TO_STORE)
#else
#define IS_RUNNING (stage[H] == serving)
#define SALVAGED 1
#define IS_REPLACED false
#endif
#ifdef MARKS
#define MARK_DUE(t) (!HAS(mark[t], passed[H]))
#else
#define MARK_DUE(t) false
#endif

inline deposit(t) {
    IS_RUNNING && !(is_heir && H == begun) && SEATED(set[H]) >> t & 1 && OBEYS(t) &&
        !(retired >> t & 1) && !(IS_THIEF(t) && SEALED(H, set[H]) == log[H]) &&
        (copy[t] != log[H] || epoch[t] != H || names[t] != NAMED || MARK_DUE(t));
    fence[t] = (fence[t] < H -> H : fence[t]);
    n = NAMED;
    store(t, H, n, log[H]);
#ifdef MARKS
#ifdef WITHOUT_WAITING_TO_MARK
    mark[t] = log[H];
#else
    mark[t] = mark[t] | passed[H];
#endif
#endif
    if
    :: stage[H] == serving -> SEALED(H, set[H]) = log[H]
    :: else -> left[H] = left[H] | 1 << t
    fi
}

#ifdef WITHOUT_THE_GATE
#define ENOUGH (TO_STORE - 1)
#else
#define ENOUGH TO_STORE
#endif

/* It shows the changes that are in `first`. */
inline pass(first) {
    IS_RUNNING && (log[H] & first) > passed[H] && HAS(first, base[H]) &&
        HOLDERS(H, set[H], log[H] & first) >= ENOUGH;
    passed[H] = log[H] & first;
#ifndef MARKS
    told = told | passed[H];
#endif
    reveal(passed[H])
}

inline dismiss(t) {
    IS_RUNNING && set[H] == 2 && !(SECOND >> t & 1) && OBEYS(t) && IS_REPLACED;
    copy[t] = 0; epoch[t] = 0; names[t] = 0; mark[t] = 0
}

inline open(t) {
    stage[H] == opening && begun == H && !((heard | retired) >> t & 1) && fence[t] <= H;
    heard = heard | 1 << t;
    fence[t] = (IS_THIEF(t) -> 0 : (is_heir -> FOR_GOOD : H));
    naming[names[t]]++;
#ifdef WITHOUT_LATEST_EPOCH_FIRST
    m = copy[t];
#else
    m = THROUGH(epoch[t], copy[t]);
#endif
    best = (m > best -> m : best);
    if
    :: names[t] && (m > best_named || !best_set) -> best_named = m; best_set = names[t]
    :: else
    fi
}

inline forget_answers() {
    heard = 0; naming[0] = 0; naming[1] = 0; naming[2] = 0; best = 0; best_named = 0; best_set = 0
}

/* Its backup may have any earlier home's log. */
inline serve(through, s) {
    log[H] = through % 16;
    if
#ifdef WITHOUT_DROPPING_ITS_BACKUP
    :: log[H] = log[H] | log[0]
#else
    :: THROUGH(0, log[0]) > through -> log[H] = log[0]
#endif
    :: true
    fi;
    base[H] = log[H]; set[H] = s; stage[H] = serving; latest = H;
    forget_answers();
    assert(HAS(log[H], shown));
#ifdef WITHOUT_DEPOSITING_AFTER_A_RESTORE
    reveal(log[H])
#endif
}

active [EPOCHS] proctype home() {
    atomic {
        if
        :: H == 0 ->
            stage[0] = serving; set[0] = 1;
            for (i : 0 .. SITES - 1) { names[i] = FIRST >> i & 1 }
        :: else -> stage[0] != absent
        fi
    }
    do
    :: atomic {
        H > 0 && stage[H] == absent && begun == H - 1 && !is_heir ->
        begun = H; stage[H] = opening;
        forget_answers();
        if :: is_heir = true :: true fi
    }
    EACH_SITE(open)
#ifdef WITHOUT_ENOUGH_ANSWERS
    :: atomic { stage[H] == opening && begun == H && best_set && naming[best_set] >= TO_SHOW - 1 ->
#else
    :: atomic { stage[H] == opening && begun == H && best_set && naming[best_set] >= TO_SHOW ->
#endif
        serve(best_named, best_set)
    }
    /* The operator gives a restore the whole map, as the copies may lack what went ahead. */
#ifdef WITHOUT_THE_OPERATORS_MAP
    :: atomic { stage[H] == opening && begun == H && HAS(heard | retired, FIRST) -> serve(best, SALVAGED) }
#else
    :: atomic { stage[H] == opening && begun == H && HAS(heard | retired, FIRST | SECOND) -> serve(best, SALVAGED) }
#endif
    :: atomic {
        IS_RUNNING && changes < CHANGES ->
        log[H] = log[H] | 1 << changes;
        if
#ifdef MAP
        :: !of_map -> of_map = 1 << changes
#endif
#ifdef LOCKOUT
        :: of_map || changes < CHANGES - 1
#else
        :: true
#endif
        fi;
        changes++
    }
#ifdef MAP
    :: atomic {
#ifdef WITHOUT_THE_MAP_GOING_AHEAD
        !has_map && passed[H] & of_map ->
#else
        !has_map && log[H] & of_map ->
#endif
        has_map = true;
#ifdef WITHOUT_A_CURSOR_FOR_THE_MAP
        cursor = cursor | 2 * of_map - 1;
#endif
#ifndef LOCKOUT
        if :: retired = 1 :: TO_STORE > 2 -> retired = 3 :: true fi
#endif
    }
#endif
    EACH_SITE(deposit)
    /* An heir logs everything again, behind a gate of its own. */
    :: atomic { is_heir && H == begun && stage[H] == serving && !HAS(shown, log[H] & ~of_map) -> reveal(log[H]) }
    :: atomic { pass(1) }
    :: atomic { pass(3) }
#ifdef MOVE
    :: atomic { IS_RUNNING && stage[H] == serving && set[H] == 1 -> stage[H] = ending }
    :: atomic {
#ifdef WITHOUT_ENDING_THE_SET
        stage[H] == ending ->
#else
        stage[H] == ending && COUNT(left[H]) >= TO_STORE ->
#endif
        stage[H] = serving; set[H] = 2; left[H] = 0
    }
    EACH_SITE(dismiss)
#endif
    od
}

#ifdef WITHOUT_FENCING_READERS
#define ADMITS_READERS(t) true
#else
#define ADMITS_READERS(t) (fence[t] <= e)
#endif
/* A copy that has ended, was cleared or is in doubt would otherwise count again. */
#ifdef WITHOUT_ONLY_LENGTHENING
#define MAY_TAKE(t) (SEATED(s) >> t & 1 && THROUGH(epoch[t], copy[t]) <= THROUGH(e, state))
#else
#define MAY_TAKE(t) (names[t] == s && epoch[t] == e && copy[t] < state)
#endif

inline pick_a_seal() {
    if :: e = 0 :: e = 1 % EPOCHS :: e = 2 % EPOCHS fi;
    if :: s = 1 :: s = 2 fi;
    if :: state = SEALED(e, s) :: state = SEALED(e, s) & 1 :: state = SEALED(e, s) & 3 fi;
    state = (HAS(state, base[e]) -> state : 0)
}

inline lengthen(t) {
    pick_a_seal();
    if
    :: state && ADMITS_READERS(t) && MAY_TAKE(t) -> store(t, e, s, state)
    :: else
    fi;
    e = 0; s = 0; state = 0
}

inline believe_mark(t) { !HAS(shown, mark[t] & ~of_map) -> reveal(mark[t]) }

inline roll_back(t) {
    t == rollbacks && rollbacks < ROLLBACKS -> rollbacks++;
    copy[t] = 0; epoch[t] = 0; names[t] = 0; fence[t] = 0; mark[t] = 0
}

active proctype others() {
    byte e, s, state;
    stage[0] != absent;
    do
    EACH_SITE(roll_back)
#ifdef COPYING
    EACH_SITE(lengthen)
    :: atomic {
        pick_a_seal();
        if
#ifdef WITHOUT_COUNTING
        :: state -> reveal(state)
#else
        :: state && HOLDERS(e, s, state) >= TO_STORE -> reveal(state)
#endif
        :: else
        fi;
        e = 0; s = 0; state = 0
    }
#endif
#ifdef MARKS
    EACH_SITE(believe_mark)
    :: atomic {
        n = 0;
        for (i : 0 .. SITES - 1) { n = n + HAS(mark[i], passed[latest]) };
        told = (n >= TO_STORE -> told | passed[latest] : told)
    }
#endif
#ifdef READABLE
    /* A site that has gone back counts as one of those that fail. */
    :: atomic {
        told -> n = 0;
#ifdef MARKS
        for (i : 0 .. SITES - 1) { n = n + HAS(mark[i], told) };
        assert(n + rollbacks > SPARE)
#else
        for (i : 0 .. SITES - 1) {
            n = n + (epoch[i] == latest && names[i] && (HAS(copy[i], told) || fence[i] <= latest))
        };
        assert(n + rollbacks - SPARE >= TO_STORE)
#endif
    }
#endif
#ifdef LOCKOUT
    :: timeout -> assert(HAS(shown, log[latest] & ~of_map))
#endif
    od
}
