# Repairs among the simulator's faults

**Decision.** The whole-fleet simulation has an operator who runs the real repairs during its faults, and its checks
follow each restore.

**Result.** It found the eight faults below, most of them after a restore. The one marked as open was closed by
[eras](quota-eras.md).

Each repair had tests of its own, on a quiet fleet or with one chosen interruption. None ran in a
storm, and the backups in those tests were taken while every server was at rest.

## How

The whole-fleet scenario now has an operator, who runs the functions of `node/repair/` against a
register in memory: vouch, vouch with an accepted loss, restore of a site or a region, replace, add
and remove, and retire. Calling the store's primitives directly would have been shorter, but the
order of the steps, and running a command again after it gives up, are what a storm tests.

Turning checks off after a restore would also have been shorter. Instead the true log goes back to
the backup, and the difference says exactly which servers, keys and flavors are excused. A server
that the restore changed counts against quota by its real guest, which is how the last bug below showed.
Quota is judged from the admin's calls and their answers, with no look at its own records.

## What it found

Seeds are of the code at the time, and a later version takes them elsewhere.

| seed | what happened | fix | test |
|---|---|---|---|
| 103, 104 | A site restored in `VERIFY_RESIZE` believed its record. A server deleted since became `ACTIVE` with no guest. A move reverted since could confirm itself, and destroy the only guest | Comparing settles the move where the guest is. Any other move is compared again when it ends | `tests/compute/test_restore.py`, the two tests in mid-move |
| 2087, 2173 | A server that a restore brought back kept its claim on a host that had been filled since. Its next instruction overcommitted the host | It gives up the claim | `test_a_server_that_a_restore_brings_back_cannot_boot_into_room_that_was_sold_since` |
| 41, 51 | A restored region had forgotten an affinity group's site, and gave it another | It asks every site before it pins any group | `tests/compute/test_restored_pins.py` |
| 5086 | A site missed the addition of a region's node, which then led. Only the leader answered polls, so the site could never learn of it | A follower passes on what it has | `tests/directory/test_new_leader.py` |
| 21, 5039 | An endpoint knew of a retirement before its index, and listed that site's rows under an age that left the site out | It drops them | `test_retired_site_is_not_listed_from_an_index_that_has_yet_to_hear_of_that` |
| 7710022 | A replica that was stopped for a restore still answered 404 for a deletion that the restore undid | A held replica vouches for nothing | the seed only |
| 21, 2093 | **Open.** A restored site returns its rights before its agents have reported the guests that the backup does not know, so other sites spend them again | None yet | `test_a_restored_site_keeps_the_rights_of_guests_that_its_agent_has_yet_to_report`, expected to fail |

The first fix for seed 103 only compared again after the move. Seed 104 showed that this was too
late, since the confirmation that ends the move is what destroys the guest.

Four failures were the scenario's own. Its agents did not take the map, its operator removed the node
that had signed the admin's token, and ignored the advice to run `skerry group refresh`. And the load
ran until the last repair ended, which a replica with a window of 1,000 bytes never caught up with.

## A move that the backup caught under way

Seed 77000046 showed a server as resized while its guest had the old size: the backup had caught the resize under way,
and it was reverted afterwards. Only moves at rest had been settled. A test of the neighbouring cases was worse. A
restored migration stopped the live guest, booted another at its target, and then confirmed the live one away. A newer
guest at the source now ends the move there, and the target boots nothing until the source has reported
(`tests/compute/test_restored_moves.py`).
