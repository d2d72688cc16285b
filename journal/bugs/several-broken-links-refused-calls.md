# With several links broken, a node that reached a majority refused

**Found by** a model, reading [the fix for one broken link](one-broken-link-refused-calls.md). The third case came from breaking links at random in the simulator, on 6 seeds of 300.

| How it showed | Cause |
|---|---|
| A follower that had lost its leader answered 503 for as long as that lasted. | No voter reached more than the leader did, so there was nobody to hand over to. |
| It did so for up to 30 s, with only one link broken. | That leader had handed over for a lost link lately, and does so only that often. |
| A group of five or seven had no leader, though one voter reached a majority. | That voter was behind, so its neighbours refused it their votes. None of them reached a majority. |

**Fix.** A message goes through a third member where the direct link is broken (`store/detours.py`). Only its way changes, so Raft's rules are as they were.

- A leader and a voter that each reach a majority have a neighbour in common. The roll call names one, and it carries entries, reads, forwarded writes, snapshots and quota notes between the two.
  Probes go only directly, and an echo ends the detour. What is carried does not count as hearing a follower, or a leader could stay with some voters two detours away.
- A voter that has long had no leader, and hears a candidate with a better log, offers to carry votes. The winner sends it the log, hears no quorum and steps down. The carrier is then elected.

With both, 900 seeds of three random sets of broken links each left no such node refusing after 25 s.

**Not taken.** The voter that is behind could copy its neighbour's log without a leader. That would be a new way for a log to change, beside vouches and changes of members, and the model check does not cover it.

**Cost.** A carried call takes one more hop inside its group. The third case takes two elections and a leader's stepping down, and calls are refused meanwhile. A member may speak for another of its group, in those calls only.
All three nodes of a detour must run this release. A node that is recovering still needs direct answers from a majority of the others, and a learner gets no detour.

**Test.** `tests/store/test_broken_links.py`.
