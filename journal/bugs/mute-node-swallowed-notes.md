# A node that could hear but not send swallowed quota notes

**Found by** a model, testing real processes under one-way partitions.

**How it showed.** A region's leader could no longer send to its peers, who replaced it in 2 s. Seven of 15 first launches of projects got 503 after 7 s.

**Cause.** The old leader heard the new one, so it signed for posts, and passed them on over its dead link. That lasted until the link was given up, and could take a launch's last ask.

**Fix.** A follower that passes a post on also makes a read, which needs its leader's answer. While one has gone unanswered for a second it takes no posts, so senders try another member.

**Cost.** At most one read a second at a follower that passes posts on. The posts of that first second are still lost, so such a launch can take over 5 s.

**Test.** `tests/quota/test_mute_node.py`.
