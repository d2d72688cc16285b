# A restore undoes what no host was told

**Fixed.** Found by a model, reading [the design of the hosts' notes](../design/notes-for-a-restore.md). The simulator shows each case.

| What was undone | Cause | Test |
|---|---|---|
| A change to a free port | The leader owed its note only in memory. If it died while no agent was in reach, no later leader sent the note. | `test_a_new_leader_hands_out_the_notes_that_the_last_one_owed` |
| A delete that had ended | The same. | `test_a_new_leader_hands_out_a_delete_that_has_ended` |
| A new port whose hosts were all fenced after the restore | When they returned, the site could not tell it from a port that had been deleted since. | `test_a_new_port_comes_back_with_its_fenced_hosts` |

**Fix.** The leader stores the revision up to which hosts have every note, and its successor makes the later ones again from the records. A port's deletion leaves a `GonePort` row for that.
The row stays while any host is unheard, so a late note can be believed if there is none.

**Cost.** One small write in 10 s while notes flow, and a paced scan of ports and keys at each change of leader. A port that comes back late can pass its project's limit.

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

## A fenced port's address

A new free port was still lost if all its hosts were fenced and its address was given out. We first held that no design could mend that, and a second reader showed that one can refuse.

While three hosts are unheard, or all of a smaller site's, the site now gives out no address at all, and gives up no block, network or share that such a port could need (`compute/restores/unheard_notes.py`).
Refusing only a chosen address would have left the ones that the site draws. Bringing the port back with no address would have lost what its tenant most relies on.

**Cost.** Until one of the three returns or is removed, new ports, floating addresses and launches that need an address get 503 there, and so does deleting a network or group that the site may use.
A router gets no new outlet. A site that was ever restored reads its hosts' rows for each address.

`test_no_address_is_given_out_while_only_fenced_hosts_may_know_of_a_port` shows it.

The tests are in `tests/networks/test_notes_of_ports.py`, `tests/compute/test_what_no_host_keeps.py` and `tests/compute/test_restored_settings.py`.
