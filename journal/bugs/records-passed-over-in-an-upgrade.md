# A group that ran 0.6.0 lacked the tick and the quota class

Its rules for a restore and for confirming the class are superseded by [one rule for every new kind](old-leader-passed-sets-over.md#a-regions-restore).

**Decision.** Each new leader reads these two kinds of record from a region's log. A restore takes a site's lack of one for no evidence. The class cannot be set until the upgrade has ended.

**Result.** A site that is upgraded late signs good tokens at once, and a restore keeps the class (`tests/directory/test_passed_over.py`, `tests/operations/test_restored_quota_class.py`).

## The problem

A node of 0.6.0 moves past a log entry whose kind it does not know, and stores nothing. Its copy then claims to be complete. Two faults followed, and both were seen on real processes.

- **A restore erased the quota class.** It was set to 7 cores while three sites ran 0.6.0. After the upgrade, the region was restored and took its log back from one of them. New projects then got 4,000 cores, and the doctor found nothing.
- **A site that was upgraded late signed tokens that had already expired.** It had no tick, so it counted from 0 until the next one came. Every other site answered 401 to its logins, and it still accepted unsigned tokens itself. With real ticks that lasts up to five minutes, once the fleet has counted for 12 hours.

## Options

| option | verdict |
|---|---|
| The home logs the class again once the upgrade has ended | A site that was silent passes over that entry too. |
| A login asks the home when it has no tick | It puts the WAN into every login of an upgrade, and does nothing for the class. |
| An upgraded site reads the whole log again | It sends every record to every site, for the sake of a few. |
| Read the few records once, and store that this was done | A leader of 0.6.0 can follow a new one, and knows no such mark. |
| Each new leader reads them | **Chosen.** It is one small read at an election, and no request waits for it. |

That alone leaves a region that is lost before its sites are upgraded, as the sites that confirmed the class hold nothing. So the class is refused until the first tick.
A site that was silent can still return on 0.6.0, so such a site does not count among the copies that confirm a change of the class.
