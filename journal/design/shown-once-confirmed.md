# A site acts on a directory change at once, and shows it once it is confirmed

**Superseded** by [the gate at the trustees](directory-at-the-trustees.md).

**Decision.** Each home notes how far its log is [safely copied](confirm-once-copied.md), and every batch carries that sequence. A site that
applies a later entry keeps what the entry replaced. Reads are answered from the confirmed state. Tokens, logins and launches go by the newest,
and a 401 that only an unconfirmed change would cause becomes a 503.

**Result.** With two of a region's three sites down, five kinds of change got 504, and eleven reads at two sites gave the same bytes as before
(`tests/operations/test_unconfirmed_changes.py`). A change needs no further round trip. A site of the home's own region needs one more small
transaction for each batch, and can show a change a pause or two of the feed (0.4 s each) later. Other sites pay nothing, as what their region holds is
confirmed by that fact.

## The problem

Ansible and Terraform read before they write. After a delete that got 504, they found the user gone, and stopped. A logout or a new password that got
504 likewise made its own repeat fail with 401. If the region then lost its disks, the user, the token or the old password came back.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Pass a change on only once it is confirmed | A leaked token would work for as long as the copies are out of reach. The sites that confirm must hold it first anyway. |
| A read waits for the copies, as a refusal does | Three round trips for each read after a change, and no answer in a cut. |
| A read gets 503 while the site holds an unconfirmed change of that kind | A cut just after a new image would stop that site's lists of images until the heal. |
| **Keep what the change replaced** | Chosen. A cut site only looks as if it had been cut a moment sooner. |

What is kept is the store's own keys, index entries included, so one view of 40 lines serves every query. A deletion is a few bytes, but what it
replaces can be 64 kB. So a site takes only as much of a batch as fits a transaction, which [the horizon](../bugs/settled-past-a-skipped-change.md) makes safe.

Limits and reserves are read from their ledger, so the region holds such a read until the project's record is confirmed. If it cannot be, a read of
limits falls back on the site's confirmed copy, and a read of reserves gets 503 or the word of the reserve's own site.

A request with an ended token waits for the feed, and asks nobody. We had earlier rejected waiting there, because we assumed a call across the WAN.

## What we got wrong

- At first a change of the fleet map was unconfirmed too, and every tick cost each site a second write. No client
  reads either.
- The home first told its sites to catch up, as an entry site does. The entry site's own call then arrived in the middle of that round and waited
  for the next, which broke the table of waits. The home now only asks how far they have got.
- A restored home's sequence is past everything, including what it lost. So a source confirms nothing to a site until that site is past the restore's
  end. Otherwise an undone deletion would show between two batches.

## A read that met a second change

A read at the home waited once for a change to be confirmed, and was refused if it then met the next. While two admins kept changing a project's limit on real processes, 23 of 302 reads of its use
named healthy sites or got 503. A read may now begin further waits for 2 s, and none of 136 did either. Changes that overlap for longer than that still refuse it.
The test is `tests/quota/test_use_beside_limit_changes.py`.
- Only the home's feed told a site that a change was confirmed, so a dead home left the old record on show. The site now
  [finds that out itself](../bugs/false-404-from-a-copy.md#a-site-held-the-change-and-did-not-show-it).

## Changes that got 200 and did not show

Two recorded runs on real processes, with little idle CPU, each had a wrong read. In one, a project's edit did not show at its own node, 4 s after its region
had rebooted. In the other, a connected site showed the older value after 10 s, while one keeper was cut and another had stopped as the edit ended.
The rule now is that whoever confirms a change passes that fact on, and that the confirmed version stays available. There were five ways to break it.
Each has a test in `tests/operations/test_confirmed_changes_show.py`, which fails without its fix.

| Cause | Fix |
|---|---|
| The node had not heard of the restore, so it took its count of copies for void, fetched the record and answered. It never marked the change as confirmed. This fits the first run. | A change that has outlived a restore or a move goes through the whole confirmation again. |
| The home counted the copies itself, every 0.2 s. A keeper that stopped in between had been counted only by the entry node. This fits the second run. A limit had the same fault. | The last call, which asked the home about restores, is now a write that also tells it the count. |
| The home could die before its feed ran, along with one of the two keepers that held the change. | The entry node also tells the keepers, without waiting. A site in doubt takes the word of any keeper that knows. |
| The log keeps only a record's last change. A site that missed a confirmed edit, and then got a later one that had ended in 504, showed neither. | The home keeps a replaced entry, and sends it in its place, until its successor is confirmed. |
| A change of over 1,500 keys was shown only in part, as one step releases no more. | The node repeats the step. |

The 504 in the second run suggested the fourth cause. But that site had caught up with the home between the two edits, and still showed the old value.
Our first word to the keepers repeated an old mistake: a keeper that was behind a restore took it to cover an undone change. A keeper now takes it only if it is settled that far.

We did not build two other options. A home could learn the count from its sites' cursors, but that comes after the answer, and a cursor of 0.6.0 claims everything.
A home could refuse to edit a record whose last change is unconfirmed, but then a user could not be disabled while two keepers are away.

The price is one more small entry in the region's store for each change or refusal, and one call to each keeper. The home and the keepers take a site's word
for the count, since the holders that could prove it may be gone. So a stolen site can make a change show before it is safe. Signed receipts from the holders would prevent that, and are not built.

## What remains

- A login goes by the newest state, or a cut at the wrong moment would refuse both the old password and the new. So a login confirms nothing.
- Whatever a restore has found counts as confirmed at once. That region has just heard most of its sites, which copy it next.
- A transaction keeps replaced entries only for its first 2 MiB, so that a large cascade still fits. A site that missed one of the rest
  [refuses to show that record](../bugs/large-cascade-hides-a-record.md) until the cascade is confirmed.
- Nothing is held back until the upgrade from 0.6.0 has ended.
