# A cut site awaited a dead host after a power cut

**Found by** a model, reading the limits of 0.7.0, and then on real processes.

**How it showed.** A host died, the site was cut off, and its nodes lost power. Launches within a reserve then got 503 until the heal.

**Cause.** With no region to ask whether its disks had gone back, the site waited for every host.

**Fix.** A host that was down already is done without, once another host has shown no loss. It stays doubted, so a loss that it shows later is still acted on.

**Cost.** The site launches without knowing that host's later guests if the nodes' disks go back to a time when it was down, and no host that answers has seen more.
For that, each of those hosts must have been away ever since that time, or have gone back too. 0.7.0 refused then. The site notices when that host returns or the cut heals.

**Still open:** a host that dies in that same power cut is awaited until the heal or its fence. In one history it got guests, and the nodes' disks then went back to before.
In the other it got none. Every machine that answers holds the same in both, so a site that launches in the second launches in the first.

## Two tries that were undone

We did without that host on any other host's word. `test_disks_that_all_went_back_unannounced_are_noticed_with_no_region_either` then got 202 for a launch on a network whose addresses were all taken.

We then did without it once most hosts, and at least three, had shown no loss. We reasoned that all their disks would have had to go back with the nodes'. That was wrong, as a host shows only what it was told.
A model that tested the change on real processes, at a cut site of four hosts, needed no host's disk to go back:

| What the nodes' disks lost | The three hosts that answered |
|---|---|
| The last 0.2 s before the power cut | Were up, but had not saved a revision of that time |
| 8 s | Were off meanwhile |

Both times an ACTIVE server got 404, and its key made a second server, which was the third under a quota of two. 0.7.0 answers 503 in the first case, which is the one that we ran on it.
No number of hosts would help in that case. A refusal that a fence ends is better than those answers.

**A second reader's verdict: it holds,** as long as a site must boot guests on the only host that it can reach. That is the table's second row, which looks just like a power cut at the moment when the other hosts went off.
The first row could be mended, by holding each boot until another host has saved its revision. Doing without one silent host would then be safe, but a site with one host in reach could boot nothing.

**Tests**, in `tests/compute/test_restored_guests.py`. The second case of each is expected to fail.

- `test_a_cut_site_with_a_dead_host_launches_after_a_power_cut` shows the fix, and what is open.
- `test_hosts_that_missed_the_lost_writes_do_not_speak_for_a_silent_one` fails with either try, and shows the fix's cost.
