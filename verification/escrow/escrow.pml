/*
 * The escrow protocol of src/skerry/quota: one ledger, one pool and two sites.
 *
 *   ledger --> site 0        Site 0 borrows over two edges, as every site may.
 *   ledger --> site 1
 *   ledger --> pool --> site 0
 *
 * Policy is left out: any grant, trim or poll may happen at any time. Each atomic block is one
 * transaction. Each direction of an edge has a slot that keeps a note for as long as it likes and may
 * deliver it any number of times; a note may also be delivered at once, overtaking the one in the
 * slot. That gives loss, delay, repeats and reordering.
 *
 * Stamps are only ever compared, so the model keeps the comparisons and not the numbers: whether a
 * stored note has been overtaken, and whether it belongs to the recall that its lender awaits.
 *
 * Each -D BUG_... removes one rule, and must make an assertion fail.
 */

#ifndef LIMIT
#define LIMIT 2         /* the limit at the start */
#endif
#ifndef GRANTS
#define GRANTS 3        /* rights granted over all edges in one run; totals only rise */
#endif
#ifndef DELAYS
#define DELAYS 1        /* notes that are kept for later in one run */
#endif

#define TO_SITE0 0
#define TO_SITE1 1
#define TO_POOL 2
#define POOL_TO_SITE0 3
#define EDGES 4

typedef Note {
    bit exists;
    bit overtaken;      /* its receiver has heard a later stamp */
    bit recall;         /* a notice that is a recall, or a report that answers one */
    bit current;        /* ...and that recall is one that its lender now awaits */
    bit drain;
    byte granted;
    byte returned;
    byte of_pool;       /* in an answer: see says_of_pool */
    byte of_ledger
};

byte lender_granted[EDGES], lender_returned[EDGES];
byte holder_granted[EDGES], holder_returned[EDGES];
bit draining[EDGES];    /* at the holder */
bit awaited[EDGES];     /* at the lender: its poll has no answer from this holder yet */
Note notice[EDGES], report[EDGES];

byte used[2];
byte pinned;            /* of site 0's use, what counted against the pool at its last notice */
byte limit = LIMIT, enforced = LIMIT;
bit polling;            /* the ledger */
bit pool_polling, pool_current;
byte grants, delays;
byte said_of_pool[EDGES], said_of_ledger[EDGES];   /* at the lender: from the last answer */

/* Not part of the protocol: the most that each site has used at once since the poll began. */
byte peak[2];

#define lent(e) (lender_granted[e] - lender_returned[e])
#define held(e) (holder_granted[e] - holder_returned[e])
#define out (lent(TO_SITE0) + lent(TO_SITE1) + lent(TO_POOL))
#define overdrawn (out > limit)
#define site_of(e) (e == TO_SITE1 -> 1 : 0)
#define idle(s) ((s == 0 -> held(TO_SITE0) + held(POOL_TO_SITE0) : held(TO_SITE1)) - used[s])
#define pool_reserve (held(TO_POOL) - lent(POOL_TO_SITE0))
#define least(a, b) ((a) < (b) -> (a) : (b))
#define most(a, b) ((a) > (b) -> (a) : (b))
#define on_pool (most(least(least(pinned, held(POOL_TO_SITE0)), used[0]), used[0] - held(TO_SITE0)))
#define in_use(e) (e == TO_SITE1 -> used[1] : (e == TO_SITE0 -> used[0] - on_pool : on_pool))
#define spare(e) (e == TO_POOL -> pool_reserve : held(e) - in_use(e))
/* What an answer says of site 0's returns. The pool adds 1 to its own count, or says 0 if it has lent nothing. */
#define pool_has_lent(e) (e == TO_POOL && lent(POOL_TO_SITE0) > 0)
#define says_of_pool(e) ((e == TO_SITE0) * holder_returned[POOL_TO_SITE0] + pool_has_lent(e) * (lender_returned[POOL_TO_SITE0] + 1))
#define says_of_ledger(e) ((e == POOL_TO_SITE0) * holder_returned[TO_SITE0] + pool_has_lent(e) * said_of_ledger[POOL_TO_SITE0])
#ifdef BUG_RETURN_TO_POOL_UNSEEN
#define pool_is_outdated 0
#else
#define pool_is_outdated (said_of_pool[TO_POOL] > 0 && said_of_pool[TO_SITE0] >= said_of_pool[TO_POOL])
#endif
#ifdef BUG_RETURN_TO_LEDGER_UNSEEN
#define site_is_outdated 0
#else
#define site_is_outdated (said_of_ledger[TO_POOL] > lender_returned[TO_SITE0])
#endif
#define all_answered (polling && !awaited[TO_SITE0] && !awaited[TO_SITE1] && !awaited[TO_POOL])
#define lender_drains(e) (e == POOL_TO_SITE0 -> draining[TO_POOL] : overdrawn)

inline clear(n) {
    n.exists = 0; n.overtaken = 0; n.recall = 0; n.current = 0;
    n.drain = 0; n.granted = 0; n.returned = 0; n.of_pool = 0; n.of_ledger = 0
}

inline pin(e) {
    pinned = (e == TO_SITE0 || e == POOL_TO_SITE0 -> on_pool : pinned)
}

inline give_back(e) {
    holder_returned[e] = holder_returned[e] + spare(e)
}

/* From now on only an answer to a later recall counts. */
inline expect(e) {
    awaited[e] = 1;
#ifndef BUG_OLD_ANSWER_COUNTS
    notice[e].current = 0;
    report[e].current = 0;
    pool_current = (e == TO_POOL -> 0 : pool_current)
#endif
}

inline settle() {
    enforced = (overdrawn -> enforced : limit)
}

inline end_poll() {
    polling = 0; peak[0] = 0; peak[1] = 0;
    said_of_pool[TO_SITE0] = 0; said_of_pool[TO_POOL] = 0; said_of_ledger[TO_POOL] = 0;
    awaited[TO_SITE0] = 0; awaited[TO_SITE1] = 0; awaited[TO_POOL] = 0
}

inline hear_report(e, total_granted, total_returned, is_overtaken, is_answer, to_pool, to_ledger) {
    if
    :: is_answer && awaited[e] ->
       awaited[e] = 0; said_of_pool[e] = to_pool; said_of_ledger[e] = to_ledger
    :: else
    fi;
    if
#ifdef BUG_AMOUNTS_NOT_TOTALS
    :: total_returned > 0 && lent(e) > 0 -> lender_returned[e]++
#else
    :: !is_overtaken -> lender_returned[e] = most(lender_returned[e], total_returned)
#endif
    :: else
    fi;
    settle()
}

inline send_report(e, answers, is_current) {
    if
    :: hear_report(e, holder_granted[e], holder_returned[e], 0, (answers && is_current), says_of_pool(e), says_of_ledger(e));
       report[e].overtaken = report[e].exists
    :: delays < DELAYS ->
       delays++;
       clear(report[e]);
       report[e].exists = 1; report[e].recall = answers; report[e].current = (answers && is_current);
       report[e].granted = holder_granted[e]; report[e].returned = holder_returned[e];
       report[e].of_pool = (answers && is_current -> says_of_pool(e) : 0);
       report[e].of_ledger = (answers && is_current -> says_of_ledger(e) : 0)
    :: skip
    fi
}

inline spend(s) {
    used[s]++;
    peak[s] = (polling -> most(peak[s], used[s]) : 0);
    /* No launch takes the project past the limit that is said to be enforced. */
    assert(used[0] + used[1] <= enforced)
}

inline hear_notice(e, total_granted, is_recall, is_current, is_draining) {
    pin(e);
#ifdef BUG_RECALL_WITHOUT_GRANTED
    holder_granted[e] = (is_recall -> holder_granted[e] : most(holder_granted[e], total_granted));
#else
    holder_granted[e] = most(holder_granted[e], total_granted);
#endif
    draining[e] = is_draining;
    if
    :: e == TO_POOL ->
        if
        :: is_recall && !pool_polling ->
            pool_polling = 1; pool_current = is_current;
#ifndef BUG_POOL_ANSWERS_ALONE
            if
            :: lent(POOL_TO_SITE0) > 0 -> expect(POOL_TO_SITE0)
            :: else
            fi
#endif
        :: !is_recall -> pool_polling = 0; pool_current = 0; awaited[POOL_TO_SITE0] = 0
        :: else     /* a poll is under way; the ledger repeats its recall */
        fi
    :: else ->
        /* Launches that were waiting run first. */
        do
        :: idle(site_of(e)) > 0 && (is_recall || !is_draining) -> spend(site_of(e))
        :: break
        od;
        if
#ifndef BUG_ANSWER_FOR_ONE_EDGE
        :: is_recall && e == TO_SITE0 ->
            holder_returned[e] = holder_returned[e] + least(held(e), idle(0))
#endif
        :: else -> if :: is_recall || is_draining -> give_back(e) :: else fi
        fi;
        if
        :: is_recall -> send_report(e, 1, is_current)
        :: else
        fi
    fi
}

inline start_poll() {
    polling = 1; peak[0] = used[0]; peak[1] = used[1];
    if :: lent(TO_SITE0) > 0 -> expect(TO_SITE0) :: else fi;
    if :: lent(TO_SITE1) > 0 -> expect(TO_SITE1) :: else fi;
    if :: lent(TO_POOL) > 0 -> expect(TO_POOL) :: else fi
}

#ifdef BUG_POOL_LENDS_DURING_POLL
#define pool_may_lend (!draining[TO_POOL])
#else
#define pool_may_lend (!draining[TO_POOL] && !pool_polling)
#endif

/* Everything that can happen on one edge. */
proctype edge(byte e) {
    bit drain;
end:
    do
    :: atomic {     /* grant one right */
        grants < GRANTS && (e == POOL_TO_SITE0 -> (pool_may_lend && pool_reserve > 0) : out < limit) ->
        grants++;
        lender_granted[e]++;
#ifndef BUG_GRANT_NEEDS_NO_ANSWER
        if
        :: e != POOL_TO_SITE0 && polling -> expect(e)
        :: else
        fi
#endif
       }
    :: atomic {     /* a notice that arrives at once */
        lender_granted[e] > 0 ->
        notice[e].overtaken = notice[e].exists;
        drain = lender_drains(e);
        hear_notice(e, lender_granted[e], awaited[e], awaited[e], drain);
        drain = 0
       }
    :: atomic {     /* a notice that is delayed */
        lender_granted[e] > 0 && delays < DELAYS ->
        delays++;
        clear(notice[e]);
        notice[e].exists = 1; notice[e].granted = lender_granted[e];
        notice[e].recall = awaited[e]; notice[e].current = awaited[e];
        notice[e].drain = lender_drains(e)
       }
    :: atomic {     /* ...and arrives, perhaps not for the first time */
#ifdef BUG_OVERTAKEN_NOTICE_OBEYED
        notice[e].exists ->
#else
        notice[e].exists && !notice[e].overtaken ->
#endif
        hear_notice(e, notice[e].granted, notice[e].recall, notice[e].current, notice[e].drain)
       }
    :: atomic {     /* a trim; it comes in a notice, so the site has just pinned its use */
        spare(e) > 0 ->
        pin(e);
        holder_returned[e]++
       }
    :: atomic {
        holder_returned[e] > lender_returned[e] -> send_report(e, 0, 0)
       }
    :: atomic {
        report[e].exists ->
        hear_report(e, report[e].granted, report[e].returned, report[e].overtaken, report[e].current, report[e].of_pool, report[e].of_ledger)
       }
#ifdef BUG_RECLAIM_ON_A_TIMER
    :: atomic {
        awaited[e] -> lender_returned[e] = lender_granted[e]; awaited[e] = 0
       }
#endif
    od
}

proctype site(byte s) {
end:
    do
    :: atomic { idle(s) > 0 -> spend(s) }
    :: atomic {     /* delete */
        used[s] > 0 ->
        used[s]--;
#ifndef BUG_FREED_RIGHTS_STAY
        if :: draining[s] -> give_back(s) :: else fi;
        if :: s == 0 && draining[POOL_TO_SITE0] -> give_back(POOL_TO_SITE0) :: else fi
#endif
       }
    od
}

proctype pool() {
end:
    do
    :: atomic {     /* its sites have answered, so it answers */
        pool_polling && !awaited[POOL_TO_SITE0] ->
        pool_polling = 0;
        give_back(TO_POOL);
        send_report(TO_POOL, 1, pool_current);
        pool_current = 0; said_of_ledger[POOL_TO_SITE0] = 0
       }
    :: atomic {     /* a new leader forgets the poll */
        pool_polling -> pool_polling = 0; pool_current = 0; awaited[POOL_TO_SITE0] = 0
       }
    od
}

proctype ledger() {
end:
    do
    :: atomic { !polling -> start_poll() }
    :: atomic { polling -> end_poll() }     /* given up, or forgotten by a new leader */
    :: atomic { all_answered && pool_is_outdated -> expect(TO_POOL) }
    :: atomic { all_answered && site_is_outdated -> expect(TO_SITE0) }
    :: atomic {
        all_answered && !pool_is_outdated && !site_is_outdated ->
        /* A 403 is true: no site counts for more than it used at one moment since the poll began. */
        assert(out <= peak[0] + peak[1]);
        enforced = limit;
        end_poll()
       }
    :: atomic {     /* lower the limit */
        limit > 0 ->
        limit--;
        settle();
#ifndef BUG_POLL_SURVIVES_LOWERING
        end_poll()
#endif
       }
    od
}

init {
    atomic {
        run edge(TO_SITE0); run edge(TO_SITE1); run edge(TO_POOL); run edge(POOL_TO_SITE0);
        run site(0); run site(1); run pool(); run ledger()
    }
}
