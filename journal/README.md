# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why we chose as we did.
A figure here is as it was measured then. Current ones are in [docs/](../docs/performance.md), and the options that lost
are in [experiments/](../experiments).

## The whole

- [What site homing buys](premise.md)
- [The baseline](baseline.md)

## Store

- [Our own replicated store, and not etcd at each site](own-store.md)
- [Replicas that forget](store-recovery.md)
- [Forgetting request ids without trusting a clock](store-request-ids.md)
- [The store's own files, against SQLite and LMDB](store-files.md)
- [A mapper that refuses, against ROME's that pretends](mapper.md)

## Quota

- [The shape of the escrow](quota-escrow.md)
- [Overlapping quota polls](overlapping-polls.md)
- [Where idle rights sit](quota-policy.md)

## Compute

- [Choosing a host](placement.md)
- [Launches that name no site](launches-without-a-site.md)
- [How agents follow their site](agent-sessions.md)

## Listings

- [A full index in each region](listing-index.md)
- [Keeping a listing's age true, and small](listing-age.md)
- [Keeping a cut site's rows across a restart of the index](listing-archive.md)
- [Index nodes that stayed behind their peers](listing-lag.md)
- [Taking over a site inside the bound](listing-takeover.md)
- [What a page costs](listing-cost.md)

## Identity and the API

- [How the directory reaches every site](directory.md)
- [Tokens that a stolen site cannot turn into an admin's](tokens.md)
- [Speaking OpenStack without pretending](compatibility.md)

## Speed

- [Measuring the peak](measuring-the-peak.md)
- [What broke only at 300 sites](full-peak.md)
- [A fleet that ran short of CPU stayed down](collapse.md)
- [Where a node's CPU goes](wake-ups.md)
- [Shortening a cold node's paths](cold-paths.md)
- [What a site's store costs, and how it compares with etcd](store-wake-ups.md)
- [Forwarding between sites](forwarding.md)
- [One hot site: 2,000 launches a second on one core](hot-site.md)
- [Overload: what to admit, and how to know](overload.md)
- [Rendering a server](rendering.md)
- [What every call costs](calls.md)

## Evidence

- [What the simulator found](bugs-found-in-simulation.md)
- [Model-checking recovery](recovery-model.md)
- [Checking the promises from outside](chaos.md)
- [Power cuts and a first install, on separate machines](separate-machines.md)
- [The final check: faults under the full peak](final-check.md)

## Operating it

- [The authority stays with the operator](enrolment.md)
- [Revoking certificates when some sites hear nothing for a month](revocation.md)
- [Repairs with nobody at the site](remote-repairs.md)
- [Repairs that are interrupted](interrupted-repairs.md)
- [Watching 300 sites that are idle most of the time](monitoring.md)
- [An audit trail that a launch does not wait for](audit.md)

## The lab

- [A lab's processes are forked from one parent](lab-processes.md)
- [The lab's WAN is a relay that works out what TCP would do](wan-relay.md)
