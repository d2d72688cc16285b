# A cut site awaits a dead host after a power cut

**Found by** a model, reading the limits of 0.7.0, and then on real processes. **It is open.** Three fixes each gave wrong answers, and were undone.

**How it shows.** A host dies, the site is cut off, and its nodes lose power. Launches within a reserve then get 503 until the heal, or until that host is fenced.

**Cause.** With no region to ask whether its disks have gone back, the site waits for every host.

**Two histories.** The other hosts go off. In the first history, the silent host then got guests, and the nodes' disks went back to before that. In the second, the nodes lost power at that earlier moment.
Every machine that answers holds the same in both, so a site that launches in the second launches in the first. It makes no difference that the disks show the host as down, as its return can be among the lost writes.

## Three tries that were undone

We did without a host that died in the power cut, on any other host's word. `test_disks_that_all_went_back_unannounced_are_noticed_with_no_region_either` then got 202 for a launch on a network whose addresses were all taken.

We then did without it once most hosts, and at least three, had shown no loss. We reasoned that all their disks would have had to go back with the nodes'. That was wrong, as a host shows only what it was told.
A model that tested the change on real processes, at a cut site of four hosts, needed no host's disk to go back:

| What the nodes' disks lost | The three hosts that answered |
|---|---|
| The last 0.2 s before the power cut | Were up, but had not saved a revision of that time |
| 8 s | Were off meanwhile |

Both times an ACTIVE server got 404, and its key made a second server, which was the third under a quota of two. 0.7.0 answers 503 in the first case, which is the one that we ran on it.

For longest, we did without a host that was down before the power cut, and widened an exception in the guarantees to allow for it. The table's second row defeats that too, and the site then
answered without acknowledged writes where 0.7.0 refused. A refusal that a fence ends is better than those answers, so the rule and the guarantee are those of 0.7.0 again.

## What would tell the histories apart

**A second reader's verdict: it holds,** as long as a site must boot guests on the only host that it can reach. These options give that up, and neither was built.

| Option | Cost |
|---|---|
| Hold each boot until another host has saved its revision | A site with one host in reach boots nothing. |
| Take a host up again only once another has saved that | A mended host stays down while the others are dead, even at a site that has had no cut and no power cut. |

**Tests**, in `tests/compute/test_restored_guests.py`.

- `test_a_cut_site_with_a_dead_host_launches_after_a_power_cut` is expected to fail.
- `test_hosts_that_missed_the_lost_writes_do_not_speak_for_a_silent_one` fails with each of the three tries.
