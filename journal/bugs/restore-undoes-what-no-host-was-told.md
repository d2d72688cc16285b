# A restore undoes what no host was told

**Open.** Found by a model, reading [the design of the hosts' notes](../design/notes-for-a-restore.md). The simulator shows each case. No fix has been tried.

| What is undone | Cause | Test, expected to fail |
|---|---|---|
| A change to a free port | The leader owes its note only in memory. If it dies while no agent is in reach, no later leader sends the note, however long the site then runs. | `test_a_new_leader_hands_out_the_notes_that_the_last_one_owed` |
| A delete that has ended | The same. | `test_a_new_leader_hands_out_a_delete_that_has_ended` |
| A new port whose hosts were all fenced after the restore | When they return, the site cannot tell it from a port that has been deleted since. | `test_a_new_port_comes_back_with_its_fenced_hosts` |
| A server's actions since the backup | Only the site stores them. | `test_a_restore_keeps_a_servers_actions` |
| A site's settings, but for its network | The same. | `test_a_restore_keeps_a_sites_settings` |

Storing the debt in the site's log would end the first two, for a write more with each note. Recording each port's deletion while a host is unheard would end the third.

The tests are in `tests/networks/test_notes_of_ports.py` and `tests/compute/test_what_no_host_keeps.py`.
