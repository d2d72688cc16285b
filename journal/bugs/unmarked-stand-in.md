# A stand-in that 0.7.0 launched can cost another server its disk

A model saw it while [marking stand-ins](stand-in-ousted-another-server.md). The simulator shows it.

A set has a stand-in when its site is upgraded, and gets any `PUT` before the silent host returns. The site then deletes a stopped member, and keeps the stand-in.

**Cause.** 0.7.0 stored no mark, and a set stores no former count. So the records look as if the tenant had lowered the count, which gives up a stopped member first.

**Fix.** While the host is still silent, the leader marks the first member that was launched after the server was lost (`stand_ins.newly_marked`). If an edit of that server has hidden the time, it takes the newest that is late enough. A host that returns before 0.8.0 first leads its site is still handled as in 0.7.0.

**Test.** `test_a_stand_in_of_the_last_release_goes_when_its_server_is_back` in `tests/compute/sets/test_kept_disks.py`.
