# A restore undoes what no host was told

**Fixed for deletes and ports. Open for actions and settings.** Found by a model, reading [the design of the hosts' notes](../design/notes-for-a-restore.md). The simulator shows each case.

| What was undone | Cause | Test |
|---|---|---|
| A change to a free port | The leader owed its note only in memory. If it died while no agent was in reach, no later leader sent the note. | `test_a_new_leader_hands_out_the_notes_that_the_last_one_owed` |
| A delete that had ended | The same. | `test_a_new_leader_hands_out_a_delete_that_has_ended` |
| A new port whose hosts were all fenced after the restore | When they returned, the site could not tell it from a port that had been deleted since. | `test_a_new_port_comes_back_with_its_fenced_hosts` |

**Fix.** The leader stores the revision up to which hosts have every note, and its successor makes the later ones again from the records. A port's deletion leaves a `GonePort` row for that.
The row stays while any host is unheard, so a late note can be believed if there is none.

**Cost.** One small write in 10 s while notes flow, and a paced scan of ports and keys at each change of leader. A port that comes back late can pass its project's limit, and is dropped if its address has a newer holder.

**Still open.** Only the site stores a server's actions, and its own settings but for its network. No fix has been tried. `test_a_restore_keeps_a_servers_actions` and `test_a_restore_keeps_a_sites_settings` are expected to fail.

The tests are in `tests/networks/test_notes_of_ports.py` and `tests/compute/test_what_no_host_keeps.py`.
