# A cut site awaits a dead host after a power cut

**Found by** a model, reading the limits of 0.7.0, and then on real processes. **It is open.** Four fixes each gave wrong answers, and were undone. The last was released in 0.8.0.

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
answered without acknowledged writes where 0.7.0 refused.

## The fourth try, in 0.8.0

Hosts that were off know nothing of that time, but an agent that runs is told of each write within 2 s. So the site does without a host that was down before, once every host that was up has been heard, and one of their agents
has run since before the site's first unsettled blackout. Its greeting already said when it first attached. A first draft compared that with the latest blackout, so a second power cut let a host speak for the first.

**Cost.** The site can still answer without lost writes, where 0.7.0 refused. It takes all of these: the site is cut, all its nodes' disks go back with no command, a down host returned in the lost time and is silent again,
and every other host missed that, one of them while it ran. We judged the old bug the worse, as a dead host, a cut and a reboot were enough for it.

We first wrote that a running agent misses it only if it is parted from every node. A second reader found more ways:

| The agent that kept running | Shown |
|---|---|
| Was parted from every node | In the simulator. It sees just what it would in a power cut of the nodes. |
| Was parted from the leader alone | In the simulator. Only the leader tells it a revision. A long pause should do the same. |
| Was in touch, but the down host returned in the last 2 s | On real processes. With under 0.2 s lost, an ACTIVE server got 404 and a launch 202 in three runs of five. One run of 0.7.0 answered 503 to both, and so did one with 3 s lost. |

The last is no wider than at a connected site, whose region is also up to 2 s behind. Telling every agent at once of each host's return would narrow it. That was not built, as it does not close it, and thousands of hosts may return together.

0.9.0 takes that exception out, and refuses as 0.7.0 did. A refusal ends with one fence, and a wrong 404 or a twin cannot be taken back.
**What that costs:** a cut site whose nodes all lose power launches nothing while any host is dead and unfenced, even one that died long before. Reads of known servers, stops and deletes go on.
Look at this again once a guest's entry is on two hosts before it boots, which is the first option below.

## What would tell the histories apart

**A second reader's verdict: it holds,** as long as a site must boot guests on the only host that it can reach. These options give that up, and neither was built.

| Option | Cost |
|---|---|
| Hold each boot until another host has saved its revision | A site with one host in reach boots nothing. |
| Take a host up again only once another has saved that | A mended host stays down while the others are dead, even at a site that has had no cut and no power cut. |

**Tests**, in `tests/compute/test_awaited_hosts.py`.

- `test_a_cut_site_with_a_dead_host_launches_after_a_power_cut_once_that_is_fenced` shows the refusal, and its end.
- `test_hosts_that_missed_the_lost_writes_do_not_speak_for_a_silent_one` fails with each of the four tries.
- `test_a_running_agent_shows_the_loss_of_a_down_hosts_return` fails with the fourth, for the last 2 s.
