# Pins belong to a claim

**Decision.** A guest's dedicated CPUs, NUMA nodes, huge pages and PCI functions are a field of its claim on one host.
Every instruction carries them, and every inventory brings them back. A plain launch reads and writes no further row.

## The problem

A network function's flavor, as OSM writes it, got 400. Each such resource must have one holder through races, moves,
fences and restores.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| Whose they are | The claim's | The interface of attachments works for a server, and a moving server has two sets. Every path that frees room would have had to free pins too, where `claims.py` now does both. |
| What placement reads | One row a host, counted again from its claims at each change | Reading the claims of a window's 64 hosts is thousands of rows. Adding and subtracting in place can drift. |
| How ordinary guests are kept off | `Host.capacity` leaves out what is dedicated, and regains what is pinned | Nova counts dedicated CPUs apart from vCPUs. Then a claim would no longer be its guest's size, on which every restore and check relies. |
| Siblings | A guest gets whole cores | Two tenants on one core share its caches and its time. An odd count wastes one thread. |
| A resize that changes pins | It moves | In place, one claim would need two sets until the confirmation. The same goes for a real guest's ephemeral disk, which a revert could not shrink. So such a resize needs a second host. |

## What went wrong

- With fixed pools on fake hosts, a default lab would have fitted fewer plain servers than its hosts' size. So a fake
  host lends idle cores and pages to ordinary guests. A real host cannot lend huge pages, and lends nothing.
- The first test expected that a newly dedicated core is cleared of every running guest. A libvirt daemon with no control
  groups moved the vCPUs and QEMU's main thread, and left its helper threads until the next start.
- After a restore, a server that was deleted since the backup has a claim on pins that a newer guest holds. The host may
  have room for both, so the old test for a crowded host would have let it boot again. Its claim is now released.
