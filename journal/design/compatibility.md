# Speaking OpenStack without pretending

**Decision.** Nothing is accepted and then ignored: unknown fields and filters get 400. There is one security group and
a computed network API, and Tempest runs with no exclusion list.

**Result.** 309 of Tempest's compute tests passed. Running the real tools also showed that user data and keys had never
reached the driver.

## The problem

Tenants' scripts must keep working, and nothing may be accepted and then ignored. Those pull against
each other: stock clients send fields for features that Skerry lacks, and Nova itself ignores a good
deal. Tempest and the three clients were the evidence for where to draw each line.

## Decisions

**Every request shape forbids unknown fields, and every list forbids unknown filters.** Nova ignores
an unknown filter before 2.75, so `?nmae=web` lists everything, and a clean-up script deletes
everything. The price of refusing was one Tempest test, on `os-services`, so that one route follows
Nova. Requests for a single resource first ignored extra parameters, but `DELETE ?dry_run=true` then
deletes. They now refuse them too. The trap is openstacksdk's `find`: it repeats its search's filters
when it tries the text as an id, and takes a 400 for "no such id". So those filters stay accepted.

**`adminPass` went from refused to delivered.** The first version refused it, since nothing handed it
to a guest, and 289 Tempest tests passed. But Tempest sends a password in the set-up of its classes
for create, reboot, rebuild, resize and lock, so none of those ran. Accepting and dropping it would
have passed them. Asking where it should go showed a worse fault: user data and the public key were
stored and shown, but never reached the hypervisor driver. All three now do, and 309 pass.

That left the password readable in the log and in backups. Keeping it only in the leader's memory
loses it at an election. Encrypting it to the host fails when a boot moves to another. A new key for
each site needs its own enrolment and rotation. So it is encrypted to the nodes' token keys, which
have both. The idempotency fingerprint was a second leak: a fast, unsalted hash of the whole request.

**One true security group.** Scripts commonly name `default`, and Ansible compares a server's groups
with the play's on every run. Refusing the name breaks them; accepting any name promises a firewall
that does not exist. So `default` exists, its rules say that everything is allowed, and any other
name gets 400.

**A network API, although there is little in it.** I had planned to run Tempest with Neutron turned
off. This version skips every class that asks for a default network when it is, and that is most of
the server tests. Networks, subnets and ports are computed from sites and servers, so nothing is
stored. A list of every subnet would need a call to each site, and the SDK asks for one when it
creates a server, so an unfiltered list has only the local subnet.

**409, not `ERROR`, when no host fits.** The launch transaction knows at once, and a record in
`ERROR` would hold quota and need deleting. Three affinity tests wait for `ERROR` and fail.

**No exclusion list.** Tempest runs whole, and the result is held to a list of known gaps in both
directions. An exclusion list would go stale unseen, and would hide how much is missing.

## Found by running the real tools

- `progress` must be absent from a stopped server. Tempest checks that; its schemas do not.
- Plain `openstack quota show` fails unless the network service has quotas too.
- Tempest's over-quota resizes got 409 where it wants 403: the flavor was larger than the quota and
  also than any host, and a host is chosen first. Both answers are true, so the test lab has hosts
  larger than the default quota.
- Ansible's collection does not start on the current SDK, so it gets an older one of its own.
- In one early run, a cut site deleted its only server and then lacked the rights to launch the same
  size again. That is safe but unhelpful, and 36 simulated runs on later code did not repeat it. A
  site now gives up rights only when a lender tells it to, and the client test asserts that launch.

## A 404 for a host that exists

Six aggregate tests, which 0.1.0 passed, got "Compute host site-003-host-01 could not be found" in
one run on a busy machine. The first guesses were about timing: a slow site, a late summary, a
lagging index. All were wrong. The tests failed again when run on their own, and no look-up of a host
reads a summary or the index.

The clue was the name. Tempest takes the first host listed, so why was that at the third site? Hosts
were listed by number, and a change to quota (1b05444) had given a region's first number to its most
central site. Tempest's aggregate has no zone, so it lived at the endpoint's site, whose transaction
knew only its own hosts. With that one line of renumbering removed, the old code passed all six. So
the wrong answer was as old as aggregates, and the order of a list had hidden it. CI runs only
`--core`, which has no aggregates.

Two things changed. Another site's host now gets 409, with the site's name. And hosts are listed by
their site's name, which is what makes the six tests pass: through another endpoint they would meet
the 409. Listing the endpoint's own hosts first would suit them everywhere, but a page's marker
would then skip hosts after a change of endpoint. An aggregate that spans sites would suit them too,
but its metadata is copied onto its hosts in one transaction, and there is no cross-site commit.

The other look-ups had the same habit of taking part of the fleet for the whole:

- A search by part of a name, a marker and `os-services?host=` ignored the sites that were silent.
- A name such as `site-002-spare` was called missing on site-002's word, while its real site was cut.
- A node that had not yet heard of a new site called that site's hosts and aggregates missing.

A miss now counts only when every region has confirmed the list of sites, and for a host, when every
site has answered. The price is that a mistyped name gets 503 while any site is cut.
