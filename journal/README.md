# Journal

Each entry opens with one key decision and its result. Then come the problem, the options with their numbers, and what
failed. An entry describes the product as it was then, and says at its top if a later decision replaced it.
[The manual](../README.md) describes the present. The options that lost are in [experiments/](../experiments), and
`benchmarks/tiny` checks that each still runs.

## Ten to read first

| Entry | What it explains |
|---|---|
| [What site homing buys](premise.md) | Why there is no central database, measured against having one |
| [Our own replicated store](own-store.md) | Why a launch is one function at one leader |
| [One deadline for each request](deadlines.md) | Why a call that got 504 cannot undo a later one |
| [Paying directly](quota-direct-payments.md) | How a site gets quota in one round trip |
| [Eras](quota-eras.md) | Why the limit is still exact |
| [A full index](listing-index.md) | How one request lists 300 sites |
| [One way across the WAN](one-way-across.md) | How a call outruns a lost packet |
| [A fleet that ran short of CPU stayed down](collapse.md) | Why every fallback is rationed |
| [A native module](native-module.md) | Which parts are not Python, and what each gains |
| [Checking the promises from outside](chaos.md) | What the claims rest on |

## The whole

- [What site homing buys](premise.md)
- [The baseline](baseline.md)

## Store

- [Our own replicated store, and not etcd at each site](own-store.md)
- [Replicas that forget](store-recovery.md)
- [A vouch must not reuse a term](vouching.md)
- [A failed sync, and the process that comes after it](failed-syncs.md)
- [Forgetting request ids without trusting a clock](store-request-ids.md). *Its 15 s rule for late calls is superseded by the next.*
- [One deadline for each request](deadlines.md)
- [Batches are bounded by bytes](batches-by-bytes.md)
- [The store's own files, against SQLite and LMDB](store-files.md)
- [A native module for the store's inner loops](native-module.md)
- [A mapper that refuses, against ROME's that pretends](mapper.md)
- [One query engine](one-query-engine.md)
- [Lean transactions](lean-transactions.md)

## Quota

- [Paying directly: why the ledger left the launch's path](quota-direct-payments.md)
- [Eras: keeping a limit exact while sites pay each other](quota-eras.md)
- [Quota across restores and deletions](quota-across-restores.md)
- [A lost payment heals between its two parties](lost-payments.md)
- [A site that has never served](unbuilt-sites.md)
- [Where spare rights rest, and whom a short site asks](quota-placement.md). *Partly superseded.*
- [Taking the detours out of the wait for rights](quota-detours.md)
- [The race for a quota, and the slow 403](quota-census.md)
- [Reserves, and quota as seen during a cut](reserves-and-use-in-a-cut.md)
- [The shape of the escrow](quota-escrow.md). *Superseded by [direct payments](quota-direct-payments.md).*
- [Overlapping quota polls](overlapping-polls.md). *Superseded by [direct payments](quota-direct-payments.md).*
- [Where idle rights sit](quota-policy.md). *Superseded by [the new placement](quota-placement.md).*

## Compute

- [Choosing a host](placement.md)
- [Launches that name no site](launches-without-a-site.md). *Its last section is superseded by [absence at a cut site](absence-at-a-cut-site.md).*
- [Keys belong to a site](keys-belong-to-a-site.md)
- [Letting an affinity group move, and never split](server-groups.md)
- [How agents follow their site](agent-sessions.md)
- [Real guests](real-guests.md)
- [Moving images and disks](moving-disks.md)

## Listings

- [A full index in each region](listing-index.md). *Its copy in every region is superseded by the next.*
- [A fixed number of copies of the index](listing-copies.md)
- [Keeping a listing's age true, and small](listing-age.md)
- [Ages on a clock that a time daemon slews](slewed-clocks.md)
- [One tenant's burst](listing-bursts.md). *Partly superseded.*
- [Several links for a burst](listing-links.md)
- [Fewer rules for a failing index](listing-failover.md)
- [One merge of dated copies](listing-merge.md)
- [Index nodes that stayed behind their peers](listing-lag.md). *Its rules are superseded by [fewer rules](listing-failover.md).*
- [Taking over a site inside the bound](listing-takeover.md). *Its rules are superseded by [fewer rules](listing-failover.md).*
- [Keeping a cut site's rows across a restart of the index](listing-archive.md)
- [Absence at a cut site](absence-at-a-cut-site.md)
- [Polls from the index](polls-from-the-index.md)
- [Polling for changes](polling-for-changes.md). *Superseded by [polls from the index](polls-from-the-index.md).*
- [What a page costs](listing-cost.md)
- [A busy endpoint reuses the index's answers](busy-endpoints.md)

## Identity and the API

- [How the directory reaches every site](directory.md)
- [Forgetting the directory's deletions](forgetting-deletions.md)
- [Tokens that a stolen site cannot turn into an admin's](tokens.md)
- [Speaking OpenStack without pretending](compatibility.md)
- [Nova's fields that a server's row lacks](fields-that-rows-lack.md)

## Speed

- [Measuring the peak](measuring-the-peak.md). *Partly superseded.*
- [A family of loads, and what 0.3.0 does on it](family-of-loads.md)
- [Loads with keys, polls, and a fleet that is never whole](honest-loads.md)
- [What broke only at 300 sites](full-peak.md). *Partly superseded.*
- [A fleet that ran short of CPU stayed down](collapse.md)
- [Overload: what to admit, and how to know](overload.md). *Partly superseded.*
- [No call may stall a node](bounded-work.md). *Partly superseded.*
- [Charging a project for the work that it causes](charges.md)
- [The bytes that a process holds for its clients](held-bytes.md)
- [One way across the WAN](one-way-across.md). *Partly superseded.*
- [Quiet links: bursts, hedges, and the gap to the model](quiet-links.md)
- [Forwarding between sites](forwarding.md). *Superseded by [one way across](one-way-across.md).*
- [API workers](api-workers.md)
- [A cheaper leader](cheaper-leader.md)
- [A cheaper path for a request](request-path.md)
- [One hot site: 2,000 launches a second on one core](hot-site.md). *From before a node had workers, or a leader paced its commits.*
- [Where a node's CPU goes](wake-ups.md)
- [Shortening a cold node's paths](cold-paths.md)
- [What a site's store costs, and how it compares with etcd](store-wake-ups.md)
- [Rendering a server](rendering.md)
- [What every call costs](calls.md)
- [What made the ordinary calls dearer](dearer-calls.md)
- [A busy process read one message a turn](one-record-a-turn.md)

## Evidence

- [What the simulator found](bugs-found-in-simulation.md)
- [Repairs among the simulator's faults](repairs-in-the-storm.md)
- [Model-checking recovery](recovery-model.md)
- [Checking the promises from outside](chaos.md)
- [A table of who may wait for whom](table-of-waits.md)
- [Power cuts and a first install, on separate machines](separate-machines.md)
- [The check of 0.5.0: aimed schedules, power cuts and new seeds](check-of-0.5.0.md)
- [What became of each bug of 0.5.0](verdicts-on-0.5.0.md)
- [Five doubts that 0.5.0's records left](leads-left-by-0.5.0.md)
- [The final check: faults under the full peak](final-check.md)
- [Figures from earlier commits](earlier-figures.md)
- [The figures of 0.3.0](figures-of-0.3.0.md)
- [The figures of 0.4.0](figures-of-0.4.0.md)
- [The figures of 0.5.0, beside 0.4.0's](figures-of-0.5.0.md)
- [What the fixes of 0.6.0 cost](figures-of-0.6.0.md)

## Operating it

- [The authority stays with the operator](enrolment.md)
- [Revoking certificates when some sites hear nothing for a month](revocation.md)
- [Certificates that end by revocation, and never by date](certificate-expiry.md)
- [Repairs with nobody at the site](remote-repairs.md)
- [Repairs that are interrupted](interrupted-repairs.md)
- [Watching 300 sites that are idle most of the time](monitoring.md)
- [A console that says only what it knows](console.md)
- [An audit trail that a launch does not wait for](audit.md)

## The lab

- [A lab's processes are forked from one parent](lab-processes.md)
- [The lab's WAN is a relay that works out what TCP would do](wan-relay.md)

## Bugs

One entry for each bug of 0.5.0 or later. [The README](../README.md#known-issues) lists those that are open.

- [A 409 named a stage of a revert that no read shows](bug-refusal-named-a-reverts-stage.md)
- [A batch made 4 servers where 72 fitted](bug-batch-in-a-cut.md)
- [A burst of large listings froze its node](bug-listing-burst-froze-its-node.md)
- [A busy node's listing waited past its deadline for a shared answer](bug-shared-answer-outlasted-a-page.md)
- [A busy site refused the launches that an election had held up](bug-election-backlog-taken-for-overload.md)
- [A census overlooked a site that had spent all it was paid](bug-census-overlooks-a-holder.md)
- [A change of leader failed two kinds of launch](bug-election-outlasted-a-launch.md)
- [A copy of the operator's directory from before a host's enrolment passed as current](bug-old-copy-misses-an-agent.md)
- [A credential or a grant outlived the deletion that should have ended it](bug-cascade-skipped.md)
- [A cut site dated its restore by its own clocks](bug-restore-dated-by-unchecked-clocks.md)
- [A deleted flavor still read 200](bug-deleted-flavor-shown.md)
- [A deleted marker skipped the rest of a listing](bug-deleted-marker.md)
- [A deleted server's spare copy shared its address with a new server](bug-address-of-a-spare-copy.md)
- [A directory change was confirmed after a restore had lost it](bug-restore-during-a-directory-change.md)
- [A drain ended well while unknown guests ran on its host](bug-drain-passed-over-unknown-guests.md)
- [A drain or an evacuation exited with 0 while servers were down or unmoved](bug-drain-counts-unmoved-servers.md)
- [A failed evacuation split an affinity group over two sites](bug-affinity-split-by-evacuation.md)
- [A failed rebuild showed a key, user data or image that the guest did not have](bug-failed-rebuild-shows-new-setup.md)
- [A fence freed the quota of a resize that had happened](bug-fence-frees-quota.md)
- [A follower failed the reads that met its disk filling up](bug-reads-at-a-filling-disk.md)
- [A frozen QEMU hung its stop, and five hung their host](bug-frozen-guests-hung-their-host.md)
- [A frozen worker gave a page that was older than it said](bug-frozen-worker-aged-a-page.md)
- [A guest that died before its move was confirmed read as running](bug-dead-guest-awaits-confirmation.md)
- [A guest that panics without saying so stays ACTIVE](bug-unreported-panic.md)
- [A guest was started on a disk that had gone half of the way back](bug-half-reverted-disk.md)
- [A guest whose record was lost was erased, and one whose directory was lost ran on](bug-lost-record-erased-its-disk.md)
- [A hand-over under load often lost its election](bug-hand-over-loses-its-election.md)
- [A hard reboot grew a disk past its flavor](bug-disk-grown-to-an-outdated-record.md)
- [A hard reboot left a disk smaller than its flavor's](bug-hard-reboot-leaves-disk-small.md)
- [A healthy disk was called damaged while its guest wrote to it](bug-busy-disk-called-damaged.md)
- [A healthy site's poll was refused as another site's cut ended](bug-polls-refused-at-a-heal.md)
- [A host named SITE/x could act for every host of its site](bug-slashed-host-name.md)
- [A host's name was taken as another host's number](bug-host-name-taken-as-a-number.md)
- [A keyed launch on a host made a twin once that host had moved](bug-keyed-twin-after-a-host-moved.md)
- [A keyed launch that named no site made a twin through another site](bug-keyed-twin-through-another-site.md)
- [A keyed repeat got 409 once its affinity group had moved](bug-keyed-repeat-after-group-moved.md)
- [A keyed repeat was refused under a leader of 0.5.0](bug-repeat-refused-under-old-leader.md)
- [A large page hid every other site](bug-large-page-hides-sites.md)
- [A launch that had run was refused after its site lost the commit](bug-refusal-after-a-lost-commit.md)
- [A launch that ran out of time named no cause](bug-late-launch-named-no-cause.md)
- [A launch that was shed on its way to a site got 503](bug-shed-launch-got-503.md)
- [A leader that alone lost one group stalled quota with it](bug-leader-loses-some-groups.md)
- [A ledger gave away a reserve whose site had not said what it holds](bug-unheard-reserve-given-away.md)
- [A limit that came into force late got 504, which blamed a healthy region](bug-late-limit-blames-its-region.md)
- [A listing that waited out a cut gave a quarter of its rows](bug-short-page-at-a-heal.md)
- [A login that raced a change got a lasting token for a disabled project](bug-token-for-disabled-project.md)
- [A lost connection to libvirt failed a step](bug-lost-daemon-failed-a-step.md)
- [A lost disk was replaced by a blank one, and the server read ACTIVE](bug-blank-disk.md)
- [A lost key pair was dropped if its name had been used again](bug-lost-key-pair-gives-way.md)
- [A marker of a silent site's service was called unknown](bug-services-marker-in-a-cut.md)
- [A member removed an admin's lock](bug-member-removed-admins-lock.md)
- [A member that a restore brought back could start against its group's policy](bug-revived-member-breaks-its-group.md)
- [A mistaken vouch started no recount](bug-mistaken-vouch.md)
- [A mistaken vouch was noticed, and then undid the lost changes everywhere](bug-vouch-buried-lost-changes.md)
- [A move at a cut site waited for a deleted image](bug-move-waited-for-a-deleted-image.md)
- [A move erased the only disk, as the other copy still had its record](bug-record-taken-for-a-disk.md)
- [A named site's servers were missing from a listing](bug-named-sites-rows-missing.md)
- [A new leader's refusal blamed a healthy site](bug-new-leader-blamed-a-healthy-site.md)
- [A node that could hear but not send swallowed quota notes](bug-mute-node-swallowed-notes.md)
- [A node trusted its copy of the directory however stale it was](bug-stale-directory.md)
- [A node with no leader signed for its site's quota notes, and dropped them](bug-leaderless-node-drops-quota-notes.md)
- [A pending limit blamed healthy sites](bug-pending-limit-blames-healthy-sites.md)
- [A planted bug did not always strike](bug-planted-deadline-bug-missed.md)
- [A poll lost a change for good](bug-polls-lose-changes.md)
- [A rebuild accepted a host that a launch would refuse](bug-rebuild-chose-by-other-rules.md)
- [A refusal blamed sites that were only late](bug-late-sites-were-blamed.md)
- [A refusal said that its own site did not answer](bug-refusal-blamed-its-own-site.md)
- [A refused launch left its key's route or its group's pin behind](bug-refused-launch-binds.md)
- [A region of an older release looked leaderless to its own sites](bug-old-region-looks-leaderless.md)
- [A region split its vote five times in a row](bug-region-split-its-vote.md)
- [A region that had missed a revocation spoke for a site that had stored it](bug-region-witness-behind-the-site.md)
- [A region that was restored without another gave that one's names out again](bug-restore-frees-names.md)
- [A region's leader that alone lost another region hid revocations from its sites](bug-region-leader-hides-revocations.md)
- [A region's restore dropped a limit that had just been confirmed](bug-restore-drops-a-fresh-limit.md)
- [A region's restore dropped a reserve that had just been confirmed](bug-restore-drops-a-fresh-reserve.md)
- [A removed host came back with guests that had been deleted](bug-removed-host-returns.md)
- [A replacement lost its outer addresses, and a cut site stopped a rotation](bug-replacement-and-rotation-stumble.md)
- [A replica deleted another group's snapshot, and stopped at a read error](bug-strange-and-unreadable-files.md)
- [A request with a bare line feed was read in two ways](bug-known-head-with-a-bare-line-feed.md)
- [A resize or a move that failed late discarded what its guest had written](bug-failed-step-discarded-writes.md)
- [A resize that a kill and a fence interrupted left a guest larger than its server](bug-interrupted-resize-unlisted.md)
- [A restart left waiting requests unanswered](bug-restart-left-requests-unanswered.md)
- [A restarted node of a cut site refused a poll of its own zone](bug-cut-site-refuses-own-poll.md)
- [A restore began below an earlier loss, and so did not count as one](bug-restore-below-a-shown-loss.md)
- [A restore did not wait for a revoked host](bug-restore-ignores-revoked-host.md)
- [A restore discarded a group that had come back](bug-restore-discards-a-group-that-came-back.md)
- [A restore reused the numbers of instructions](bug-restore-reuses-numbers.md)
- [A restore that asked a lagging site first erased what the other sites held](bug-lagging-site-hid-later-changes.md)
- [A restore that failed left its disks full](bug-failed-restore-fills-disks.md)
- [A restored ledger dropped reserves, showed no limit and ignored a lower one](bug-restored-ledger.md)
- [A restored region forgot where keyed launches had gone](bug-restore-forgets-claims.md)
- [A restored region minted under an old limit as the site with the new one returned](bug-recount-ends-before-take-back.md)
- [A restored region undid what only a silent site held](bug-restore-undoes-what-a-silent-site-holds.md)
- [A restored region undid what other groups still held](bug-restore-undoes-what-others-hold.md)
- [A restored site removed a host that it had not heard](bug-unheard-host-removed.md)
- [A restored site trusted the fences in its backup](bug-restore-trusts-old-fences.md)
- [A revert returned the disk, and then said that it had failed](bug-revert-took-effect-and-denied-it.md)
- [A revert that crossed a leader of 0.5.0 went on as a migration](bug-revert-lost-its-direction.md)
- [A revert that had failed erased the good copy, as its guest could not be stopped](bug-failed-revert-taken-for-done.md)
- [A revert that had failed still cost the server its newer disk](bug-newer-disk-erased-after-a-failed-revert.md)
- [A revert, a confirmation or a failed evacuation erased the only copy within reach](bug-only-copy-erased.md)
- [A revoked token could be exchanged for one that was good everywhere](bug-exchange-outlives-revocation.md)
- [A rotation of the authority gave up on an agent that it had itself cut off](bug-rotation-gave-up-on-an-agent.md)
- [A rotation of token keys gave a revoked node its key back](bug-rotation-unrevokes-tokens.md)
- [A row of the table of waits passed by luck](bug-recount-row-counted-handshakes.md)
- [A search found a name free by rows that were not the last](bug-name-free-by-old-rows.md)
- [A search found a name free on the word of processes that had restarted](bug-name-free-after-restarts.md)
- [A search said that a name was free](bug-name-wrongly-free.md)
- [A second evacuation started a stopped server](bug-evacuation-starts-stopped-server.md)
- [A server named with 255 dots could not be sought by name](bug-name-of-dots-cannot-be-sought.md)
- [A server that moved since the backup ran twice, or gave its address away](bug-moved-server-runs-twice.md)
- [A site caught up with a region that was itself behind, or never caught up](bug-woken-region-levels-its-sites.md)
- [A site missed a short loss that its host had seen](bug-short-loss-at-a-site.md)
- [A site that was restored while cut took tokens that had been revoked](bug-restored-site-takes-revoked-token.md)
- [A site whose addresses were corrected before it was built never started](bug-corrected-site-never-starts.md)
- [A site whose disks had gone back paid out rights that it had spent](bug-site-pays-before-its-hosts-are-heard.md)
- [A site whose leader alone lost the WAN never heard of revocations](bug-leader-without-uplink.md)
- [A site with fast clocks refuses its own tokens once all its nodes restart](bug-fast-site-forgets-its-lead.md)
- [A site with no server kept a project's whole quota](bug-empty-site-keeps-the-quota.md)
- [A site with no server kept half of the spare quota](bug-empty-site-keeps-half.md)
- [A site's founders were told different voters](bug-founders-told-different-voters.md)
- [A snapshot made a power cut pass for a loss of writes](bug-snapshot-shows-a-false-loss.md)
- [A stolen operator's directory opened every later backup](bug-backups-key-never-changed.md)
- [A survivor's backup lacked its last write](bug-salvage-drops-last-write.md)
- [A test expected a search to work at the instant of a heal](bug-search-refused-just-after-a-heal.md)
- [A test's port was taken before its node started](bug-test-lost-its-port.md)
- [A token that a lost change had ended was good again after the take-back](bug-regiven-role-revived-a-token.md)
- [A walk by id markers skipped servers once a marker's old place was lost](bug-second-listing-moves-a-page-end.md)
- [A wrong date brought revoked tokens back](bug-revoked-token-returns-after-clock-jump.md)
- [After a restore, a confirmation erased a server's only live disk](bug-restore-erases-live-disk.md)
- [After a restore, an order outranked a guest that the site had never seen](bug-orders-outrank-unheard-guests.md)
- [After a restore, any action could grow a guest unchecked](bug-restored-guest-grows.md)
- [After a rotation, a key no longer told two passwords apart](bug-keyed-password-after-rotation.md)
- [An accepted loss skipped a restore's steps](bug-accepted-loss-skips-restore-steps.md)
- [An affinity batch tried one host, and an empty group ignored where a launch entered](bug-affinity-launches.md)
- [An affinity group that a restore left on two hosts could not be joined](bug-restore-splits-a-group.md)
- [An agent that was upgraded before its site put healthy servers in ERROR](bug-agent-ahead-of-its-site.md)
- [An application credential worked again once its user was enabled or given the role again](bug-credential-comes-back.md)
- [An election in the only region gave an admin a token for one site](bug-local-admin-token-after-election.md)
- [An empty page ended a stock client's listing](bug-empty-page-with-a-link.md)
- [An endpoint acknowledged a tag, and then listed without it](bug-repeated-tag-not-listed.md)
- [An endpoint did not show its own writes](bug-endpoint-forgets-writes.md)
- [An endpoint listed only part of a batch that it had forwarded](bug-old-endpoint-lists-one-of-a-batch.md)
- [An evacuation trusted a fence that came with a backup](bug-evacuation-trusted-the-backups-fence.md)
- [An index dropped a replica's first push, and waited a round for the next](bug-first-push-overtook-its-answer.md)
- [An index node's troubles named healthy sites](bug-index-troubles-named-healthy-sites.md)
- [An interrupted restore could not be finished](bug-interrupted-restore.md)
- [An inventory hid a step that was still under way](bug-inventory-hid-an-unfinished-step.md)
- [An inventory lost rows, or gave a host other sizes, with exit code 0](bug-inventory-misreads.md)
- [An inventory's 931.513 GB became 931513 GB](bug-decimal-size-read-as-thousands.md)
- [An old operator's directory could found a group twice](bug-group-founded-twice.md)
- [An upgrade broke the moves of guests whose flavor has no disk](bug-upgrade-breaks-zero-disk-revert.md)
- [Ansible skipped a start after a stop that it had waited for](bug-start-skipped-after-waited-stop.md)
- [CI took an hour on 32 cores](bug-ci-length.md)
- [Calls got 503 long after a cut had healed](bug-short-deadlines-after-a-cut.md)
- [Connections that never began TLS locked everybody out of a node](bug-silent-connections.md)
- [Disks that all went back let launches in before guests were compared](bug-launch-after-rollback.md)
- [Failures on machines that were short of CPU](bug-starved-fleet.md)
- [Faults showed tenants their host's paths](bug-faults-showed-host-paths.md)
- [Four commands acted on a state that had passed](bug-commands-go-by-an-earlier-state.md)
- [Four refusals of a launch were wrong](bug-wrong-refusals-of-launches.md)
- [Guards were checked by the command, and not where its change was made](bug-guards-checked-too-early.md)
- [Healthy index nodes refused polls while most sites were out](bug-polls-refused-while-most-sites-are-out.md)
- [Large aggregates broke a site's list of hosts, and feeds had no bound in bytes](bug-large-aggregates-and-feeds.md)
- [Mixed versions passed quotas, and only the changelog warned](bug-mixed-versions.md)
- [On a full disk, a stop started the guest again](bug-stop-on-a-full-disk.md)
- [One broken link, or a deaf leader, refused calls](bug-one-broken-link-refused-calls.md)
- [One slow page named a healthy site](bug-slow-page-named-a-site.md)
- [One tenant's logins got other tenants' logins refused](bug-login-storm.md)
- [Open: some work has no bound](bug-work-without-a-bound.md)
- [Open: stolen keys reach far](bug-stolen-keys-reach-far.md)
- [OpenTofu replaced an application credential at every apply](bug-credential-replaced-at-every-apply.md)
- [Other sites did not list an aggregate that was made during its site's cut](bug-aggregate-made-in-a-cut-not-listed.md)
- [Pages of images and flavors had no bound in bytes](bug-pages-without-a-bound.md)
- [Parallel edits of one record got 409](bug-parallel-edits.md)
- [Polls were told to start over for a loss that was older than they were](bug-polls-refused-after-lost-indexes.md)
- [Publishing never ended against a region on 0.5.0](bug-publish-loops-beside-old-region.md)
- [Real guests took disk that no claim counted](bug-disk-that-no-claim-counted.md)
- [Revocations arrived late, behind a tenant's images or a silent region](bug-late-revocations.md)
- [Saved memory and cached images were trusted without a check](bug-stale-memory-and-damaged-images.md)
- [Small breaks of the API's rules](bug-small-api-rules.md)
- [Some polls went by a clock that nobody had checked](bug-polls-went-by-unchecked-clocks.md)
- [Some requests took time or memory that nothing bounded](bug-work-that-nobody-paid-for.md)
- [The checks excused what the bugs did](bug-checks-excused-bugs.md)
- [The console said untrue things](bug-console-untruths.md)
- [The quota page called sites unreachable that it had not asked](bug-quota-page-blames-unasked-sites.md)
- [The simulator outgrew its machine, and then hung](bug-simulator-outgrew-its-machine.md)
- [The test for leaks weighed a cache](bug-leak-test-weighed-a-cache.md)
- [The workers' chaos test failed on a busy machine](bug-workers-test-needed-an-idle-machine.md)
- [Three answers misled stock clients](bug-answers-that-mislead-clients.md)
- [Two copies of a keyed launch withdrew each other until both were refused](bug-keyed-copies-withdrew-each-other.md)
- [Two floods took more than their share of a core](bug-floods-pass-their-share.md)
- [Two pulls of one copy ended each other for ever](bug-pulls-end-each-other.md)
- [Two replaced nodes came back and served as their site](bug-replaced-nodes-return-and-serve.md)
- [User data with a no-break space was accepted, and failed on its host](bug-user-data-with-a-no-break-space.md)
- [Whether a site had enrolled was guessed](bug-enrolment-was-guessed.md)
- [With any site cut, a list of ports that had a limit failed](bug-paged-ports-end-in-503.md)
- [With no fault, quota refused what fits](bug-quota-refuses-what-fits.md)
- [With several links broken, a node that reached a majority refused](bug-several-broken-links-refused-calls.md)
- [Withdrawing old token keys missed a node that had been replaced](bug-withdrawal-misses-replaced-node.md)
- [Workers could not read HTTPS files that their node had accepted](bug-workers-misread-https-files.md)
- [`openstack role remove` exited with 0 though the access stayed](bug-role-remove-hides-refusal.md)
- [openstacksdk could not page role assignments or services](bug-role-assignments-cannot-be-paged.md)
- [openstacksdk took a refused check of a role for its absence](bug-refused-role-check-read-as-absent.md)
