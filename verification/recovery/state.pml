/* The state of the model in recovery.pml, and its reduction by symmetry. */

#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 0
#endif
#ifndef POWER_CUTS
#define POWER_CUTS 0
#endif
#ifndef LOSSES
#define LOSSES 0
#endif
#ifndef STRAYS
#define STRAYS 0
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0
#endif
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef VOUCHES
#define VOUCHES 0
#endif
#ifndef WITNESSES
#define WITNESSES 0
#endif
#ifndef LEFT_OUT
#define LEFT_OUT 0
#endif
#ifndef CLEAN_STOPS
#define CLEAN_STOPS 0
#endif
#ifndef REJOINS
#define REJOINS 0
#endif
#ifndef ENDINGS
#define ENDINGS 0
#endif
#ifndef OLD_NODE
#define OLD_NODE 0
#endif
#ifndef LIES
#define LIES 0
#endif
#ifndef CALM_UNTIL
#define CALM_UNTIL 0
#endif

#define FOLLOWER  0
#define CANDIDATE 1
#define LEADER    2
#define LEARN     3
#define ANNOUNCE  4
#define COPY      5

/* A position is a term and an index. With one leader a term, it names a whole log. */
#define POSITION(t, k) ((t) * 8 + (k))
#define TERM_OF(p)     ((p) / 8)
#define INDEX_OF(p)    ((p) % 8)
#define PREFIX(p, k)   POSITION(logs[TERM_OF(p)].term[k], k)
#define HAS(p, q)      (INDEX_OF(q) <= INDEX_OF(p) && PREFIX(p, INDEX_OF(q)) == (q))
#define VOTERS(p)      logs[TERM_OF(p)].voters[INDEX_OF(p)]

/* Sets of replicas are bits. An incarnation vector is three such sets: "at least 1", 2 and 3. */
#define BIT(n)      (1 << (n))
#define COLUMN(n)   (1057 << (n))
#define COUNT(s)    (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define INCARNATION(v, n) (((v) >> (n) & 1) + ((v) >> (n) + 5 & 1) + ((v) >> (n) + 10 & 1))
#define QUORUM(s)   (COUNT(s) / 2 + 1)

/* A survey's reply is its position plus one, and these flags. */
#define IS_READY   64
#define IS_DAMAGED 128

typedef Replica {
    byte role, term, position;
    byte voted;         /* a set of at most one */
    byte target;        /* in COPY, the best position that it heard */
    byte word;          /* the term that an operator's word lets it leap to; 0 with none */
    bool damaged;       /* it knows that its disk has lost something */
    bool forgetful;     /* its disk has lost something, known or not; only the fault budget reads it */
    short incarnations;
#if WITNESSES
    byte witnessed;     /* the witnesses that have answered its present question */
    byte leaving;       /* whom this leader is leaving out */
    byte parted_in;     /* one more than the incarnation that its disk says it ended cleanly */
    bool is_whole;      /* that mark stood when it last learned its incarnation */
    bool is_old;        /* it runs 0.6.0, which knows nothing of witnesses */
    byte left_out[MACHINES];
#endif
    byte said[MACHINES] /* by each other: a vote, an acknowledged index, or a survey's reply */
}

/* The log of each term's leader. Term 1 is the one in which `init` wrote the founders. */
typedef Log {
    byte last, commit;
#if WITNESSES
    byte awaited[ENTRIES + 2], in_sync[ENTRIES + 2], is_ending[ENTRIES + 2];
#endif
    byte term[ENTRIES + 2];
    byte voters[ENTRIES + 2]
}

#if WITNESSES
typedef Witness {
    byte term;
    short incarnations;
    byte left_out[MACHINES] /* for each replica, the latest ticket that is void */
}

Witness witness[WITNESSES];

/* A copy of a disk, taken after a clean stop. */
byte image_of, image_term, image_position;
short image_incarnations;
#endif

Replica replica[MACHINES];
Log logs[ELECTIONS + 2];
byte crashes, elections, vouches;
byte losses;            /* the terms of the words that a forgetful replica has used, one bit each */

/* A request for votes that is still on its way, from a candidate that has crashed since. */
byte stray_from, stray_term, stray_position;
short stray_incarnations;

hidden int n, m, x, swapped, key[MACHINES];

#define EXCHANGE(a, b)      swapped = a; a = b; b = swapped
#define EXCHANGE_BITS(s, c) s = (s & ~((c) * 3)) | (s & (c)) << 1 | (s >> 1 & (c))

inline exchange_with_next(a) {
    EXCHANGE(key[a], key[a + 1]);
    EXCHANGE(replica[a].role, replica[a + 1].role);
    EXCHANGE(replica[a].term, replica[a + 1].term);
    EXCHANGE(replica[a].position, replica[a + 1].position);
    EXCHANGE(replica[a].voted, replica[a + 1].voted);
    EXCHANGE(replica[a].target, replica[a + 1].target);
    EXCHANGE(replica[a].word, replica[a + 1].word);
    EXCHANGE(replica[a].damaged, replica[a + 1].damaged);
    EXCHANGE(replica[a].forgetful, replica[a + 1].forgetful);
    EXCHANGE(replica[a].incarnations, replica[a + 1].incarnations);
    for (m : 0 .. MACHINES - 1) { EXCHANGE(replica[a].said[m], replica[a + 1].said[m]) }
    for (m : 0 .. MACHINES - 1) {
        EXCHANGE(replica[m].said[a], replica[m].said[a + 1]);
        EXCHANGE_BITS(replica[m].voted, BIT(a));
        EXCHANGE_BITS(replica[m].incarnations, COLUMN(a))
    }
#if CHANGES
    for (m : 1 .. ELECTIONS + 1) {
        for (x : 1 .. logs[m].last) { EXCHANGE_BITS(logs[m].voters[x], BIT(a)) }
    }
#endif
#if WITNESSES
    EXCHANGE(replica[a].witnessed, replica[a + 1].witnessed);
    EXCHANGE(replica[a].leaving, replica[a + 1].leaving);
    EXCHANGE(replica[a].parted_in, replica[a + 1].parted_in);
    EXCHANGE(replica[a].is_old, replica[a + 1].is_old);
    EXCHANGE(replica[a].is_whole, replica[a + 1].is_whole);
    for (m : 0 .. MACHINES - 1) { EXCHANGE(replica[a].left_out[m], replica[a + 1].left_out[m]) }
    for (m : 0 .. MACHINES - 1) {
        EXCHANGE(replica[m].left_out[a], replica[m].left_out[a + 1]);
        EXCHANGE_BITS(replica[m].leaving, BIT(a))
    }
    for (m : 0 .. WITNESSES - 1) {
        EXCHANGE(witness[m].left_out[a], witness[m].left_out[a + 1]);
        EXCHANGE_BITS(witness[m].incarnations, COLUMN(a))
    }
    for (m : 1 .. ELECTIONS + 1) {
        for (x : 1 .. logs[m].last) {
            EXCHANGE_BITS(logs[m].awaited[x], BIT(a));
            EXCHANGE_BITS(logs[m].in_sync[x], BIT(a))
        }
    }
    EXCHANGE_BITS(image_of, BIT(a));
    EXCHANGE_BITS(image_incarnations, COLUMN(a));
#endif
    EXCHANGE_BITS(stray_from, BIT(a));
    EXCHANGE_BITS(stray_incarnations, COLUMN(a))
}

/* Replicas are interchangeable, so renumbering them hides no behaviour, whatever the sort key.
 * Sorting them after each step folds up to 120 states into one. */
inline renumber() {
    for (n : 0 .. MACHINES - 1) {
        key[n] = (replica[n].role * 8 + replica[n].term) * 64 + replica[n].position;
        x = (replica[n].voted != 0) + 2 * (replica[n].incarnations != 0) + 5 * (VOTERS(9) >> n & 1);
        for (m : 0 .. MACHINES - 1) {
            x = (x + replica[m].said[n] * (7 + 12 * replica[m].role) + 37 * replica[n].said[m]
                + (replica[m].voted >> n & 1) * 1009 + (replica[m].incarnations >> n & 1) * 4001
                + (replica[n].voted >> m & 1) * (replica[m].role + 1) * 211)
        }
        key[n] = key[n] * 65536 + x % 65536
    }
    n = 0;
    do
    :: n == MACHINES - 1 -> break
    :: n < MACHINES - 1 && key[n] < key[n + 1] -> exchange_with_next(n); n = (n > 0 -> n - 1 : 0)
    :: else -> n++
    od
}

/* One line a step when a counterexample is replayed with `spin -DSHOW -t`. */
inline print_state() {
#ifdef SHOW
    printf("crashes %d", crashes);
    for (n : 0 .. MACHINES - 1) {
        printf(" | %c term %d log %d.%d voted %d target %d inc %d said",
               (replica[n].role == FOLLOWER -> 'f' : (replica[n].role == CANDIDATE -> 'c'
                : (replica[n].role == LEADER -> 'L' : '1' + replica[n].role - LEARN))),
               replica[n].term, TERM_OF(replica[n].position), INDEX_OF(replica[n].position),
               replica[n].voted, replica[n].target, replica[n].incarnations);
        for (m : 0 .. MACHINES - 1) { printf(" %d", replica[n].said[m]) }
    }
    printf("\n");
#endif
    skip
}
