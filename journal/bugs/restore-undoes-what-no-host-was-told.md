# A restore undoes what no host was told

**Fixed, but for the case at the end.** Found by a model, reading [the design of the hosts' notes](../design/notes-for-a-restore.md). The simulator shows each case.

| What was undone | Cause | Test |
|---|---|---|
| A change to a free port | The leader owed its note only in memory. If it died while no agent was in reach, no later leader sent the note. | `test_a_new_leader_hands_out_the_notes_that_the_last_one_owed` |
| A delete that had ended | The same. | `test_a_new_leader_hands_out_a_delete_that_has_ended` |
| A new port whose hosts were all fenced after the restore | When they returned, the site could not tell it from a port that had been deleted since. | `test_a_new_port_comes_back_with_its_fenced_hosts` |

**Fix.** The leader stores the revision up to which hosts have every note, and its successor makes the later ones again from the records. A port's deletion leaves a `GonePort` row for that.
The row stays while any host is unheard, so a late note can be believed if there is none.

**Cost.** One small write in 10 s while notes flow, and a paced scan of ports and keys at each change of leader. A port that comes back late can pass its project's limit, and is dropped if its address has a newer holder.

## Settings, fences, BMCs and actions

Only the site stored these too. So a restore could start a timer that erases old disks, put a fenced host back in service, or arm a BMC that an operator had taken away.

Each such change is now an `AdminChange`, which goes to three hosts as a host's disabling did. Every setting has its own, so one that is given after the restore outranks only its own note.
A server's actions go in its keepsake, and are merged with the backup's. One that its host had kept but not done shows as failed.

- A fence that comes back keeps its host out of service, but is no proof that the host is off, as the note that lifted it may be missing.
- A BMC's password is sealed to the site's nodes. But a host could hand that back with another address, and the hourly check would send the password there.
  So a note has it only sealed together with the BMC's host, agent, options and probe. The leader compares those, and checks the options again before it runs anything.
- No BMC is used while the site awaits any host, as that one may know that the BMC was forgotten.

**Cost.** A keepsake grows by its server's actions, of which there are at most 32, and a launch has none. A lock that was set while its server's host was down comes back with no action.

## Lists before the hosts are heard

Meanwhile the site listed the backup's aggregates and disabled hosts as current. Those lists now name the site. Its hosts are still listed, as an operator must see which to fence.

## What is open

A new free port is lost if all its hosts are fenced and its address is given out. In one history those hosts have its note, and in the other no such port was made. The machines that answer hold the same in both,
so only giving out no address would close it, and fencing three hosts would then end a site's launches. The second case of `test_a_new_port_comes_back_with_its_fenced_hosts` is expected to fail.

**A second reader's verdict: it holds only for a port that was made in a cut, with no other host in reach.** Otherwise the region, or more hosts, could have had the note.
Nor need launches end to mend the tested case. It asks for that very address, at a site whose hosts are all fenced. Refusing a chosen address while three hosts are unheard, as `require_notes_heard` does
a key, would leave only an address that the site picks itself. And a late port could come back with no address, where it is now dropped. None of these is built.

The tests are in `tests/networks/test_notes_of_ports.py`, `tests/compute/test_what_no_host_keeps.py` and `tests/compute/test_restored_settings.py`.
