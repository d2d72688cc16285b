# Stolen keys reached far

*The token keys' part is fixed by [signed logins](../design/signed-logins.md). The arguments for the other three were checked again, and they are now [limits](../../docs/guarantees.md#access).*

**Found by** a model, reading what the manual says that each key allows.

**How it shows.** One site's token key deletes a tenant's server at another site, and rights that a site makes up are spent
elsewhere. Every site holds the admin's password hash. One region node's key makes an admin. Each lasts until `skerry revoke`.
[The backups' key](backups-key-never-changed.md) was a fifth part, and is fixed.

**Cause.** A site that is cut off must log users in and trade rights by itself, so others trust its word.

**A site's token key.** Tried: a region signs every token, as it does an admin's, and one that a site signed is good only there. Two
lines do it, and the forged token is then refused. It was not kept. A site on 0.5.0 signs its users' tokens itself and looks no
different from a thief, so every call that it forwarded to an upgraded site would get 401. And the manual promises that a token works
at every site, which would no longer hold for one from a cut, or from a region's outage. Four tests of `tests/directory` failed with it.
Every login would also cross the WAN. It needs a release that changes that promise, and a mark in the map for when all have it.

**Made-up rights.** Tried: a site refuses to use more than the limit in its own copy of the directory. That stopped a launch of 8
cores under a limit of 2, but each of seven other sites then launched 2. So it only hides the fault, and was not kept. Signing rights
at the ledger was not built: a site could still pay the same signed rights to two others, who cannot compare them without asking the
ledger, which is what direct payments exist to avoid.

**The admin's hash.** This cannot be fixed while a cut site logs an admin in. Whatever lets the cabinet check a password with no help
lets its thief check guesses in the same way. A long random password, such as the one that `fleet create` makes, defeats the guessing.

**A region node's key.** Asking for two nodes' signatures on an admin's token would not help. In the simulator, a follower's
certificate alone granted a tenant the admin role, whose next honest login was an admin's. Taking that right from the certificate
would not help either, as any member can come to lead its region, and Raft's followers store what their leader sends. It needs a
protocol that survives a lying member, with four nodes to a region, which cannot run beside 0.5.0.

**Tests.** `tests/directory/test_stolen_keys.py`.
