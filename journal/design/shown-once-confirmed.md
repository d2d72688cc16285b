# A site acts on a directory change at once, and shows it once it is confirmed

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

## What remains

- A login goes by the newest state, or a cut at the wrong moment would refuse both the old password and the new. So a login confirms nothing.
- Whatever a restore has found counts as confirmed at once. That region has just heard most of its sites, which copy it next.
- Nothing is held back until the upgrade from 0.6.0 has ended.
