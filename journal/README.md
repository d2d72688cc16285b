# Journal

Each entry opens with one key decision and its result. Then come the problem, the options with their numbers, and what
failed. An entry describes the product as it was then, and says at its top if a later decision replaced it.
[The manual](../README.md) describes the present. The options that lost are in [experiments/](../experiments), and
`benchmarks/tiny` checks that each still runs.

## Ten to read first

| Entry | What it explains |
|---|---|
| [What site homing buys](design/premise.md) | Why there is no central database, measured against having one |
| [Our own replicated store](design/own-store.md) | Why a launch is one function at one leader |
| [One deadline for each request](design/deadlines.md) | Why a call that got 504 cannot undo a later one |
| [Paying directly](design/quota-direct-payments.md) | How a site gets quota in one round trip |
| [Eras](design/quota-eras.md) | Why the limit is still exact |
| [A full index](design/listing-index.md) | How one request lists 300 sites |
| [One way across the WAN](design/one-way-across.md) | How a call outruns a lost packet |
| [A fleet that ran short of CPU stayed down](design/collapse.md) | Why every fallback is rationed |
| [A native module](design/native-module.md) | Which parts are not Python, and what each gains |
| [Checking the promises from outside](design/chaos.md) | What the claims rest on |

## The whole

- [What site homing buys](design/premise.md)
- [The baseline](design/baseline.md)
- [Where the time went at full size in 0.8.0](design/time-at-full-size-0.8.0.md)
- [Where the time goes at full size](design/time-at-full-size.md)

## Store

- [Our own replicated store, and not etcd at each site](design/own-store.md)
- [Replicas that forget](design/store-recovery.md)
- [A vouch must not reuse a term](design/vouching.md)
- [Hosts as witnesses](design/witnesses.md)
- [Sites as a region's witnesses: built, and left out](design/witnesses-of-regions.md)
- [A spare changes places with a dead replica](design/spares.md)
- [A failed sync, and the process that comes after it](design/failed-syncs.md)
- [Forgetting request ids without trusting a clock](design/store-request-ids.md). *Its 15 s rule for late calls is superseded by the next.*
- [One deadline for each request](design/deadlines.md)
- [Batches are bounded by bytes](design/batches-by-bytes.md)
- [The store's own files, against SQLite and LMDB](design/store-files.md)
- [A native module for the store's inner loops](design/native-module.md)
- [A mapper that refuses, against ROME's that pretends](design/mapper.md)
- [One query engine](design/one-query-engine.md)
- [Lean transactions](design/lean-transactions.md)
- [Two witnesses store, and a recovery hears them all](design/two-witnesses-store.md)
- [Every live host is a witness](design/every-host-a-witness.md)
- [Hosts keep the site's log](design/archives.md)
- [A site replays its archive by itself](design/replaying.md)
- [A hub's extra replica lives inside a node of its parent](design/hubs.md)

## Restores and lost groups

- [One protocol for a group that has gone back](design/recovery-protocol.md)
- [A host keeps each server's record, and a restore adopts it](design/keepsakes.md)
- [A site takes writes only while a host or a region accepts it](design/accepted-sites.md)
- [Every vouch for a region is an accepted loss](design/doubt-counts-as-loss.md)
- [A region deposits what it gives out with five sites](design/deposits.md)
- [Homes move by hash slot, and the heir does the work](design/moving-homes.md)
- [A directory change is confirmed only once a restore is sure to find it](design/confirm-once-copied.md)
- [A copy sweeps out missed deletions a range of keys at a time](design/swept-in-pages.md)
- [A site acts on a directory change at once, and shows it once it is confirmed](design/shown-once-confirmed.md)
- [A silent home's keepers pass its changes on, under a region's signature](design/keepers-pass-changes-on.md)
- [The operator's machine carries the directory to a site that it restores in a cut](design/carried-directory.md)
- [A copy that proves nothing is still kept, and still used](design/salvage.md)
- [One way to hand hosts what a restore will need](design/notes-for-a-restore.md)

## Quota

- [Paying directly: why the ledger left the launch's path](design/quota-direct-payments.md)
- [Eras: keeping a limit exact while sites pay each other](design/quota-eras.md)
- [Quota across restores and deletions](design/quota-across-restores.md)
- [A lost payment heals between its two parties](design/lost-payments.md)
- [A site that has never served](design/unbuilt-sites.md)
- [Where spare rights rest, and whom a short site asks](design/quota-placement.md). *Partly superseded.*
- [Taking the detours out of the wait for rights](design/quota-detours.md)
- [An urgent note goes ahead as a sealed datagram](design/quota-datagrams.md)
- [A site holds rights by demand, and no region holds them all](design/quota-exposure.md)
- [A busy, wide project keeps its rights in pools](design/quota-pools.md)
- [A giant over its limit gets 403s, on slow leaders too](design/quota-at-the-limit.md)
- [A map of idle rights replaces the centre's hints](design/quota-map.md)
- [A site fetches rights on the calls that come before a launch](design/quota-warnings.md)
- [The race for a quota, and the slow 403](design/quota-census.md)
- [Reserves, and quota as seen during a cut](design/reserves-and-use-in-a-cut.md)
- [The default quota class is copied into a project when it is made](design/default-quota-class.md)
- [The shape of the escrow](design/quota-escrow.md). *Superseded by [direct payments](design/quota-direct-payments.md).*
- [Overlapping quota polls](design/overlapping-polls.md). *Superseded by [direct payments](design/quota-direct-payments.md).*
- [Where idle rights sit](design/quota-policy.md). *Superseded by [the new placement](design/quota-placement.md).*

## Compute

- [Choosing a host](design/placement.md)
- [Launches that name no site](design/launches-without-a-site.md). *Its last section is superseded by [absence at a cut site](design/absence-at-a-cut-site.md).*
- [Keys belong to a site](design/keys-belong-to-a-site.md)
- [A key with no site has one deciding home](design/one-home-for-a-key.md)
- [Letting an affinity group move, and never split](design/server-groups.md)
- [How agents follow their site](design/agent-sessions.md)
- [One file for each kind of step](design/steps.md)
- [One interface for what a server holds](design/attachments.md)
- [Real guests](design/real-guests.md)
- [The serial console](design/serial-console.md)
- [A live guest arrives paused, and its site chooses the copy](design/live-migration.md)
- [A site chooses a volume's copies, and its hosts follow orders](design/volumes.md)
- [A volume's front is a quorum, and any fault ends its session](design/volume-copies.md)
- [Keeping guests apart](design/isolation.md)
- [Tenants' networks](design/tenant-networks.md)
- [A tenant's network at many sites](design/networks-at-many-sites.md)
- [A port follows its server](design/ports-that-follow.md)
- [A site believes one agent for each host](design/host-identity.md)
- [Placing around dead and failing hosts](design/sick-hosts.md)
- [Fencing with nobody on site](design/fencing.md)
- [Emptying a rack, and moving an affinity group](design/emptying-hosts.md)
- [Moving images and disks](design/moving-disks.md)
- [Usage that is exact and bounded](design/usage.md)
- [Usage after a restore is whole, or its gap is named](design/usage-gaps.md)
- [A bill is whole, or names its gap](design/whole-bills.md)
- [A set's user data stays out of the directory](design/secrets-of-sets.md)
- [Server sets](design/server-sets.md)
- [Nearness and kept room](design/nearness-and-room.md)
- [Pins belong to a claim](design/pins.md)
- [Where a tenant's image is kept](design/image-data.md)
- [Storing and sending a plan in pieces](design/plans-in-pieces.md)
- [An edit of networks costs what it changes](design/cheap-edits.md)
- [A site learns a far port when a guest first sends to it](design/far-ports-on-demand.md)
- [A launch pulls its port, and moved ports are rows at the region](design/moved-ports.md)
- [What a launch from real tools costs](design/tools-cost.md)
- [A site's own region stands in for it in lists of ports](design/ports-of-a-silent-site.md)
- [Tenants' packets cross the WAN in WireGuard](design/private-wan.md)
- [A launch is accepted before its address has come](design/late-addresses.md)
- [One outlet that a host's routers share](design/shared-outlet.md)
- [A router's subnets win over whatever is outside](design/overlapping-routers.md)

## Listings

- [A full index in each region](design/listing-index.md). *Its copy in every region is superseded by the next.*
- [A fixed number of copies of the index](design/listing-copies.md)
- [Keeping a listing's age true, and small](design/listing-age.md)
- [Ages on a clock that a time daemon slews](design/slewed-clocks.md)
- [One tenant's burst](design/listing-bursts.md). *Partly superseded.*
- [Several links for a burst](design/listing-links.md)
- [Fewer rules for a failing index](design/listing-failover.md)
- [One merge of dated copies](design/listing-merge.md)
- [Index nodes that stayed behind their peers](design/listing-lag.md). *Its rules are superseded by [fewer rules](design/listing-failover.md).*
- [Taking over a site inside the bound](design/listing-takeover.md). *Its rules are superseded by [fewer rules](design/listing-failover.md).*
- [Keeping a cut site's rows across a restart of the index](design/listing-archive.md)
- [Absence at a cut site](design/absence-at-a-cut-site.md). *Partly superseded by the next.*
- [Kept rows in the store](design/kept-rows-in-the-store.md)
- [Polls without witnesses](design/polls-without-witnesses.md). *Superseded by the next.*
- [A poll leaves a site out by the votes of most](design/votes-for-polls.md)
- [A node's cost in a larger fleet](design/flat-costs.md)
- [A large fleet's index is split by project](design/split-index.md). *Superseded by the next.*
- [Whole copies, made cheap](design/whole-copies.md)
- [The index's rows are in a native table](design/native-table.md)
- [Where an index node's core goes at the peak](design/index-at-the-peak.md)
- [Polls from the index](design/polls-from-the-index.md)
- [Polling for changes](design/polling-for-changes.md). *Superseded by [polls from the index](design/polls-from-the-index.md).*
- [What a page costs](design/listing-cost.md)
- [A busy endpoint reuses the index's answers](design/busy-endpoints.md)

## Identity and the API

- [How the directory reaches every site](design/directory.md)
- [The directory travels on one beat a second, and its fallbacks share a budget](design/directory-beat.md)
- [What a project costs a large fleet](design/cheaper-projects.md)
- [The peak on 2,000 sites](design/two-thousand-sites.md)
- [A region shows nothing until its trustees have it](design/directory-at-the-trustees.md)
- [Forgetting the directory's deletions](design/forgetting-deletions.md)
- [Tokens that a stolen site cannot turn into an admin's](design/tokens.md). *Partly superseded.*
- [A token carries its user's own signature](design/signed-logins.md)
- [No site can guess at an admin's password](design/hidden-salts.md)
- [Another region takes a change that ends access](design/endings.md)
- [Tokens end by counted time](design/counted-time.md)
- [Nothing refuses a change that ends access](design/ending-access.md)
- [Speaking OpenStack without pretending](design/compatibility.md)
- [Nova's fields that a server's row lacks](design/fields-that-rows-lack.md)
- [A small answer is given only where it is true](design/small-answers.md)
- [A change notes what it ends, and the leader erases that in steps](design/cascades-in-steps.md)
- [Dating the directory's copy](design/dated-copies.md)

## Speed

- [Measuring the peak](design/measuring-the-peak.md). *Partly superseded.*
- [A run on many machines that nobody attends](design/many-machines.md)
- [One budget for dials](design/dial-budget.md)
- [Fewer links in a large fleet](design/fewer-links.md)
- [A family of loads, and what 0.3.0 does on it](design/family-of-loads.md)
- [Loads with keys, polls, and a fleet that is never whole](design/honest-loads.md)
- [What broke only at 300 sites](design/full-peak.md). *Partly superseded.*
- [A fleet that ran short of CPU stayed down](design/collapse.md). *Partly superseded.*
- [Why a fleet that lacks CPU collapsed](design/short-of-cpu.md)
- [Refusals by nodes that were only catching up](design/needless-refusals.md)
- [Everyday faults under the peak load, in 0.7.0](design/faults-of-0.7.0.md)
- [Going around a slow member](design/slow-members.md)
- [A window for pages on each link](design/thin-links.md)
- [Pacing a project's bulky changes](design/bulky-changes.md)
- [Overload: what to admit, and how to know](design/overload.md). *Partly superseded.*
- [No call may stall a node](design/bounded-work.md). *Partly superseded.*
- [Charging a project for the work that it causes](design/charges.md)
- [The bytes that a process holds for its clients](design/held-bytes.md)
- [One way across the WAN](design/one-way-across.md). *Partly superseded.*
- [Quiet links: bursts, hedges, and the gap to the model](design/quiet-links.md)
- [Forwarding between sites](design/forwarding.md). *Superseded by [one way across](design/one-way-across.md).*
- [API workers](design/api-workers.md)
- [A follower's writes in batches](design/batches.md)
- [Agents' exchanges through followers](design/couriers.md)
- [Memory that a node shares with its workers](design/commons.md)
- [Prepared writes](design/prepared-writes.md)
- [Parties: a burst as one write](design/parties.md)
- [Cheaper commits, and what stops them](design/cheaper-commits.md)
- [Reflexes: a link confirms reads](design/reflexes.md)
- [The audit entry after the reply](design/audit-after-the-reply.md)
- [Warm workers](design/warm-workers.md)
- [A large store that does not stall](design/large-store.md)
- [A cheaper leader](design/cheaper-leader.md)
- [A cheaper path for a request](design/request-path.md)
- [One hot site: 2,000 launches a second on one core](design/hot-site.md). *From before a node had workers, or a leader paced its commits.*
- [Counted ceilings](design/counted-ceilings.md)
- [Where a node's CPU goes](design/wake-ups.md)
- [Slow jobs on the heartbeat](design/one-beat.md)
- [What a site's snapshot keeps of ended servers](design/snapshot-growth.md)
- [Shortening a cold node's paths](design/cold-paths.md)
- [A busy process keeps its heap on huge pages](design/huge-pages.md)
- [What 0.9.0 costs, beside 0.8.0](design/cost-of-0.9.0.md)
- [What a site's store costs, and how it compares with etcd](design/store-wake-ups.md)
- [Rendering a server](design/rendering.md)
- [What every call costs](design/calls.md)
- [What made the ordinary calls dearer](design/dearer-calls.md)
- [Why a quiet site costs more than in 0.6.0](design/quiet-sites.md)
- [Where a plain launch's time goes](design/launch-path.md)
- [A busy process read one message a turn](design/one-record-a-turn.md)
- [A node refuses only for a queue that it has now](design/refuse-only-for-a-queue.md)
- [One door](design/one-door.md)
- [A week of audit trail](design/a-week-of-audit.md)
- [A commit that goes on sooner without a late replica](design/late-replicas.md)
- [A large lab's nodes wait while cores are idle](design/idle-cores-of-a-large-lab.md)

## Evidence

- [What the simulator found](design/bugs-found-in-simulation.md)
- [Repairs among the simulator's faults](design/repairs-in-the-storm.md)
- [Pairing faults with the requests that they endanger](design/paired-faults.md)
- [Model-checking recovery](design/recovery-model.md)
- [Checking the promises from outside](design/chaos.md)
- [What the fixes of 0.8.0 cost the main job](design/cost-of-0.8.0.md)
- [Checks that were loosened](design/loosened-checks.md)
- [A table of who may wait for whom](design/table-of-waits.md)
- [Power cuts and a first install, on separate machines](design/separate-machines.md)
- [The check of 0.5.0: aimed schedules, power cuts and new seeds](design/check-of-0.5.0.md)
- [The check of 0.7.0: restores, cuts and dead hosts, judged from outside](design/check-of-0.7.0.md)
- [0.7.0 on 100, 300 and 1,000 real sites](design/fleets-of-0.7.0.md)
- [300 sites under faults, after the index's fixes](design/peak-after-the-index-fixes.md)
- [What became of each bug of 0.5.0](design/verdicts-on-0.5.0.md)
- [Five doubts that 0.5.0's records left](design/leads-left-by-0.5.0.md)
- [The final check: faults under the full peak](design/final-check.md)
- [Figures from earlier commits](design/earlier-figures.md)
- [The figures of 0.3.0](design/figures-of-0.3.0.md)
- [The figures of 0.4.0](design/figures-of-0.4.0.md)
- [The figures of 0.5.0, beside 0.4.0's](design/figures-of-0.5.0.md)
- [What the fixes of 0.6.0 cost](design/figures-of-0.6.0.md)
- [What 0.7.0 gained and cost](design/figures-of-0.7.0.md)
- [The manual's figures up to 0.8.0](design/figures-of-0.8.0.md)
- [Checking 0.8.0 from outside](design/check-of-0.8.0.md)
- [Checking 0.9.0 from outside](design/check-of-0.9.0.md)

## Operating it

- [The authority stays with the operator](design/enrolment.md)
- [Revoking certificates when some sites hear nothing for a month](design/revocation.md)
- [Certificates that end by revocation, and never by date](design/certificate-expiry.md)
- [Repairs with nobody at the site](design/remote-repairs.md)
- [Repairs that are interrupted](design/interrupted-repairs.md)
- [Watching 300 sites that are idle most of the time](design/monitoring.md)
- [A console that says only what it knows](design/console.md)
- [An audit trail that a launch does not wait for](design/audit.md)
- [A group shuts older releases out](design/formats.md)
- [What a failed background job costs](design/failed-jobs.md)

## The lab

- [A lab's processes are forked from one parent](design/lab-processes.md)
- [The lab's WAN is a relay that works out what TCP would do](design/wan-relay.md)

## Bugs

Each bug has an entry in [a folder of its own](bugs/README.md).
