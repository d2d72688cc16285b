# Hosts as witnesses

**Decision.** Every commit, election and recovery at a site involves all the replicas that are not left out, or a
majority of three hosts, [since raised to six](../bugs/false-witness.md). A clean stop marks its disk as well. Awaiting every replica is on by default, and
`await_every_replica = false` keeps the cheaper design.

**Result.** After a power cut under load that killed one node of three, a site launched again 1.0 to 1.8 s after its
processes were started, with every acknowledged server, in six cuts of six. It costs the site's nodes about a sixth more
CPU for a server's life, and a launch up to about 1 ms at the median while the disk is quiet.

## The problem

A rebooted replica may have an old disk, so it needed both of its peers. With one dead, the site waited for a vouch.
Two histories look the same to the survivors. In one, nothing happened. In the other, the dead leader committed a write
with one survivor, whose disk then went back. Only a third party can tell them apart, and only if it was told beforehand.

## The two designs

**A clean stop's mark.** The plan was to send the mark to the witnesses. That proved needless. The disk's last write says
"incarnation n ended here", and the replica must announce n + 1 before it acts again, which is the withdrawal. With five
replicas an ordinary recovery tells only three of the four others, so marks are used only in groups of up to four.

**Awaiting every replica.** A mark does nothing for a power cut. While one replica is already dead, the other two are
both needed for every commit, so recording that is free. Only a power cut that itself kills a machine needs writes to
wait for all three disks, and that is all that the switch turns off.

`python -m benchmarks.witnesses --seconds 6` ran one site and its load on four cores. All nodes shared one disk with
other heavy work, which explains the spread. The rounds are in order, and a life is a launch and its delete.

| | launches/s | p50, ms | p99, ms | leader's CPU for a life, ms | all nodes' |
|---|---|---|---|---|---|
| a majority | 20 | 6.4, 7.3, 4.8 | 13, 19, 7 | 3.8, 5.8, 4.3 | 7.2, 10.9, 8.2 |
| every replica | 20 | 7.1, 4.7, 5.1 | 13, 7, 10 | 4.1, 4.4, 4.6 | 8.4, 9.1, 10.0 |
| a majority | 150 | 12.3, 9.0, 5.1 | 42, 34, 13 | 3.0, 3.0, 3.0 | 5.7, 5.9, 5.9 |
| every replica | 150 | 49.1, 5.1, 6.1 | 157, 12, 18 | 3.1, 2.9, 3.2 | 6.8, 6.3, 7.1 |

A site near its limit was not measured.

## What it cannot avoid

If a replica and most witnesses fail together, the other two replicas must stop committing. Suppose that they went on,
and then one died and the other's disk went back. The returning replica and witnesses would see exactly what they see
after a plain power cut, and would resume without those writes. So the leader gives up absent witnesses within 2 s, while
it still has every awaited replica to record that. The price is that a site whose hosts stop before its nodes has no evidence.

## Wrong turns

- The first design had witnesses store who is in sync. On paper, a deposed leader's note could lie at one witness and
  outrank the truth later. Witnesses now store only who is out, so a stray note can only cause a refusal.
- A leap of the term was to cover forgotten votes. But the absent replica's term is unknown, so no leap is sure to pass
  it. Candidates now tell the witnesses their term, and learn the incarnations there.
- A recovery first believed any witness that called a replica left out. Seed 185 of `resumption` had one such witness
  that the leader had not yet heard, and a sound site refused. A majority that knows nothing of it is now enough.
- A removed voter stayed awaited, but was no longer asked. With its witnesses gone too, the site never served again
  (seed 204). It is now asked for entries and votes until it is left out. Seed 119 was only the limit above.
- One awaited follower stayed lazy, so every commit waited for the 5 ms hedge. The median was 11.6 to 12.3 ms against
  4.2 to 4.8. A test of admission had noticed, and was first eased by mistake. The benchmark found the cause.
- A host knew that it shared a node's machine only by that node's address, which says nothing on loopback or across a
  VM's border. A lab over three loopback addresses lost its only witness together with a node, and the site stopped.
  Agents now have the setting `runs_a_node`, which a lab over several machines sets from its plan.

## Witnesses that are there, but of no use

At first a witness counted as present if it polled. But it writes only once a replica has failed, so a bad disk lay
unnoticed until then. The table gives the seconds from a leader's loss of power to the next write, in one simulated run each.
Two witnesses of three had been ill for 40 s.

| their disks | polls alone | with a trial write every 5 s |
|---|---|---|
| sound | 0.70 | 0.70 |
| 100 ms a write | 0.94 | 0.94 |
| 400 ms a write | 2.33 | 0.70 |
| 2 s a write, hung, or full | no write in 40 s | 0.70 |

An ill witness could simply stop polling, but disks are slowest after a power cut, when its word is needed. So it says
that it is ill, and goes on answering. With writes of 1.5 s the replicas then recovered, but held 48 elections in 33 s, as
each new term made the witnesses start again. A candidate with a majority now waits in its term. That alone changed
nothing, until it also asked its voters again every heartbeat to keep them from standing.

The witnesses were also the first three hosts by name, which tend to share a rack with the first node. They now come from
each third of the names. Hosts that are numbered across the racks in turn may do worse by this rule.

A vouch given while the witnesses are down leaves them with evidence that is no longer true. With one disk put back to
before the vouch, a site resumed on it and lost a write. Any host that knows of later witnesses now refutes the proof, which
waits 0.6 s for that, up from 0.25. With no such host in reach, the machines' disks are those of a plain power cut.

## The model

`verification/recovery/witnesses.pml` holds in these exhaustive searches, each with two elections. The larger ones run
with `verification/recovery/run --large`. "Calm" means that faults begin only once an entry has committed.

| replicas, witnesses | entries, crashes | with | million states |
|---|---|---|---|
| 3, 1 | 1, 1 | old disks, power cuts, lost and stray messages | 1.4 |
| 3, 1 | 2, 1 | old disks, lost replies | 2.1 |
| 3, 1 | 1, 2 | old disks, clean stops, one left out | 8.5 |
| 3, 1 | 1, 2 | old disks, power cuts, calm | 1.6 |
| 3, 1 | 2, 1 | rejoining, and giving witnesses up | 3.4 |
| 3, 1 | 3, 1 | rejoining, calm; giving up, calm | 3.8; 1.8 |
| 3, 3 | 1, 1 | old disks | 1.1 |
| 5, 1 | 1, 1 | empty disks | 0.7 |

Three larger searches were stopped unfinished after five minutes or more. No search combines witnesses with a change of
members, a vouch or a second set of witnesses. Only the simulator does. Each of ten rules was taken away in turn, and the
model found a violation every time, after 8,758 to 6.8 million states.
