# Hosts keep the site's log

**Decision.** A site's leader streams its committed log, sealed, to up to six hosts, on the exchanges that agents make anyway. No order reaches an agent, and no
address or port leaves the site, until two of those archives have its entry. `skerry group restore SITE` replays the newest of them. [The manual](../../docs/internals/archives.md) has the rules.

**Result.** With one agent for the site, a life costs 2.6% more bytecodes, 2.2 more syncs and no more messages. With an agent on each of 40 hosts, it costs 15% more bytecodes, and 11% more at the nodes.
Those figures are of archives beside keepsakes and notes. [A later entry](replaying.md) has the site's own replay, the deletion of both, and today's costs.

## The problem

A restored site serves while it rebuilds each kind of record from its hosts' keepsakes and notes. That design bred 72 of the 555 recorded bugs, and every new kind of
record needs its own way back. A site whose whole log is on its hosts needs only one.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How is an archive compacted? | A sweep of the keys rides in the same stream as the entries. | A separate snapshot would stop an archive from counting while it loads, or need two streams. |
| One stream, or one for each holder? | One each, cut from the log in memory. A holder's request names its last piece, so nothing is resent or buffered. | Shared pieces are sealed once, but need a ring of them, and a second way for a holder that is behind a new leader. |
| What is signed? | Each leader's key, once. A piece costs one AES-GCM call. | A signature on every piece proves no more, as no host has the key. |
| To whom is the key sealed? | The nodes' token keys, and the fleet's authority, whose public key every node has already. | A key of its own would have to be published, and an upgraded fleet would have no archive until it was. |
| Who are the holders? | The leader's own choice, kept nowhere. A new leader prefers those whose archives it can continue. | A stored set would let a restore hear only six hosts, but that set is in the state that was lost. |
| How does a new leader know that an archive is of its history? | Its log has that run's random number, and the entry's term. | The term and index alone are used again after all disks have gone back. The model breaks without the run. |
| An order for the only host in reach | It goes with its piece, and the agent stores that first. | Calling the archive first would double that site's exchanges. |
| Orders that are due when a host attaches | The attach waits, and the agent polls for pieces meanwhile. | An agent cancels whatever the attach's reply leaves out, so orders cannot be held back from it. |
| Compression | None. A life is about 4 kB, on a LAN. | A hub's parent may want it. |

## Costs

These are counts in the simulator ([counted ceilings](counted-ceilings.md)), for the whole fleet, with the site's nodes in brackets.

| One agent for 40 hosts, three seeds | bytecodes | messages | syncs | wake-ups |
|---|---|---|---|---|
| A life before | 74,373 | 23.9 | 13.1 | 61.0 |
| A life with archives | 76,333 | 24.2 | 15.3 | 64.6 |
| A burst of 24 before | 884,189 | 204.0 | 36.5 | 201.6 |
| A burst with archives | 886,926 | 204.3 | 42.6 | 208.1 |

A lab runs one agent for each site, so its figures have this lower cost. A real site has the next one.

| An agent on each of 40 hosts, one seed | a life's bytecodes | its messages | a burst's bytecodes | its messages |
|---|---|---|---|---|
| No archives | 76,758 (59,603) | 22.5 | 974,000 (794,172) | 270.7 |
| As shipped | 88,642 (66,009) | 28.1 | 1,036,336 (848,297) | 287.4 |
| Without the 0.1 s that a removal waits | 91,180 (67,997) | 30.4 | 1,054,141 (862,213) | 297.0 |
| Calling all six archives, not two | 107,935 (76,039) | 41.5 | 1,058,727 (859,681) | 304.1 |
| Without the 20 ms between calls | 88,876 (66,256) | 28.1 | 1,034,975 (844,473) | 284.6 |

`python -m experiments.archives.costs` counts these. An idle site costs the same in every row.

The gap between calls pays only at a steady high rate. This is `benchmarks.lives --agent-a-host --per-s 400`, with 400 agents, in three runs on a machine that was busy with other work:

| | the leader's µs a life | launch p99, ms |
|---|---|---|
| No archives | 1,148; 1,115; 1,227 | 8.3; 8.3; 8.4 |
| As shipped | 1,192; 1,188; 1,282 | 8.8; 8.7; 9.1 |
| Without the 20 ms between calls | 1,433; 1,384; 1,473 | 8.6; 8.4; 8.6 |

No 202 waits for an archive, but at a busy leader it can queue behind a piece. `benchmarks/hot_site.py` runs its agents without disks, so it shows none of this.

On real processes and that busy machine, `skerry group restore` took 11.8 s for an empty site, and 8.0 s for one of 200 hosts and a 12 MB archive, once each. The replay was done 1.8 s and 2.4 s in. The rest is the nodes' check and restart.

The least that the gate can cost is two exchanges and two syncs for each batch of orders. A lone life has two batches, so 8 messages and 4 syncs. It takes fewer only because a heartbeat sometimes brings a removal's entry.

## The model

`verification/recovery/archives.pml` takes the replicas as one sound log. One host may lose its disk or be given up.

| Hosts | Entries | Faults | States |
|---|---|---|---|
| 3 | 1 | an election, cuts, a restore | 4.1 million |
| 3 | 2 | two restores | 1.7 million |
| 2 | 2 | an election, cuts, two restores | 1.3 million |
| 3 | 2 | all nodes' disks go back, and a restore | 5.5 million |
| 2 | 2 | the same, with cuts | 0.9 million |

Three hosts with two entries, cuts and an election did not end within a minute. Ten variants must fail: one archive, no sync before the confirmation, obeying before storing, not hearing every host,
dropping the whole archive at a fresh start, no epochs, owing what passed on one archive, no runs, and the two below.

The model found two rules that the design lacked. Both have [since been built](replaying.md), and the two searches with rollbacks are of the design with them.

1. After all disks have gone back, a site must stream to no host until it has compared every host's archive with its log. Otherwise the first host gets a second history of the same epoch, which can be
   longer than the true one. My first rule compared each host only before streaming to that host.
2. A site that goes on without a host after a power cut must outrank whatever that host holds. Otherwise a later restore can take that host's longer, abandoned history.

## A first trial of a site that replays by itself

`experiments/archives/replaying.py`, as of commit 25c7dd2a, added this from outside, in the simulator. After a blackout, a new leader hears its hosts' archives before its first transaction. If one is ahead of its log, it

1. commits a mark that names that archive's revision, during which no replica answers a read;
2. commits the difference between the two states, in as many entries as that takes;
3. ends with the entry that begins a new epoch, which also removes the mark.

A later leader that finds the mark takes the difference afresh. The store's protocol and formats need no change.

| All nodes' disks go back, and hosts keep no keepsakes | seeds | new servers, an edit, a key, a delete and an unconfirmed move |
|---|---|---|
| With the replay. The leader was killed halfway in 40, and an idle host was lost in 31. | 60 | All were kept. |
| Without it | 6 | All were lost. |

It was left out for these reasons.

- **It must come before any write.** Today a site takes edits and deletes while it awaits its hosts, and a later replay would drop those. So after every power cut the site would serve nothing until all hosts but one are heard.
  That is a new wait, and for a cut site with two dead hosts it has no end. The region's word can end it, as it does today, but then the model's second rule is needed. That choice changes a promise.
- The simulator's true log knows a loss, but not entries that come back. It would judge the half-replayed states.
- Followers' watchers see those states too. None failed in the trial, which had no workers, images, sets or tenants' networks.
- The trial covers no accepted loss, shared agent, damaged archive or agent of 0.8.0, and reads still show the old state until the mark is committed.

## Wrong guesses

- An archive's first piece made the agent's first news come earlier. That started the 2 s between saves of `.seen`, so a host that restarted just after its first boot was refused as an old copy by a restored
  site. 0.8.0 did the same to a host that restarted within 2 s of any step, on 5 of 6 seeds of one test. A quiet host now saves each step at once. A busy one still has that window.
- The library's HPKE draws its own random numbers, so a simulated seed no longer replayed byte for byte. A run's key is now sealed with X25519, HKDF and AES-GCM, from the runtime's numbers.
- A new leader waited 8 s for the old holders before it took new ones, and the gate's patience also ended at 8 s. So with most holders away, orders passed on one archive although a sound host was in reach.
  The model has no clocks, and the `hosts` scenario loses too few hosts at once. `tests/archive/test_storm.py` showed it on 16 of 120 seeds. A host in reach is now awaited for as long as it makes progress, and is taken after 0.5 s if an order waits.
- I first let a waived gate stay passed. Then a moment with every agent away would have let all earlier orders through for good. What passes on too few archives now closes again when a host returns.
