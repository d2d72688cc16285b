# A site replays its archive by itself

**Decision.** A site that has gone back takes no client's change until it has compared its hosts' [archives](archives.md). If one is ahead, the leader stages that state, and every replica swaps it in at once, at the start of a new epoch.
Keepsakes, notes and adoption are deleted. [The manual](../../docs/internals/archives.md#the-way-back) has the rules.

**Result.** A restore from a file, an accepted loss and disks that go back unannounced all keep an unconfirmed move, a free port and a key. Listings have a fenced host's servers.
On real processes under load, all of a site's disks were rolled back by 30 launches, and none of 1,279 acknowledged changes was lost. That was one run.

## The problem

Only the operator's `skerry group restore SITE` replayed an archive. Every other way of going back rebuilt each kind of record from what hosts kept of it, so both mechanisms ran, and each launch paid for both.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| When does it run? | As a duty of a leader that serves, with clients' changes refused. | The first trial ran before the leader's first transaction. Then nobody could fence a silent host, which is the way out. |
| How does the state change? | It is stored under a hidden prefix, and swapped by the entry that begins an epoch. | The trial committed the difference in many entries. Readers had to be held, and watchers and the simulator's judge saw half-replayed states. |
| One epoch or two? | Two. The first belongs to the backup, and a replay begins another. | Keeping the first would need each service to know which of its rows and caches survive. Every service already copes with a new epoch. |
| What does a restore from an old file mean? | The site replays any newer archive over it, as it took newer servers from hosts before. | Refusing the file would break a runbook of 0.8.0. |
| Does a fence give an archive up? | Only with `--give-up-disks`. | My first rule took every fence for that word, and an old test showed a port lost that 0.8.0 had kept. My second spared one fenced host if two others had archives. Those can be old, if the site was down to that host, and another model's test lost a server so. |
| A host shows a loss after the site has taken changes | The later changes stay, and that host's newer guests are held with no record. | The two histories cannot be merged by key, as counts of room, quota and addresses differ in both. |
| When does a hold end after a power cut? | When every host is heard. After 5 s, also when the region and one host are. A site that is cut off waits until a change or an order needs it to end. | Waiting for every host would stop a cut site with one dead host. |
| Does going on cost a sweep? | No. A stream goes on across the new epoch, and a piece has that epoch only once it reaches the entry that began it. | Otherwise a holder that was far behind would outrank one that was not. |

The model's two missing rules are the hold, during which no archive is replaced, and the epoch that ends it. `tests/archive/test_replay.py` has a test of each.

## Costs

These are counts in the simulator, for the whole fleet. `python -m experiments.archives.costs` gives the last three rows, on the commits before and after the deletion.

| A life | bytecodes | messages | syncs |
|---|---|---|---|
| One agent, archives and keepsakes | 68,267 | 23.6 | 14.2 |
| Without keepsakes | 64,234 | 22.6 | 13.8 |
| And with `.seen` saved every 20 s where an archive has it | 64,203 | 22.6 | 13.6 |
| An agent on each of 40 hosts, keepsakes and no archives | 69,957 | 22.9 | 21.8 |
| The same with both | 81,298 | 27.3 | 26.2 |
| The same with archives alone | 74,700 | 25.8 | 18.3 |

Before archives, a life with one agent took 13.1 syncs. Half a sync is not won back: each of its two orders must be synced in the only archive before it is obeyed.
With an agent on each host, 7% of bytecodes are not won back, and 3% at the nodes. They are two exchanges for each batch of orders.

## Slow disks

The gate tried five spare hosts at a time, and each took a second to fail. Now all spares make a small write once the holders are 0.2 s late.
With 99 disks of 100 at 1.5 s a sync, the first boot waited 17 s, and now waits under 1.5 s. 0.8.0 waited for no disk. The second that is left is the time in which a disk may still answer.

## What failed

- A host's archive also shows how far its site had come. Hosts that share an agent attach in turn, so the later ones showed the site its own new entries, and a new site took that for a loss. An archive of the present epoch is now no evidence.
- A holder at first saved no `.seen` at all. A damaged archive then made its host look like an old copy, which the site refuses. It now saves one every 20 s.
- A change that gave no order, such as a rename, reached the archives only with a heartbeat, where its keepsake had gone at once. Such changes now call two archives.
- The simulator's check that archives catch up compared epochs, and passed at once after any power cut. It now compares revisions.
- The site's refusal of an agent was at first a 503, whose details a call to a group drops. So agents offered their archives 2 s late.

## What is left

1. A replayed site still treats each host as unheard until it attaches, so steps that were under way are dropped. A replay that heard every host could let them go on.
2. The comparison with guests, `networks/doubts.py`, `restored_members.py` and a short `lapses.py` stay, as a site can still go back with no archive. The last now only dates the gap.
3. Hosts' filters are not gated, so a replayed site cannot be sure of what they enforce. Its groups therefore admit no far members while their region is down.
4. An agent's report is archived with the next piece. A server that became ACTIVE in the last 2 s, on a host that is then fenced, comes back as a failed boot.
5. A replay changes the state under a running process. Duties start afresh, but other tasks of the leader may read before it and write after it. One exchange about ports did, and lost a port until it compared epochs. Others have only been tried in the simulator.
6. The swap copies the whole state in one step at each replica, as any new epoch does.
7. A life's last half a sync and 7% of bytecodes with an agent on each host. A removal could wait longer for a call that the archives get anyway, at the price of a later 404.
8. `verification/record` still judges a restored site by weaker checks, which a replay should let it drop.
