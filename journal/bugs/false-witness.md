# One host could stop its site for good

**Found by** reading why [regions have no witnesses](../design/witnesses-of-regions.md), and then shown in a lab.

**How it showed.** One agent was patched to answer the term 2^64 - 1, and its site's leader was killed. A node stored that term, and crashed as the next could not be encoded.

**Cause.** A replica took a [witness's](../design/witnesses.md) answer as it takes a peer's message. A host could thus raise the term, any incarnation or ticket, and even
the record of an operator's vouch. It could also hide what it knew, which with three witnesses was enough to lose a write.

**Fix.** A host can now only repeat or forget, and among six one host's forgetting is harmless.

| Change | What it stops by itself |
|---|---|
| Replicas seal each number with a key from the entry that names the witnesses, and ignore an answer with a wrong seal. | Crashes, and false numbers on the replicas' disks. Without the check, 29 of the first 38 tests fail. |
| Such a host counts as away for ten minutes. | It would otherwise keep a seat that it cannot fill. |
| A site with six hosts has six witnesses. | With three, one that missed a note and one that hides it are a majority. The test then loses a write. |

These options were not built.

| Option | Why not |
|---|---|
| Bound how far an answer may raise a number | Repeated answers add up, and a false vouch needs only a small number. |
| Believe what two witnesses say | The one that two majorities share may be alone in knowing it, and many sites have one witness. |
| Take nothing, and stand again until no witness objects | It needs no key, but it changes the rules that the model checks, and a leap by a vouch cannot be reached in steps. |
| Four witnesses | They find one liar out too, but one of three racks would hold half of them. |

**Cost.** Three more hosts of a large site poll its nodes and rewrite a file every 5 s. Two idle labs of nine agents ran side by side, one from before the seals, and were read for three spans of 20 s.
The three nodes together went from 12.6-13.9 to 14.4-15.4 ms of CPU a second, and the agents from 6.4-7.1 to 8.5-8.8. A site in two racks now loses half of its witnesses with either rack.

**What is left.** A site of under six hosts must go on with one witness down, and resume with another down. If the third then hides a note and a replica's disk
has gone back, the survivors see exactly a plain power cut. Any host can also claim to know of later witnesses, whose key the survivors would lack. That only makes them wait.

**A wrong turn.** The leader first counted a host as away if it spoke of any set later than the one in force. After a vouch none is in force, so no former witness could be named again.

**Six seats in racks.** They were first spaced evenly. Any three in a row then span only a third of the hosts, so 8 hosts in racks of 3, or 40 in racks of 16, had half of them in one rack.
We counted the racks that hold half of the witnesses, among all 6,715 racks of sites with 6 to 60 hosts in three or more racks, each full but the last.

| Seats | Such racks | Of those, safe with three seats |
|---|---|---|
| Three, one in the middle of each third | 149 | |
| Six, evenly spaced | 304 | 229 |
| Six, two neighbours in the middle of each third (chosen) | 166 | 17 |

A lab of nine hosts showed one more case. While a rack is away, each of the other two gets three seats, and they kept them for a minute after its return. The leader now looks every 10 s.
In a lab of eight, the first hosts to come kept their seats, so one pair lay across two racks and the site did not resume. Pairs now move to the middle once two looks have found the same hosts.

**Tests.** `tests/store/test_false_witnesses.py`. Seeds 0 to 99 of `resumption` passed as it is, and once more with six to eight hosts. In the model, one witness may forget at any step:

| Witnesses | Replicas' disks | Result |
|---|---|---|
| 1 | sound | It holds in 1.3 million states with one entry. With two, the search was stopped after 12 minutes. |
| 3 | one emptied | It breaks after 1.2 million. |
| 4, whose majorities share two as those of six do | one emptied | It holds in 12.7 million. |
