# A hub's extra replica lives inside a node of its parent

**Decision.** A hub of one or two servers keeps one more ordinary Raft replica inside a node process of its parent. For one server it is a learner that every commit awaits, and for two it is the third voter.
[The manual](../../docs/internals/hubs.md) has the rules.

## The problem

Of 5,000 sites, 2,350 have one server and 1,175 have two. The inventory refused both. Three nodes on one server only triple its memory, and two nodes with one stop when the wrong server dies.

## Options

| Option | For | Against |
|---|---|---|
| A process at the parent for each hub, enrolled as a member | The store needs almost no change. | 3,525 more processes, certificates and ports. A new parent means enrolling about 12 machines, so no one command can do it. Every caller must learn to skip that member. |
| The parent as one more holder of the hub's encrypted archive | No state in the parent's memory, and a parent cannot read it. | An archive has only committed entries, so replies, reads, listings and payments would each need a gate. It cannot vote, so a hub of two needs a second mechanism. |
| **A replica inside the parent's node** | One mechanism for both sizes. The wait is in the commit, so nothing can leak past it. Recovery, snapshots and changes of members are the store's own. A new parent is a change of the map. | The parent holds the hub's state in memory, with its copy of the directory, and can read it. |

Only the last was built.
