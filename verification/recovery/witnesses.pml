/* What recovery.pml adds for a site with WITNESSES: src/skerry/store/witnesses/.
 *
 * Every commit, election and recovery involves all the awaited replicas, or else witnesses:
 * STORING of them for a commit or an election, and SHOWING for a recovery. Those are two and all,
 * or by default the majorities of a set that 0.7.0 named.
 * A replica's ticket is the index of the entry from which it has been awaited.
 * The founders begin awaited and in sync, but for those in LEFT_OUT (a set).
 * CLEAN_STOPS, REJOINS and ENDINGS, as 0 or 1, allow more. No second set of witnesses is modelled.
 * With LIES, witness 0 may at any time hide all that it was told, or make a term up. It cannot seal
 * that term, so the answer is dropped. SOUND_DISKS keeps the replicas' disks from forgetting.
 * If they may forget, those that store and those that show must share two witnesses.
 * With OLD_NODE, the first founder runs 0.6.0 and must be in LEFT_OUT. It awaits nobody, asks no
 * witness and is no evidence. Others vote for it only once the witnesses are given up or retired.
 * Each NEVER_* asserts that no replica resumes that way, so its violation shows that one does.
 */

#define AWAITED(p)   logs[TERM_OF(p)].awaited[INDEX_OF(p)]
#define IN_SYNC(p)   logs[TERM_OF(p)].in_sync[INDEX_OF(p)]
#define IS_ENDING(p) logs[TERM_OF(p)].is_ending[INDEX_OF(p)]

#ifdef WITHOUT_A_MAJORITY_OF_WITNESSES
#define STORING 1
#define SHOWING 1
#endif
#ifndef STORING
#define STORING (WITNESSES / 2 + 1)
#endif
#ifndef SHOWING
#define SHOWING (WITNESSES / 2 + 1)
#endif
#define IS_WITNESSED(i) (COUNT(replica[i].witnessed) >= (RECOVERING(i) -> SHOWING : STORING))

/* Past every ticket. */
#define RETIRED 7
#define IS_RETIRED(w) ((w) < WITNESSES && witness[(w) % WITNESSES].left_out[0] == RETIRED)
#ifdef WITHOUT_RETIRING_THE_WITNESSES
#define MAY_BACK_AN_OLD_NODE(j) true
#else
#define MAY_BACK_AN_OLD_NODE(j) (IS_ENDING(replica[j].position) && !AWAITED(replica[j].position) \
    || IS_RETIRED(0) + IS_RETIRED(1) + IS_RETIRED(2) + IS_RETIRED(3) >= STORING)
#endif

hidden int ticket, sound, is_proven;

inline find_ticket(its_log, who) {
    ticket = INDEX_OF(its_log);
    do
    :: ticket > 1 && logs[TERM_OF(its_log)].awaited[ticket - 1] & BIT(who) -> ticket--
    :: else -> break
    od
}

/* Leaves `counted` true only if each awaited replica has said at least `least`. */
inline await_all(i, least) {
    for (m : 0 .. MACHINES - 1) {
        counted = counted && (m == i || replica[i].is_old || !(AWAITED(replica[i].position) & BIT(m)) || replica[i].said[m] >= least)
    }
}

/* The entry that a leader has just appended says what the one before it did, and who is in sync. */
inline carry_over(t) {
    logs[t].awaited[logs[t].last] = logs[t].awaited[logs[t].last - 1];
    logs[t].is_ending[logs[t].last] = logs[t].is_ending[logs[t].last - 1];
    sound = logs[t].awaited[logs[t].last];
    for (m : logs[t].commit .. logs[t].last) { sound = sound & logs[t].awaited[m] }
    logs[t].in_sync[logs[t].last] = logs[t].in_sync[logs[t].last - 1] | sound
}

/* evidence.py. It reads `best`, `heard`, `ready` and `spoiled` as `conclude` has left them. */
inline weigh_evidence(i) {
    for (m : 0 .. MACHINES - 1) { heard = heard & ~(replica[m].is_old << m) }
    is_proven = best && IS_WITNESSED(i) && COUNT(heard & VOTERS(best)) >= QUORUM(VOTERS(best));
#ifndef WITHOUT_HEEDING_THE_END
    is_proven = is_proven && !IS_ENDING(best);
#endif
    sound = IN_SYNC(best) & VOTERS(best) & heard & ~spoiled;
#ifdef WITHOUT_COMMITTING_A_REJOIN
    sound = AWAITED(best) & heard & ~spoiled;
#endif
    for (m : 0 .. MACHINES - 1) {
        find_ticket(best, m);
        sound = (replica[i].left_out[m] >= ticket -> sound & ~BIT(m) : sound)
    }
    is_proven = is_proven && (sound & ready || COUNT(sound) >= QUORUM(VOTERS(best))
#ifdef WITHOUT_A_SECOND_DISK
        || sound
#endif
        || replica[i].is_whole && COUNT(VOTERS(best)) <= 4 && VOTERS(best) == VOTERS(replica[i].position)
            && COUNT(heard & ~spoiled & VOTERS(best)) >= QUORUM(VOTERS(best)))
}

/* A clean stop's mark stands only while no later incarnation is known. */
inline check_the_mark(i) {
#ifdef WITHOUT_WITHDRAWING_THE_MARK
    replica[i].is_whole = replica[i].parted_in != 0
#else
    replica[i].is_whole = replica[i].parted_in == 1 + INCARNATION(replica[i].incarnations, i)
#endif
}

inline lie(i) {
    if
    :: d_step {
        witness[0].term = 0; witness[0].incarnations = 0;
        for (m : 0 .. MACHINES - 1) { witness[0].left_out[m] = 0 }
        skip
    }
#ifdef WITHOUT_SEALS
    :: d_step { arrive(i, 0, ELECTIONS + 2, 0, true) }
#endif
    fi;
    assert(replica[i].term <= elections + 1)                /* some replica really had that term */
}

/* A witness keeps the highest of each number that it is told, and answers with all of them. */
inline ask_witness(i, w, is_lost) {
    witness[w].term = (replica[i].term > witness[w].term -> replica[i].term : witness[w].term);
#ifndef WITHOUT_INCARNATIONS_AT_WITNESSES
    witness[w].incarnations = witness[w].incarnations | replica[i].incarnations;
#endif
    for (m : 0 .. MACHINES - 1) {
        find_ticket(replica[i].position, m);
        if
        :: replica[i].leaving & BIT(m) && ticket > witness[w].left_out[m] -> witness[w].left_out[m] = ticket
        :: else
        fi
    }
    sound = replica[i].role;
    if :: !is_lost -> arrive(i, 0, witness[w].term, witness[w].incarnations, true) :: else fi;
    if
    :: !is_lost && replica[i].role == sound ->
        replica[i].witnessed = replica[i].witnessed | BIT(w);
        for (m : 0 .. MACHINES - 1) {
            if
            :: RECOVERING(i) && witness[w].left_out[m] > replica[i].left_out[m] ->
                replica[i].left_out[m] = witness[w].left_out[m]
            :: else
            fi
        }
    :: else
    fi
}
