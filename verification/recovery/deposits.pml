/*
 * A region's trustees (recovery/deposits): whatever has counted is in the copy that it takes back.
 *
 * A state of the region is the set of gifts that it has made, one bit each. Two leaders' sessions
 * may be open at once, and a deposed one goes on sending what it had. The region may go back to any
 * earlier state, and forget who its trustees are. So may a trustee, which then knows only that it
 * had a blackout. A region that was left behind by a restore may go on giving.
 *
 * If too few copies count, the gifts in the mask PLANS must be in the fullest that is left, as no
 * site need know of them. The sites tell it the others, some time later.
 *
 * There are two sets of three trustees among four sites. Two store a gift, and two show a copy.
 */

#define SITES 4
#define IS_IN(site, set) ((set) == 1 && (site) < 3 || (set) == 2 && (site) > 0)
#define COUNT(of, set) ((set) == 1 -> of(0) + of(1) + of(2) : of(1) + of(2) + of(3))
#ifdef WITHOUT_TWO_STORING
#define TO_STORE 1
#else
#define TO_STORE 2
#endif
#define TO_SHOW 2
#ifndef PLANS
#define PLANS 1
#endif

typedef Deposit { byte set, gifts, through, fence, owner };
typedef Leader { byte id, epoch, revision, gifts, set, opened, stored, left, untold; bool is_ending };

Deposit held[SITES];
/* The present leader, and the one before it. */
Leader leaders[2];
byte counted, made, ids = 1, losses, elections, blackouts, reboots, moves;
/* The former leader still has a majority of its own. */
bool is_split;
Deposit image;
bool is_taking_back;
/* By set. Those at 0 are of all copies, whether or not they count. */
byte shown[3], best_gifts[3], best_through[3], asked;

#define me leaders[who]
#define present leaders[0]
#define BIT(n) (1 << (n))
#define CAN_COMMIT (who == 0 && !is_taking_back || who == 1 && is_split)
#define HAS_STORED(site) ((me.stored >> site) & 1)
#define HAS_LEFT(site) ((present.left >> site) & 1)

inline depose() {
    leaders[1].id = present.id; leaders[1].epoch = present.epoch; leaders[1].revision = present.revision;
    leaders[1].gifts = present.gifts; leaders[1].set = present.set; leaders[1].opened = present.opened;
    leaders[1].stored = present.stored; leaders[1].is_ending = present.is_ending; leaders[1].untold = present.untold;
    ids++; present.id = ids; present.opened = 0; present.stored = 0; present.left = 0; present.is_ending = false
}

inline send(who, site) {
    if
    :: d_step {
        (IS_IN(site, me.set) || MOVES && me.set) && me.epoch >= held[site].fence && held[site].owner != me.id ->
        held[site].fence = me.epoch; held[site].owner = me.id;
#ifdef WITHOUT_CONFIRMING_THE_LEAD
        me.opened = me.opened | BIT(site)
#else
        me.opened = (CAN_COMMIT -> me.opened | BIT(site) : me.opened & ~BIT(site))
#endif
    }
#ifdef WITHOUT_AWAITING_NEW_COPIES
    :: d_step {
        me.opened & BIT(site) && held[site].owner == me.id && held[site].set != me.set ->
        me.stored = me.stored | BIT(site)
    }
#endif
    /* A site outside the set is filled before it joins, and cleared after it has left. */
    :: d_step {
#ifndef WITHOUT_KEEPING_THE_OLD_COPY
        COUNT(HAS_STORED, me.set) >= TO_STORE &&
#endif
        who == 0 && me.opened & BIT(site) && held[site].owner == me.id && !IS_IN(site, me.set) ->
        held[site].set = 0; held[site].gifts = 0; held[site].through = 0
    }
    :: d_step {
        me.opened & BIT(site) && held[site].owner == me.id ->
        held[site].gifts = me.gifts; held[site].through = me.revision;
#ifdef WITHOUT_AWAITING_THE_SITES
        held[site].set = (me.is_ending || !IS_IN(site, me.set) -> 0 : me.set);
#else
        held[site].set = (me.is_ending || !IS_IN(site, me.set) || me.untold -> 0 : me.set);
#endif
        me.stored = me.stored | (IS_IN(site, me.set) -> BIT(site) : 0);
        me.left = (me.is_ending && who == 0 -> me.left | BIT(site) : 0)
    }
    fi
}

inline lead(who) {
    if
    :: d_step {
        CAN_COMMIT && made < GIFTS ->
        me.gifts = me.gifts | BIT(made); made++; me.revision++; me.stored = 0
    }
    :: d_step {
#ifdef WITHOUT_AWAITING_TRUSTEES
        who == 0 && !me.set && !is_taking_back ||
#endif
        me.set && COUNT(HAS_STORED, me.set) >= TO_STORE ->
        counted = counted | me.gifts;
        assert(is_taking_back || (counted & ~(present.gifts | present.untold)) == 0)
    }
    :: send(who, 0) :: send(who, 1) :: send(who, 2) :: send(who, 3)
    fi
}

inline compare(site, among) {
    if
    :: held[site].through >= best_through[among] ->
        best_through[among] = held[site].through; best_gifts[among] = held[site].gifts
    :: else
    fi
}

inline ask(site) {
    d_step {
        is_taking_back && !(asked & BIT(site)) ->
        asked = asked | BIT(site);
#ifndef WITHOUT_THE_FENCE
        held[site].fence = present.epoch;
#endif
        held[site].owner = 0;
        compare(site, 0);
        if
        :: held[site].set -> shown[held[site].set]++; compare(site, held[site].set)
        :: else
        fi
    }
}

inline take(found) {
    present.set = found; present.gifts = (found -> best_gifts[found] : best_gifts[0] & PLANS);
    present.untold = (found -> 0 : counted & ~PLANS);
    assert((counted & ~(present.gifts | present.untold)) == 0);
    is_taking_back = false; asked = 0; best_gifts[0] = 0; best_through[0] = 0;
    shown[1] = 0; best_gifts[1] = 0; best_through[1] = 0;
    shown[2] = 0; best_gifts[2] = 0; best_through[2] = 0
}

inline doubt(site) {
#ifdef WITHOUT_KEEPING_A_DOUBTED_COPY
    held[site].gifts = 0; held[site].through = 0;
#endif
    held[site].set = 0; held[site].owner = 0
}

init {
    d_step { present.id = 1; present.set = 1 };
    do
    :: lead(0)
    :: lead(1)
    :: d_step { !is_taking_back && elections < ELECTIONS -> elections++; depose(); is_split = false }
    :: d_step { present.set && !present.is_ending && moves < MOVES -> moves++; present.is_ending = true }
    :: d_step {
#ifdef WITHOUT_ENDING_THE_OLD_SET
        present.is_ending ->
#else
        present.is_ending && COUNT(HAS_LEFT, present.set) >= TO_STORE ->
#endif
        present.set = 3 - present.set; present.revision++;
        ids++; present.id = ids; present.opened = 0; present.stored = 0; present.left = 0; present.is_ending = false
    }
    :: d_step { !present.set && !is_taking_back -> present.set = 1 }
    :: d_step {
        !is_taking_back && losses < LOSSES ->
        losses++; depose(); is_split = present.set != 0; is_taking_back = true;
        present.epoch = losses; present.revision = 16 * losses; present.gifts = 0; present.set = 0
    }
    :: ask(0) :: ask(1) :: ask(2) :: ask(3)
    :: d_step { is_taking_back && shown[1] >= TO_SHOW -> take(1) }
    :: d_step { is_taking_back && shown[2] >= TO_SHOW -> take(2) }
    /* Too few copies count. It outwaits what is under way, and hears the rest from every site. */
    :: d_step {
        is_taking_back && asked == BIT(SITES) - 1 && shown[1] < TO_SHOW && shown[2] < TO_SHOW ->
        leaders[1].stored = 0; take(0)
    }
    :: d_step {
        present.untold && !is_taking_back ->
        present.gifts = present.gifts | present.untold; present.untold = 0; present.revision++; present.stored = 0
    }
#ifdef REBOOTS
    /* Every site loses its power, and keeps its disks. */
    :: d_step { reboots < REBOOTS -> reboots++; doubt(0); doubt(1); doubt(2); doubt(3) }
#endif
#ifdef BLACKOUTS
    /* The second site is in both sets. A fence that went back stops no region that still runs. */
    :: d_step {
        blackouts < BLACKOUTS ->
        image.set = held[1].set; image.gifts = held[1].gifts; image.through = held[1].through;
        image.fence = held[1].fence
    }
    :: d_step {
        blackouts < BLACKOUTS ->
        blackouts++; is_split = false; held[1].fence = image.fence; held[1].owner = 0;
        held[1].set = image.set; held[1].gifts = image.gifts; held[1].through = image.through;
#ifndef WITHOUT_DOUBT_AFTER_A_BLACKOUT
        doubt(1);
#endif
        image.set = 0; image.gifts = 0; image.through = 0; image.fence = 0
    }
#endif
    od
}
