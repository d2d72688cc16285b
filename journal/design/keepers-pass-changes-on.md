# A silent home's keepers pass its changes on, under a region's signature

**Superseded** by [the gate at the trustees](directory-at-the-trustees.md).

**Decision.** A home's keepers are the sites where its nodes stand. A region signs each batch of that home's log that it sends to them, and they store
the last 4 MiB. A group that has had no word from the home for 2.5 s asks them for the confirmed batches that it lacks
(`directory/signed_batches.py`, `directory/passing_on.py`).

Other sites now [do the same when the keepers fail too](../bugs/revocation-died-with-its-keepers.md).

**Result.** In a real lab of six sites on a busy machine, the only region was killed straight after two edits of a flavor. In four runs, the last site showed the second edit after 2.3 to 2.6 s.

## The problem

A change is confirmed once half of the keepers have it. The feed pauses for 0.4 s after a batch, so the home could answer and die before any other group
had the change. Those sites then [showed the old record](../bugs/false-404-from-a-copy.md#a-site-never-got-the-change) for as long as it was down.

## Options

| Option | Verdict |
|---|---|
| Every answer waits for another region, or else every site | Built. It broke 73 rows of the table of waits. |
| Read a keeper's records as a log, as a restore does | Not built. A keeper's site certificate could then make anybody an admin. A site keeps no deletions, so one missed edit would also cost each reader a list of every record. |
| Believe what two keepers agree on | Not built. With two keepers, a confirmed change is at only one. |
| Sign each entry | Not built. A thief could leave one out, and the reader would settle past it for good. |
| Every site stores signed batches, and sites gossip | Built later, beside this. It would also cover the loss of all keepers, if the change entered elsewhere. But every site would store every batch twice while nothing is wrong. |
| **Sign whole batches, for the keepers only** | Chosen. To its reader, such a batch is a late answer from a region, which the log already had to bear. |

## What makes it safe

- **Only confirmed batches are passed on.** The first sketch passed on everything, and left the counting to the reader. But a restore may have heard two keepers that
  lack a change. If one of them then copied it from the third, half would hold it, and sites would show a change that the restore undoes.
- **Only whole batches are.** A log keeps just the last edit of a record. The confirmed part of a batch can thus lack an edit that an unconfirmed one replaced, and would take its reader past it.
- **The signature names how far the first reader was settled.** A reader that is further behind refuses the batch, so no gap or trimmed deletion is skipped.
- **Nothing crosses a restore,** as the reader may hold changes that it undid. Nor is a former home's log passed on, since all of it ends up marked as confirmed.

That a batch is confirmed is the keeper's own word. So a stolen keeper can have a genuine change shown before it is confirmed, or hold changes back, but can forge none.

## Load

While the home answers, nobody makes a further call. Each batch to a keeper carries a signature and a certificate, and adds one row to the transaction that stores it.

While it is silent, each group asks twice a second, or less often so that a keeper gets 100 calls a second from all sites and 100 from all regions.
At 5,000 sites a site's turn comes every 50 s. But the 250 regions' turns come every 2.5 s, and their feeds carry the change to the sites. Those are computed, and were not measured at that size.

No older mechanism could go. A change that ends access still waits until it has spread, since the keepers house the home's nodes and may fail with them.
Sites still poll the surviving replicas of other regions, which may hold a change that no keeper has.

## A reader that was half-way got stuck

The first version asked a keeper from where the copy was settled. A copy that had read part of a backlog from the home cannot settle before that backlog's end.
If the end was more than one answer away, the copy got the same first answer for as long as the home was down.
It now asks from the end of the signed batches that it has followed, as those prove that no restore or trim lies between. It still settles only at its horizon.

## What remains

No design helps if the silent groups were the only ones that held the change, or knew that it was confirmed. [The guarantees](../../docs/guarantees.md#3-a-cut-off-site-keeps-serving) list those two cases.
In the others, some site has the change but cannot prove it. A dearer design could close them, so they are a known issue. None of these designs was built.

| Case | What would close it | Has a failing test |
|---|---|---|
| The reader missed over 4 MiB, or a restore | The region signs a digest of all its records with each batch, so that a keeper can prove its whole copy. Any other bound only moves the case. | Yes, both |
| A batch went through a node of 0.6.0, or its signer has been revoked | The same digest, once a later batch is signed. | No |
| One batch has a confirmed edit and an unconfirmed one, and the other keepers are silent | The region signs the confirmed part too, and its log keeps the edits that unconfirmed ones replace. | No |

**Tests.** `tests/directory/test_passing_on.py`, `tests/directory/test_missed_changes.py` and `tests/lab/test_dead_home.py`.
