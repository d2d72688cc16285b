# Keeping guests apart

Each host enforces security groups with nftables, through a root service, the guard, that takes typed records. A gate outside
the firewall drops whatever the rules have not passed. Each QEMU has its own user. Two tenants' guests on two hosts stay apart through a
cut, dead agents, a dead guard and a flushed ruleset (`tests/lab/test_isolation.py`).

## The problem

The API showed a security group, but every guest's tap was put on the site's bridge with no filter. Any guest could reach any other,
and take its address or its gateway's. All QEMUs ran as the agent's user, who holds the host's key. No test had passed a packet.

## A flush must close ports

Bridge hooks know a frame's ports, but the test machine's kernel has no connection tracking for them. So the bridge table writes
both ports into the mark, and the IP table judges by it, through `br_netfilter`. In a prototype of that, `nft flush ruleset` opened every port.

| Option | Result |
|---|---|
| OVN | Passed the same checks in a prototype, but adds two databases to each site, and stays dark after a power cut until they return. |
| Watch the tables and put them back | Needed, but leaves a gap, which lasts for as long as the guard is dead. |
| A table with the `owner` flag, which a flush skips | Rejected on reading. It goes when its process does, unless the kernel is 6.9 or later, and Debian 12 has 6.1. |
| A `tc` filter on each way out, which wants a mark that only the rules set | Chosen. With no rules, nothing passes. |

The gate is four instructions of classic BPF, which needs no compiler and no action module. A tap's `tc` ingress runs before the bridge's
hooks, so the gate cannot check there what a guest sends. It has to stand on the way out, and the uplink is the operator's. Hence the guard's own
bridge, joined to the site's by a pair of links.

The guard reads the firewall's generation number five times a second, so it need not parse or compare rules.

## An old list of members must admit no stranger

A host whose agent is dead keeps its list of a group's members. A member may be deleted meanwhile, and another tenant may ask for its address.

| Option | Result |
|---|---|
| Let members expire, and rest freed addresses for longer | A dead agent would cut a tenant's guests off from each other, and safety would rest on timers. |
| Free an address only once every host has heard | One dead agent would pin every freed address, and each delete would write more. |
| Know a member by its IP and MAC address, and put a hash of the project in the MAC address | Chosen. It needs no message, and also stops a member's address that is forged beyond the router. |

Two bytes are a prefix by which hosts keep guests away from themselves, and two make it unique at the site. That leaves 16 bits. They come from the project
and not the server, so that launching again gives no new try. Existing guests keep their MAC addresses, which their config drives name.

A hash alone was the first version. Among 50,000 projects, 53% would share theirs with another, and a host with an old list admits
whoever has a member's two addresses. So a site now gives each block of MAC addresses to one project, in a row, and the next project with that hash
steps on to a free one. A real guest's launch pays one read. Refusing the second project would have shut out about 8 of a site's 1,000, and
there are no bits for a longer hash. A restore takes a block back with the first server that has it.

## An address has a past

The tracker knows a connection by its addresses and ports. A project could send from port 161 to a second guest of its own and give up the address.
That second guest then reached port 161 of the next holder as a "reply", if the two shared a host. The entry is also made on the receiver's host, so the next holder need not land where the last one was.

| Option | Result |
|---|---|
| Delete an address's entries when a port appears | Not built. It needs another tool, and a crash between the rules and the deletion leaves them. |
| A guest's host signs the connections that it begins, in the tracker's mark | Chosen. It is part of the one transaction. |

A reply that lacks the receiver's signature is judged as a new packet. Dropping it would close an open port to a peer that keeps its own port, as NTP does.

## A backup has old groups

A restored site handed out its backup's groups before it had taken its hosts' records back, which reopened any port that had been closed since.
It now says nothing of a port whose claim is from the backup until that host is heard, and the guard keeps what it has. Withholding all of the host's ports would stall a boot that the site waits for.

## A network that has grown

An older guest keeps its mask, and sends to the new addresses through the gateway, whose MAC address is no member's. Trusting the gateway
would admit forged addresses from beyond it. So the sender's host readdresses such a frame to the member, from a map of the group's members.
The map slows each change. Building and loading the rules for 40 ports took a median of 78 ms in place of 64 with 1,320 members, and 429 ms in place of
282 with 16,000 (worst 539 and 316), over 7 alternate runs on a busy machine.

## A leader of 0.6.0

It stores a launch's group names unread, and its rows looked like those from before the upgrade, so they were open whatever the 202 had said. Refusing would stop a site's
launches during the upgrade. An endpoint now adds an empty name, after taking the key's fingerprint, and a row that has it is in just the groups named.

## Reaching a new server

| Option | Result |
|---|---|
| `default` lets in everything from outside the site's network | Other tenants' guests at other sites are outside it too. |
| `default` lets in SSH from anywhere | Tenants would reach each other with nobody having asked. |
| Neutron's `default`, and two shared groups that a tenant may add | Chosen. |

The open group also says truthfully what existing servers have. It is what a row without the field means, so there is no migration. The two are shared and
owned by no project, so that a tool which deletes a project's groups passes them by.

## Every packet meets the rules

The usual `ct state established accept` keeps a connection after its rule has gone, unless its entry is hunted down. Here a packet that goes the
connection's way must match a rule of that direction, and a reply must match the opposite direction's rule with its ends swapped. So the tracker only says which end
began. That costs a walk over a group's few rules for each packet. No throughput was measured, and editable groups with many rules may need sets.

The first version accepted any related ICMP error. A guest can make its own host track a refused packet, by sending it to the broadcast MAC address so that it
leaves by the uplink, and then quote it. An error now passes only to a guest that has sent on that connection.

## Where the rules come from

No transaction writes them. A host with a bridge holds a poll at its site, which works them out from servers and claims. Putting them into the agent's
instructions would have made each launch rewrite the claims of its project's other servers. A poll that a follower holds hears of a change at its next heartbeat, which was 0.18 s in the simulator.

A launch on fake hosts pays no message, read, sync or row for this. A replica begins to follow servers only when a real host first asks
(`test_fake_hosts_make_their_site_do_nothing_for_filters`). Its server's row has two more fields, of one byte each.

| With 40 ports, on four cores of a busy machine, 7 runs | Median | Worst |
|---|---|---|
| A change, with 1,320 members | 81 ms | 96 ms |
| A change, with 16,000 members | 373 ms | 412 ms |
| The agent's check every 2 s, with 1,320 and with 16,000 | 12 and 74 ms | |
| From a flush until an allowed frame passes again, with 4 ports | 0.15 s | 0.15 s |

The last row counts in steps of the test's 50 ms wait. Each change replaces both tables, which is simple and atomic. Changing only a set's elements is the next step if sites grow.

## A user for each QEMU

Only libvirt's system daemon can start QEMU as another user. The price is that the agent can ask anything of a root daemon, as Nova's can. Running that daemon in a user namespace would
avoid this, but gives up the control groups and devices that dedicated CPUs will need. It was not tried.

The disks stay the agent's, which must measure and copy them, and access lists let the guest's user in. What went wrong on the way:

- `relabel="no"` for the whole domain was the first guess. It is now set on each disk and the console instead, so that libvirt labels its own files. The failure that prompted that,
  an unreadable `master-key.aes`, outlasted the change: the lab's daemon had made its directories under the lab's private umask. Debian's package closes one of them too, which the manual opens.
- Each start took 11 s while libvirt's own user could not open `/dev/kvm`, as the daemon examined QEMU afresh each time.
- A guest's user cannot open `/dev/kvm` either. Giving all guests its group would make them share the group of their monitors' sockets, so the manual opens the device to all.
- A tap with no owner may be attached by any user, so the guard gives each to root.
- The lab's readiness socket is abstract, and so belongs to a network namespace. The lab's hosts report through a thread that stays behind.
