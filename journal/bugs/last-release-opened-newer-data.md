# The last release opened this one's data

**Found by** starting 0.8.0's nodes on the directories of a stopped lab of 0.9.0. No release had this pair, though 0.8.0 had the same gap toward 0.7.0.

**How it showed.** All three nodes of a site recovered and elected a leader. An older leader drops the fields that it does not know from each record that it rewrites.

**Cause.** A group's format shut an older replica out only through its upgraded peers, and none was left. Nothing in the files stopped it.

**Fix.** 0.8.0 already refuses a file or a register of an unknown version, so those now state one.

| What | From when |
|---|---|
| A log | Before the first write that has the new format. Its header is rewritten in place, and until then writes take the slower path that checks this. |
| A snapshot or a backup | Once its group has the format. Earlier ones must open at a replica of 0.8.0. |
| The operator's register | With its first hub, as 0.8.0 would drop each `parent`. |

An agent's files have no version that 0.8.0 reads. So an upgraded site refuses its session, if its host has guests and has run a later agent. That agent still starts, and what it does to a real host before it has a session was not checked.

**Tests.** `tests/operations/test_downgrade.py`, with the real 0.8.0.
