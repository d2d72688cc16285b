# A stolen trustee can forge its copy of a region's deposits

**Fixed.** A region takes back only a state that one of its own nodes signed (`recovery/deposits/seals.py`), and three trustees store each change.
In a fleet of four sites or more, one trustee can no longer forge, hide or roll back a row. `tests/recovery/test_stolen_trustee.py` tries each.

**How it showed.** One trustee changed a rule for port 22 in its copy to ports 22 to 65535, and claimed a later revision than the
others. The region was then restored, and gave the wider rule as the tenant's own.

**Cause.** A region took the fullest copy whole. It heard from all trustees but one, and two stored each change, so an honest
change could also be in just one of the copies that it saw.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Believe only what two copies have | It loses a confirmed change when one trustee is cut, or else waits for that site. |
| Check each rule against the directory's marks | It loses confirmed rules if the directory's copies are lost too, and protects no other table. |
| Sign each row | A thief could leave rows out, or mix old and new ones. |
| Check signatures against the fleet map | The map goes back with the region, and forgets replaced machines. |
| Sign a running digest, and attach the certificate | It stops forgery. But a test still lost a confirmed rule, when the thief showed an older copy and the other holder was cut. |
| **The same, and three trustees store** | The trustees that show then include two that stored each change. |

## The seal

It covers the region's name, the set of trustees, the epoch, the revision, and a digest and the size of the rows. The digest is a product of hashes
modulo a prime, as in MuHash, so a batch costs only its own rows. An XOR or a short sum of hashes would be cheaper, but a thief could solve for
rows that match it. A new leader goes on from the seal that a trustee shows, once it has checked it. A whole copy is read from a frozen view.

A trustee with a wrong seal or wrong rows counts as having no copy, and one that refuses its rows counts as silent. The size ends an endless copy.

## Costs

A seal for a batch of two changed rows of 240 bytes took 82 µs of CPU (the mean of 2,000), and is about 1.3 kB. The leader makes one for each trustee.
A mint has no new round trip, but waits for the third quickest trustee and not the second. It goes on with two of five trustees cut, where it did with three.
So a region that is cut off with only its own sites gives nothing out in a fleet of three regions or more, where that began at five.
In a fleet of four with one site cut, [a second cut stopped it too](second-cut-stopped-a-small-fleet.md), which is mended.

## What is left

[The guarantees](../../docs/guarantees.md#access) have the limits. With three sites, a mint must go on without site A, and a restore without site B.
The thief C shows an old copy, and so does A. The region sees exactly that too if the mint never happened and C is honest.

A thief can slow a restore by sending its true rows slowly. A seal under an authority that has ended counts as no copy, so the leader signs again
when its certificate changes. `verification/recovery/deposits.pml` models sets of three, and no thief.
