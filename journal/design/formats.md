# A group shuts older releases out

**Decision.** Once a group adopts a format, its replicas replicate under a new message name and ignore the old one. [The manual](../../docs/internals/store.md#formats) has the rules.

**The problem.** [A node that missed an upgrade came to lead](../bugs/old-release-came-to-lead.md), and dropped what it did not know. The code of 0.6.0 and 0.7.0 cannot be changed,
and their links carry no version.

| Option | Verdict |
|---|---|
| A new procedure name for each order with a new field | Each change must remember it, and an old leader would still delete a server without its usage or ports. |
| Give an old replica entries, but no vote | It would go on answering clients from records that it misreads. Holding the best log, it could also block every election. |
| Tell it that it is revoked | It would store that, and need to rejoin after its upgrade. |
| A new name in the TLS handshake | The operator could no longer reach it to restart it. |
| A new name for replication (chosen) | To the protocol it is a cut link, so the recovery model needs no change. |

Only the last was built. The format rides with the incarnations, which are already stored and spread. An old replica repeats those, so they cannot show a sender's release, and the name does.

**When to adopt.** Waiting for every member would let one dead node withhold a release's fixes. Adopting at a bare majority would take a working replica out during each rolling restart.
So the leader waits while an older replica answers, and for 10 s of its silence.

**The fleet.** The end of 0.6.0's tokens passes over a group that is silent for an hour. The fleet's format does not, as a site that returned on old code would drop fields from its copy for good.
