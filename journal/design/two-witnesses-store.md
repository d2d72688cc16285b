# Two witnesses store, and a recovery hears them all

**Superseded in part.** [Every host now has a seat](every-host-a-witness.md). The quorums below still hold at a site of under 12 hosts.

**Decision.** A site has four to six [witnesses](witnesses.md), or none. Any two let it go on without a replica. Resuming after reboots needs them all.

**The problem.** With majorities on both sides, [one rack of two stopped a site](../bugs/one-rack-of-two-stopped-a-site.md), and at a small site
[one witness could lose a write](../bugs/one-witness-could-spoil-a-resumption.md). Those that store and those that show must share two, so what one side gains the other pays.

| Option | A rack with a node goes | A power cut kills a node |
|---|---|---|
| Four and four of six, as in 0.7.0 | It stops if the rack has three witnesses. | It resumes with two witnesses dead. |
| Three and five | It stops with four, as racks of 24 and 16 hosts have. | It resumes with one dead. |
| Two and all (chosen) | It stops only with five. | It resumes with none dead. |
| Await replicas only while they are a bare majority | It serves, unless another replica is just returning. | It needs a vouch. |

A live majority that commits is a promise, and resuming with no operator is a convenience, so the second pays. The seats moved to the two ends and the middle of the hosts' names.
That leaves two outside either of two racks, whether they were filled one after another or in turn. A witness that is away now spoils every resumption, so its 10 s of grace went.

**What resuming by itself costs.** Suppose that A and B commit while C and every witness are down. Then A dies, B's disk goes back, and the rest return. They hold just what they would
after a power cut with no such commit. So a site that ever resumes by itself must stop when it loses a replica and all its witnesses at once. If one witness may forget, all but one is enough.
That binds only a site that resumes after a power cut that kills a node. One with `await_every_replica = false` gives that up, and [outlives any rack](../bugs/rack-with-most-witnesses-stops-a-site.md) once its replicas are all well.

Only the hosts that have found the leader count. Seed 110 of `resumption` lost a rack 2 s after its nodes had come back from a power cut, when three of seven hosts had yet to, and was held up.
We first had the scenario wait until the seats were spread, which only hid [that stop](../bugs/rack-with-most-witnesses-stops-a-site.md). The leader now waits for those hosts, and the scenario does not.

**The model.** Each run has three replicas, two elections and one crash.

| Witnesses | Store | Show | Faults | Result |
|---|---|---|---|---|
| 4 | 2 | 4 | An emptied disk, and a witness that forgets | It holds in 8.3 million states. |
| 4 | 2 | 3 | The same | It breaks, as it should. |
| 2 | 1 | 2 | Old disks, with two entries | It holds in 8.9 million. |
| 2 | 1 | 2 | Old disks and power cuts | It holds in 10.6 million. |
| 2 | 1 | 2 | An emptied disk, and a witness that forgets | It breaks, as it should. |
| 2 | 1 | 1 | An emptied disk | It breaks, as it should. |

**Upgrades.** A replica of 0.7.0 resumes on a majority's word, so the new rule is part of each set of witnesses, and is used only once [such replicas are shut out](formats.md).
A set that 0.7.0 named keeps its rule. Otherwise a node that was stopped for its upgrade could not start beside a dead one.

**Labs.** A lab's agent stands for many hosts, and was one witness. It now offers its first two and last two hosts, each with a file and polls of its own. Killing it together with a node
still holds its site up, as that is the loss of every host. The `fleet` scenario's sites have two hosts, so `resumption` and `witnessed_fleet` storm witnesses.
