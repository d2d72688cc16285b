# Revoking certificates when some sites hear nothing for a month

**Decision.** A certificate carries a generation, and the fleet map holds floors below which it no longer counts.

**Result.** A site that is cut during a rotation still accepts its peers' new keys, and a rotation under load failed no
call. A cut site accepts a revoked certificate until it heals.

## The problem

The first fleet map admitted a certificate by its name. So a dead node's replacement, enrolled under the
same name, left the old key working, and an agent's certificate could not be withdrawn at all. Any fix
also has to suit a site that is cut off while everybody else's keys change.

## Options

These were reasoned through, and only the last was built.

| option | why not, or why |
|---|---|
| Pin each member's public key in the map | A site that was cut during a rotation knows none of its region's new keys. It refuses the very nodes that would send it the new map. |
| List revoked serial numbers | Safe for a cut site, but a rotation adds an entry for every machine: about 7,000 at 300 sites of 20 hosts, in every node's memory, until they expire. |
| Short-lived certificates | Their life is then the longest cut that a site survives, and the authority must be online. |
| A floor on the time of issue | One number a group, but an operator's clock that was once ahead issues certificates that no later floor reaches. |
| **A floor on a generation** | A certificate carries its group's version at issue, in the high bits of its serial number. A group has one floor, and one more for each name revoked since its last full rotation. A stale site accepts anything newer than it knows. |

The price is that a cut site also accepts a revoked certificate until it heals. No scheme avoids that
without stopping the site.

## What else this needed

- **Versions on the map.** A site's backup holds its copy of the directory, which overrides the map file.
  Restoring it would have brought back old members and floors. A node now keeps the highest version that
  it has seen of each group, and a restore first sends it the whole map.
- **A way to reach agents.** They listen on no port, and knew only the members that their site had when
  they enrolled, so they could never have attached to a leader added later. Each now holds a long poll
  at its leader, which carries both map changes and the operator's orders.

## A wrong guess

`group replace` first dropped the dead node's token key with its certificate, which looked like the safe
default. Under load, the history checker reported `401` for every tenant whose token that node had
signed, and VMs that they could then not delete. A failed power supply should not log out a third of a
site's users. Keeping the key for good is no better, as it sits on a discarded disk.

An old key now lapses: it is good only for tokens that expire within 13 hours of its retirement, one
token lifetime and an hour for clocks. That also took the bookkeeping out of rotating token keys, which
until then had to guess from a key's age when its predecessor could go. `skerry revoke` still voids
tokens at once.

## Closing connections

Raising a floor closes every connection made with an older certificate, a whole group's at once. We
expected to need a graceful hand-over between connections. The test that rotates certificates, token keys
and the authority under load shows no failed call without one, since a forwarded write is retried under
its request id. So there is none.
