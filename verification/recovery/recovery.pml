/* Raft with the recovery rules of src/skerry/store/{raft,recovery}.py, on disks that forget.
 *
 * Checked: a term has one leader, and every leader holds all that earlier terms committed, unless a
 * forgetful replica was vouched for between those terms. While members change, the others can elect
 * a leader whichever one machine is down.
 *
 * A request and its reply are one step, and the reply may be lost. That covers a late reply too:
 * it is either counted as it would have been on time, or voided by what arrived before it. With
 * STRAYS, requests also arrive after their sender has lost the state that they were made from.
 * Every change is durable before it is told, and mark.pml shows that a restart which the mark
 * vouches for has forgotten nothing. Pre-votes and timers only rule steps out, so they are absent.
 *
 * Sizes:  MACHINES (at most 5), FOUNDERS, ELECTIONS, ENTRIES, CRASHES, VOUCHES.
 * A vouch leaps to a term of its own, so it uses up one of the ELECTIONS.
 * A crash may always empty the disk. Each of these, as 0 or 1, allows more: RESTARTS (and reboots),
 * OLD_DISKS, POWER_CUTS, LOSSES (of replies), STRAYS, SNAPSHOTS, CHANGES (of members).
 * WITNESSES is how many hosts let a site resume with no vouch, as witnesses.pml describes.
 * CALM_UNTIL only narrows a hunt: nothing goes wrong until that entry is committed, only voters
 * stand, and only safety is checked.
 * Each WITHOUT_* takes one rule away, and must lead to a violation.
 */

#include "state.pml"

#define RECOVERING(i)   (replica[i].role >= LEARN)
#define HAS_ROOM(i)     (INDEX_OF(replica[i].position) <= ENTRIES)
#define SAME_TERM(i, j) (replica[i].term == replica[j].term)

#ifdef WITHOUT_THE_LEAP
#define MAY_BE_LOST(committed_in, led_in) losses
#else
#define MAY_BE_LOST(committed_in, led_in) ((losses % BIT(led_in)) >> (committed_in))
#endif

hidden int is_dropped, risen, best, heard, ready, spoiled, counted;

inline become(i, new_role) {
    for (m : 0 .. MACHINES - 1) { replica[i].said[m] = 0 }
#if WITNESSES
    for (m : 0 .. MACHINES - 1) { replica[i].left_out[m] = 0 }
    replica[i].witnessed = 0;
    replica[i].leaving = 0;
    replica[i].is_whole = replica[i].is_whole && new_role > LEARN;
    replica[i].parted_in = (new_role < LEARN -> 0 : replica[i].parted_in);
#endif
    replica[i].role = new_role;
    replica[i].target = 0
}

inline enter_term(i, new_term) {
    if
    :: new_term > replica[i].term ->
        replica[i].term = new_term;
        replica[i].voted = 0;
        if :: !RECOVERING(i) -> become(i, FOLLOWER) :: else fi
    :: else
    fi
}

/* What every message does on arrival (Raft.receive). `senders` is the sender's column. */
inline arrive(i, senders, its_term, vector, is_survey) {
    risen = vector & ~replica[i].incarnations;
    replica[i].incarnations = replica[i].incarnations | risen;
    for (n : 0 .. MACHINES - 1) {
        if
        :: risen & COLUMN(n) ->
            replica[i].said[n] = 0;
            if :: n == i && replica[i].role != LEARN -> become(i, LEARN) :: else fi
        :: else
        fi
    }
    is_dropped = !is_survey && (replica[i].incarnations & senders) != (vector & senders);
    if :: !is_dropped -> enter_term(i, its_term) :: else fi
}

inline send(from, to, is_survey) {
    arrive(to, COLUMN(from), replica[from].term, replica[from].incarnations, is_survey)
}

#if WITNESSES
#include "witnesses.pml"
#define MAY_BACK(j, i) (!replica[i].is_old || MAY_BACK_AN_OLD_NODE(j))
#else
#define MAY_BACK(j, i) true
#endif

/* Log.merge: only a conflict shortens a log. */
inline merge(i, prefix) {
    if :: !HAS(replica[i].position, prefix) -> replica[i].position = prefix :: else fi
}

/* The voters of i's newest config who have said at least `least`, i included. */
inline tally(i, least) {
    counted = BIT(i);
    for (m : 0 .. MACHINES - 1) { counted = counted | (replica[i].said[m] >= least) << m }
    counted = COUNT(counted & VOTERS(replica[i].position)) >= QUORUM(VOTERS(replica[i].position))
}

inline append(i, new_voters) {
    x = replica[i].term;
    logs[x].voters[logs[x].last + 1] = new_voters;
    logs[x].last++;
    logs[x].term[logs[x].last] = x;
#if WITNESSES
    carry_over(x);
#endif
    replica[i].position = POSITION(x, logs[x].last)
}

inline lead(i) {
    x = replica[i].term;
    assert(logs[x].last == 0);                                          /* one leader a term */
    for (m : 2 .. x - 1) {                                              /* nothing is lost */
        assert(!logs[m].commit || MAY_BE_LOST(m, x)
            || HAS(replica[i].position, POSITION(m, logs[m].commit)))
    }
    logs[x].last = INDEX_OF(replica[i].position);
    for (m : 1 .. logs[x].last) {
#if WITNESSES
        logs[x].awaited[m] = logs[TERM_OF(replica[i].position)].awaited[m];
        logs[x].in_sync[m] = logs[TERM_OF(replica[i].position)].in_sync[m];
        logs[x].is_ending[m] = logs[TERM_OF(replica[i].position)].is_ending[m];
#endif
        logs[x].term[m] = logs[TERM_OF(replica[i].position)].term[m];
        logs[x].voters[m] = logs[TERM_OF(replica[i].position)].voters[m]
    }
    become(i, LEADER);
    append(i, VOTERS(replica[i].position))
}

inline commit_if_acknowledged(i, index) {
    tally(i, index);
#if WITNESSES && !defined(WITHOUT_AWAITING_EVERY_DISK)
    await_all(i, index);
#endif
    x = replica[i].term;
    if
    :: counted && logs[x].term[index] == x && index > logs[x].commit ->
        logs[x].commit = index;
        for (m : x + 1 .. ELECTIONS + 1) {                              /* nothing is lost */
            assert(!logs[m].last || MAY_BE_LOST(x, m) || logs[m].term[index] == x)
        }
    :: else
    fi
}

#define MAY_VOTE(j, candidate, its_term, its_position) (!is_dropped && !RECOVERING(j) \
    && replica[j].term == its_term && its_position >= replica[j].position \
    && (replica[j].voted & ~(candidate)) == 0)

inline lead_if_elected(i) {
    tally(i, 1);
#if WITNESSES && !defined(WITHOUT_TERMS_AT_WITNESSES)
    if :: !IS_WITNESSED(i) -> await_all(i, 1) :: else fi;
#endif
    if :: counted && HAS_ROOM(i) -> lead(i) :: else fi
}

inline count_vote(asker, voter) {
    send(voter, asker, false);
    x = replica[asker].incarnations ^ replica[voter].incarnations;
    is_dropped = is_dropped || x & COLUMN(asker);
    if
    :: !is_dropped && replica[asker].role == CANDIDATE && SAME_TERM(asker, voter) ->
        replica[asker].said[voter] = 1;
        lead_if_elected(asker)
    :: else
    fi
}

#define FOLLOWS(j, its_term) (!is_dropped && replica[j].term == its_term \
    && replica[j].role != LEADER && (!RECOVERING(j) || replica[j].role == COPY))

inline follow(j, prefix) {
    if :: replica[j].role == CANDIDATE -> become(j, FOLLOWER) :: else fi;
    merge(j, prefix)
}

/* Recovery._conclude. */
inline conclude(i) {
    best = replica[i].position;
    heard = BIT(i);
    ready = 0;
    spoiled = replica[i].damaged << i;
    for (m : 0 .. MACHINES - 1) {
        x = replica[i].said[m];
        best = (x % IS_READY - 1 > best -> x % IS_READY - 1 : best);
        heard = heard | (x != 0) << m;
        ready = ready | (x / IS_READY & 1) << m;
        spoiled = spoiled | (x / IS_DAMAGED) << m
    }
    x = VOTERS(best);
#ifdef WITHOUT_THE_BEST_LOGS_MEMBERS
    x = (replica[i].position -> VOTERS(replica[i].position) : x);
#endif
#ifdef WITHOUT_A_QUORUM_OF_THE_RECOVERED
    ready = heard & ~BIT(i);
#endif
#ifdef WITHOUT_A_QUORUM_OF_OTHERS
    ready = ready | BIT(i);
#endif
#ifdef WITHOUT_WAITING_WHEN_MOST_ARE_EMPTY
    spoiled = 0;
#endif
    counted = x && (COUNT(ready & x) >= QUORUM(x) || (heard & x) == x && COUNT(spoiled & x) < QUORUM(x));
#if WITNESSES
    counted = counted && (!(AWAITED(best) & ~heard) || replica[i].is_old || IS_WITNESSED(i));
    if :: replica[i].role == LEARN -> check_the_mark(i) :: else fi;
    weigh_evidence(i);
#ifdef NEVER_RESUMING
    assert(counted || !is_proven || replica[i].role == LEARN);
#endif
#ifdef NEVER_NEEDING_THE_MARK
    assert(counted || !is_proven || replica[i].role == LEARN || sound & ready || COUNT(sound) > 1);
#endif
    counted = counted || is_proven;
#endif
    if
    :: !counted && replica[i].word && COUNT(heard & x) >= QUORUM(x) ->
        counted = true;
        losses = losses | (replica[i].forgetful << replica[i].word);
#ifndef WITHOUT_THE_LEAP
        enter_term(i, replica[i].word)
#endif
    :: else
    fi;
    if
    :: counted ->
        if
        :: replica[i].role == LEARN -> announce(i)
        :: else -> become(i, COPY); replica[i].target = best
        fi
    :: else
    fi
}

inline announce(i) {
#ifndef WITHOUT_INCARNATIONS
    x = replica[i].incarnations & COLUMN(i);
    assert(x != COLUMN(i));                                 /* the model's vectors are big enough */
    replica[i].incarnations = replica[i].incarnations | x << 5 | BIT(i);
#endif
    become(i, ANNOUNCE)
}

inline crash(i, is_vouched_for) {
    if
    :: STRAYS && replica[i].role == CANDIDATE ->
        stray_from = BIT(i);
        stray_term = replica[i].term;
        stray_position = replica[i].position;
        stray_incarnations = replica[i].incarnations
    :: else
    fi;
    replica[i].word = 0;
#ifdef WITHOUT_RECOVERY
    become(i, FOLLOWER)
#else
    become(i, (is_vouched_for && !RECOVERING(i) -> FOLLOWER : LEARN))
#endif
}

inline lose_the_mark(i) {
#if WITNESSES
    replica[i].parted_in = 0;
#endif
    skip
}

/* The store's limit: a minority of disks may have forgotten, or any number that are empty. */
inline may_forget(i, is_noticed) {
    heard = BIT(i);
    spoiled = !is_noticed;
    for (m : 0 .. MACHINES - 1) {
        heard = heard | replica[m].forgetful << m;
        spoiled = spoiled || m != i && replica[m].forgetful && !replica[m].damaged
    }
    counted = !spoiled || COUNT(heard) <= (CHANGES -> 1 : FOUNDERS / 2);
#ifdef SOUND_DISKS
    counted = false
#endif
}

#define IS_VOTER(i) (VOTERS(replica[i].position) >> (i) & 1)

/* Raft._may_stand: a voter stands, and so does whoever it asks in vain for having a better log. */
inline check_that_any_machine_may_fail() {
    ready = true;
    for (m : 0 .. MACHINES - 1) { ready = ready && !RECOVERING(m) }
    spoiled = 0;                        /* the machines that some winner of an election can spare */
    for (n : 0 .. MACHINES - 1) {
        x = replica[n].position;
        heard = 0;                      /* those who would vote for n */
        risen = 0;                      /* those who ask n in vain */
        for (m : 0 .. MACHINES - 1) {
            heard = heard | (replica[m].position <= x) << m;
#ifndef WITHOUT_STANDING_WHEN_ASKED
            risen = risen | (replica[m].position < x && IS_VOTER(m) && VOTERS(replica[m].position) & BIT(n)) << m
#endif
        }
        for (m : 0 .. MACHINES - 1) {
            counted = heard & VOTERS(x) & ~BIT(m);
            counted = m != n && COUNT(counted) >= QUORUM(VOTERS(x));
            spoiled = spoiled | (counted && (IS_VOTER(n) || risen & ~BIT(m))) << m
        }
    }
    assert(!ready || spoiled == BIT(MACHINES) - 1)
}

/* Safety may not depend on who stands, so here anybody may. */
#define MAY_STAND(i) (!RECOVERING(i) && HAS_ROOM(i) && (IS_VOTER(i) || !CALM_UNTIL))
#define IS_CALM (logs[2].commit < CALM_UNTIL)
#define CHOOSE(v, low, high) v = low; do :: v < high -> v++ :: break od; skip
#define MINE replica[i].position
#define OF_MY_TERM logs[replica[i].term]

active proctype group() {
    byte i, j, k, t;
    bit is_lost;

    d_step {
        logs[1].last = 1; logs[1].term[1] = 1; logs[1].voters[1] = BIT(FOUNDERS) - 1;
#if WITNESSES
        logs[1].awaited[1] = BIT(FOUNDERS) - 1 - LEFT_OUT; logs[1].in_sync[1] = logs[1].awaited[1];
        replica[0].is_old = OLD_NODE;
#endif
        for (n : 0 .. MACHINES - 1) { replica[n].term = 1; replica[n].position = POSITION(1, 1) }
        skip
    }
end:
    do
    :: atomic {
        CHOOSE(i, 0, MACHINES - 1);
        if
        :: elections < (IS_CALM -> 1 : ELECTIONS) && MAY_STAND(i) ->
            d_step {                                                    /* campaign */
            elections++;
            replica[i].term++;
            replica[i].voted = BIT(i);
            become(i, CANDIDATE)
        }
        :: replica[i].role == CANDIDATE ->                              /* ask for a vote */
            CHOOSE(j, 0, MACHINES - 1); CHOOSE(is_lost, 0, LOSSES); d_step {
            if
            :: j != i && VOTERS(MINE) & BIT(j) ->
                send(i, j, false);
                if
                :: MAY_VOTE(j, BIT(i), replica[i].term, MINE) && MAY_BACK(j, i) ->
                    replica[j].voted = BIT(i);
                    if :: !is_lost -> count_vote(i, j) :: else fi
                :: !is_lost && replica[j].term > replica[i].term -> send(j, i, false)
                :: else
                fi
            :: else
            fi
        }
        :: replica[i].role == LEADER ->                                 /* replicate k entries */
            CHOOSE(j, 0, MACHINES - 1); CHOOSE(k, 1, INDEX_OF(MINE)); CHOOSE(is_lost, 0, LOSSES); d_step {
            if
            :: j != i ->
                send(i, j, false);
                t = FOLLOWS(j, replica[i].term);
                if :: t -> follow(j, PREFIX(MINE, k)) :: else fi;
                if :: !is_lost && (t || replica[j].term > replica[i].term) -> send(j, i, false) :: else fi;
                if
                :: (t && !is_lost && !is_dropped && replica[i].role == LEADER && !RECOVERING(j)
                    && OF_MY_TERM.term[k] == replica[i].term) ->
                    replica[i].said[j] = (k > replica[i].said[j] -> k : replica[i].said[j]);
                    for (n : 2 .. INDEX_OF(MINE)) { commit_if_acknowledged(i, n) }
                :: else
                fi
            :: else
            fi
        }
        :: replica[i].role == LEADER && OF_MY_TERM.commit && HAS_ROOM(i) ->
            if
            :: d_step { append(i, VOTERS(MINE)) }                       /* write */
            :: CHANGES && VOTERS(MINE) & BIT(i) && VOTERS(MINE) == OF_MY_TERM.voters[OF_MY_TERM.commit] ->
                CHOOSE(j, 0, MACHINES - 1); d_step {                    /* add or remove a voter */
                t = VOTERS(MINE) ^ BIT(j);
                if
                :: j != i && COUNT(t) >= 3 && (t < VOTERS(MINE) || replica[i].said[j]) -> append(i, t)
                :: else
                fi
            }
            fi
        :: replica[i].role == LEARN || replica[i].role == ANNOUNCE ->   /* survey */
            CHOOSE(j, 0, MACHINES - 1); CHOOSE(is_lost, 0, LOSSES); d_step {
#ifdef WITHOUT_LEARNING_THE_INCARNATION
            if :: replica[i].role == LEARN -> announce(i) :: else fi;
#endif
            if
            :: j != i ->
                send(i, j, true);
                t = replica[i].role;
                if :: !is_lost -> send(j, i, false) :: else fi;
                if
                :: !is_lost && !is_dropped && replica[i].role == t ->
                    replica[i].said[j] = (replica[j].position + 1
                        + IS_READY * !RECOVERING(j) + IS_DAMAGED * replica[j].damaged);
                    conclude(i)
                :: else
                fi
            :: else
            fi
        }
        :: replica[i].role == COPY && MINE < replica[i].target ->
            if
            :: d_step { become(i, ANNOUNCE) }                           /* the source fell silent */
            :: CHOOSE(j, 0, MACHINES - 1); CHOOSE(k, 1, INDEX_OF(replica[j].position)); d_step {
                if                                                      /* fetch k entries */
                :: replica[j].position >= replica[i].target ->
                    send(i, j, false);
                    if :: !is_dropped -> send(j, i, false) :: else fi;
                    if
                    :: !is_dropped && replica[i].role == COPY -> merge(i, PREFIX(replica[j].position, k))
                    :: else
                    fi
                :: else
                fi
            }
            fi
#ifdef WITHOUT_COPYING
        :: replica[i].role == COPY -> d_step {
#else
        :: replica[i].role == COPY && MINE >= replica[i].target -> d_step {    /* seal */
#endif
#ifndef WITHOUT_MARKING_THE_TERM_AS_VOTED
            replica[i].voted = BIT(i);
#endif
            replica[i].word = 0;
            replica[i].damaged = false;
            replica[i].forgetful = false;
            become(i, FOLLOWER)
        }
#if WITNESSES
        :: LIES -> lie(i)
        :: OLD_NODE && i == 0 -> CHOOSE(j, 0, WITNESSES - 1); d_step {  /* retire a witness */
            for (n : 0 .. MACHINES - 1) { witness[j].left_out[n] = RETIRED }
            skip
        }
        :: !replica[i].is_old && !IS_WITNESSED(i) && (replica[i].role == CANDIDATE || replica[i].leaving
                || replica[i].role == LEARN || replica[i].role == ANNOUNCE) ->
            CHOOSE(j, 0, WITNESSES - 1); CHOOSE(is_lost, 0, LOSSES); d_step {
            ask_witness(i, j, is_lost);
            if
            :: IS_WITNESSED(i) && replica[i].role == CANDIDATE -> lead_if_elected(i)
            :: IS_WITNESSED(i) && RECOVERING(i) -> conclude(i)
            :: else
            fi
        }
        :: replica[i].role == LEADER && !replica[i].is_old && HAS_ROOM(i) && !replica[i].leaving ->
            CHOOSE(j, 0, MACHINES - 1); d_step {
            if
            :: AWAITED(MINE) & BIT(j) -> replica[i].leaving = BIT(j)    /* begin to leave j out */
            :: REJOINS && !replica[j].is_old && !(AWAITED(MINE) & BIT(j)) && !IS_ENDING(MINE) && OF_MY_TERM.commit ->
                append(i, VOTERS(MINE));
                AWAITED(MINE) = AWAITED(MINE) | BIT(j)
            :: else
            fi
        }
#ifdef WITHOUT_STORING_WHO_IS_LEFT_OUT
        :: replica[i].leaving && HAS_ROOM(i) -> d_step {
#else
        :: replica[i].leaving && HAS_ROOM(i) && IS_WITNESSED(i) -> d_step {
#endif
            append(i, VOTERS(MINE));
            AWAITED(MINE) = AWAITED(MINE) & ~replica[i].leaving;
            IN_SYNC(MINE) = IN_SYNC(MINE) & ~replica[i].leaving;
            replica[i].leaving = 0;
            replica[i].witnessed = 0;
            for (n : 2 .. INDEX_OF(MINE)) { commit_if_acknowledged(i, n) }
            skip
        }
        :: ENDINGS && replica[i].role == LEADER && !replica[i].is_old && HAS_ROOM(i) && AWAITED(MINE) -> d_step {
            append(i, VOTERS(MINE));                                    /* give the witnesses up */
#ifndef WITHOUT_COMMITTING_THE_END
            if :: OF_MY_TERM.is_ending[OF_MY_TERM.commit] -> AWAITED(MINE) = 0 :: else fi;
#else
            AWAITED(MINE) = 0;
#endif
            IS_ENDING(MINE) = true
        }
        :: CLEAN_STOPS && !replica[i].is_old && crashes < CRASHES && !RECOVERING(i) -> d_step {
            crashes++;
            crash(i, false);
            replica[i].parted_in = 1 + INCARNATION(replica[i].incarnations, i);
            image_of = BIT(i); image_term = replica[i].term; image_position = MINE;
            image_incarnations = replica[i].incarnations
        }
        :: image_of == BIT(i) && crashes < CRASHES -> d_step {          /* that disk is put back */
            may_forget(i, false);
            if
            :: counted ->
                crashes++;
                crash(i, false);
                replica[i].term = image_term; MINE = image_position; replica[i].voted = 0;
                replica[i].incarnations = image_incarnations;
                replica[i].parted_in = 1 + INCARNATION(image_incarnations, i);
                replica[i].damaged = false; replica[i].forgetful = true
            :: else
            fi
        }
#endif
        :: vouches < VOUCHES && elections < ELECTIONS && RECOVERING(i) -> d_step {
            vouches++;                      /* no term is yet past the count of elections plus one */
            elections++;
            for (n : 0 .. MACHINES - 1) { replica[n].word = (RECOVERING(n) -> elections + 1 : 0) }
            skip
        }
        :: SNAPSHOTS ->                     /* install what term t committed, whenever it arrives */
            CHOOSE(t, 2, ELECTIONS + 1); CHOOSE(k, 2, logs[t].commit); d_step {
            if
#ifdef WITHOUT_REFUSING_SNAPSHOTS_FROM_BEFORE_A_VOUCH
            :: k <= logs[t].commit ->
#else
            :: k <= logs[t].commit && (t >= replica[i].term || !MAY_BE_LOST(logs[t].term[k], replica[i].term + 1)) ->
#endif
                enter_term(i, t);
                if
#ifdef WITHOUT_KEEPING_THE_LOG_AFTER_A_SNAPSHOT
                :: replica[i].role != LEADER -> MINE = POSITION(logs[t].term[k], k)
#else
                :: replica[i].role != LEADER -> merge(i, POSITION(logs[t].term[k], k))
#endif
                :: else
                fi
            :: else
            fi
        }
        :: STRAYS ->                        /* entries from any leader there has been */
            CHOOSE(t, 2, ELECTIONS + 1); CHOOSE(k, 1, logs[t].last); d_step {
            if
            :: logs[t].last ->
                arrive(i, 0, t, 0, false);
                if :: FOLLOWS(i, t) -> follow(i, POSITION(logs[t].term[k], k)) :: else fi
            :: else
            fi
        }
        :: stray_from && stray_from != BIT(i) -> CHOOSE(is_lost, 0, LOSSES); d_step {
            do :: BIT(j) != stray_from -> j++ :: else -> break od;      /* a dead candidacy */
            arrive(i, COLUMN(j), stray_term, stray_incarnations, false);
            if
            :: MAY_VOTE(i, stray_from, stray_term, stray_position) ->
                replica[i].voted = stray_from;
                if :: !is_lost -> count_vote(j, i) :: else fi
            :: else
            fi
        }
        :: crashes < CRASHES && !IS_CALM ->
            if
            :: RESTARTS && replica[i].role != FOLLOWER -> d_step { crashes++; crash(i, true) }
            :: RESTARTS -> d_step { crashes++; crash(i, false) }        /* a reboot */
            :: POWER_CUTS && i == 0 -> d_step {
                crashes++;
                for (n : 0 .. MACHINES - 1) { crash(n, false) }
                skip
            }
            :: d_step {                                                 /* an empty disk */
                may_forget(i, true);
                if
                :: counted ->
                    crashes++;
                    crash(i, false);
                    replica[i].term = 0; MINE = 0; replica[i].voted = 0; replica[i].incarnations = 0;
                    lose_the_mark(i);
                    replica[i].damaged = true; replica[i].forgetful = true
                :: else
                fi
            }
            :: OLD_DISKS ->
               CHOOSE(t, 1, replica[i].term); CHOOSE(j, 1, t); CHOOSE(k, 1, logs[j].last);
               CHOOSE(is_lost, 0, (replica[i].incarnations != 0)); d_step {
                may_forget(i, false);       /* an old disk: term t, and any log of that time */
                if
                :: counted && logs[j].term[k] == j && t <= replica[i].term ->
                    crashes++;
                    crash(i, false);
                    replica[i].term = t; MINE = POSITION(j, k); replica[i].voted = 0;
                    replica[i].incarnations = (is_lost -> 0 : replica[i].incarnations);
                    lose_the_mark(i);
                    replica[i].damaged = false; replica[i].forgetful = true
                :: else
                fi
            }
            fi
        :: else
        fi;
        skip;
        d_step {
            print_state();
#if CHANGES && !CALM_UNTIL
            check_that_any_machine_may_fail();
#endif
            renumber(); i = 0; j = 0; k = 0; t = 0; is_lost = 0
        }
    }
    od
}
