# Bugs

One entry for each bug of 0.5.0 or later. [The README](../../README.md#known-issues) lists those that are open.
An entry describes its own time, so a case that it calls open, or a test that it expects to fail, may have been mended since.

- [A 409 named a stage of a revert that no read shows](refusal-named-a-reverts-stage.md)
- [A BMC is accepted with a probe to which the nodes have no route](bmc-accepted-with-unroutable-probe.md)
- [A backup of a revert that had lost its former disk could not be restored](restore-of-a-half-lost-revert.md)
- [A balancer's own error passed for success](balancers-error-passed-for-success.md)
- [A batch made 4 servers where 72 fitted](batch-in-a-cut.md)
- [A begun move and its giver's recovery waited for each other](move-and-recovery-waited-for-each-other.md)
- [A burst of failed boots rests a host for ten minutes](burst-of-failed-boots-rests-a-host-for-ten-minutes.md)
- [A burst of large listings froze its node](listing-burst-froze-its-node.md)
- [A busy node's listing waited past its deadline for a shared answer](shared-answer-outlasted-a-page.md)
- [A busy site refused the launches that an election had held up](election-backlog-taken-for-overload.md)
- [A busy site was down for 25 s while one node copied the other's log](slow-copy-after-a-reboot.md)
- [A busy site's core was too full in the test of a leader's death](core-too-full-after-a-leaders-death.md)
- [A census overlooked a site that had spent all it was paid](census-overlooks-a-holder.md)
- [A change of leader failed two kinds of launch](election-outlasted-a-launch.md)
- [A change that got 504 looks done to a client that reads first](unconfirmed-change-shows-in-reads.md)
- [A clean restart counted as a power cut](clean-restart-counted-as-a-blackout.md)
- [A colleague who goes back to a template replaces the servers that have it](going-back-takes-another-key.md)
- [A colleague's unchanged template replaces a set's servers](colleagues-put-rolls-a-set.md)
- [A confirmation erased the only copy of an ephemeral disk](lost-ephemeral-disk-passed-for-none.md)
- [A connected site honoured a revoked token while the home and its keepers were down](revocation-died-with-its-keepers.md)
- [A connected site showed groups and networks that it knew to be old](connected-site-showed-an-old-plan.md)
- [A copy of the directory counted as settled past a change that it had skipped](settled-past-a-skipped-change.md)
- [A copy of the operator's directory from before a host's enrolment passed as current](old-copy-misses-an-agent.md)
- [A crash lost up to 5 s of tenants' audit entries](crash-lost-audit-entries.md)
- [A credential from 0.6.0 outlived its user's disabling](parted-credential-survived-a-disabling.md)
- [A credential or a grant outlived the deletion that should have ended it](cascade-skipped.md)
- [A credential was deleted for a role that was lost before it was made](credential-deleted-by-an-earlier-removal.md)
- [A crowded node refused calls that it had time for](crowded-node-refused-with-no-queue.md)
- [A cut during a project's first edit hid all its groups](cut-during-a-first-edit-hid-all-groups.md)
- [A cut site awaits a dead host after a power cut](cut-site-awaited-a-dead-host.md)
- [A cut site dated its restore by its own clocks](restore-dated-by-unchecked-clocks.md)
- [A cut site drops a project's plan with its last server](cut-site-dropped-its-plan-with-its-last-server.md)
- [A cut site found a floating address only by its id](cut-site-needs-a-floating-id.md)
- [A cut site refused `GET /limits` for a project that was busy elsewhere](cut-site-refuses-a-busy-projects-use.md)
- [A cut site refused its own servers' groups and networks](cut-site-refused-its-own-servers-groups.md)
- [A cut site that never learnt the fleet's time hid changes from a poller](site-without-the-fleets-time-hides-changes.md)
- [A cut site whose agents are all down takes no write](cut-site-without-agents-takes-no-write.md)
- [A dead region made a group's members name healthy sites](dead-region-named-healthy-sites.md)
- [A dead region's repair blocks revocations that another region would spread](dead-regions-repair-blocks-revocations.md)
- [A dead region's repair stopped the withdrawal of another home's token keys](dead-regions-repair-stopped-a-rotation.md)
- [A dead spare stopped a replacement](dead-spare-stopped-a-replacement.md)
- [A delete that a restored site did again undid later changes to its port](redone-delete-undid-its-ports-edits.md)
- [A deleted flavor still read 200](deleted-flavor-shown.md)
- [A deleted marker skipped the rest of a listing](deleted-marker.md)
- [A deleted rule stays at connected sites while its region is down](plans-are-not-passed-on.md)
- [A deleted server's spare copy shared its address with a new server](address-of-a-spare-copy.md)
- [A deleted user goes on uploading and downloading](transfers-outlast-ended-access.md)
- [A directory change was confirmed after a restore had lost it](restore-during-a-directory-change.md)
- [A disabled project was listed as enabled](disabled-project-listed-as-enabled.md)
- [A down host's server showed its power](down-hosts-server-showed-its-power.md)
- [A follower that is left alone lacks its own last write](lone-follower-lacks-its-last-write.md)
- [A lost region can take just over half of a pooled project's spare](lost-region-takes-over-half.md)
- [With slow disks, a read shows no power for a running guest](slow-disks-hide-a-live-power.md)
- [A hub of one spent rights that it had paid away](lone-hub-spent-what-it-had-paid.md)
- [A hub of one went on without writes that its parent had](hub-asked-too-few-for-its-log.md)
- [A restore took the wrong end of a live migration](restore-took-the-wrong-end-of-a-live-move.md)
- [A server that missed its hub's change of parent never came back](server-missed-the-far-voters-move.md)
- [Slow commits showed a dead host's power past 20 s](slow-commits-showed-power.md)
- [A drain ended well while unknown guests ran on its host](drain-passed-over-unknown-guests.md)
- [A drain or an evacuation exited with 0 while servers were down or unmoved](drain-counts-unmoved-servers.md)
- [A failed boot does not try the hosts that keep room for it](failed-boot-ignores-its-kept-room.md)
- [A failed evacuation split an affinity group over two sites](affinity-split-by-evacuation.md)
- [A failed job holds up other work](failed-job-holds-up-other-work.md)
- [A failed rebuild hid a damaged image under a running guest](failed-rebuild-hid-a-damaged-image.md)
- [A failed rebuild showed a key, user data or image that the guest did not have](failed-rebuild-shows-new-setup.md)
- [A failed step hid a grown disk from its site](failed-step-hid-a-grown-disk.md)
- [A fence after a restore made the backup's rows pass for current](fence-made-old-rows-current.md)
- [A fence freed the quota of a resize that had happened](fence-frees-quota.md)
- [A fenced host that returned at once started a guest](fenced-host-was-given-a-step.md)
- [A floating address cannot leave a dead host](floating-address-cannot-leave-a-dead-host.md)
- [A floating address got 409 with quota free](quota-on-its-way-called-used.md)
- [A floating address that moves within a host drops steady traffic](rebound-floating-address-drops-steady-traffic.md)
- [A follower failed the reads that met its disk filling up](reads-at-a-filling-disk.md)
- [A former leader kept an agent's poll, and orders did not reach the agent](former-leader-kept-an-agents-poll.md)
- [A free name got 409](free-name-got-409.md)
- [A frozen QEMU hung its stop, and five hung their host](frozen-guests-hung-their-host.md)
- [A frozen worker gave a page that was older than it said](frozen-worker-aged-a-page.md)
- [A full endpoint named healthy sites as unavailable](full-endpoint-named-healthy-sites.md)
- [A full site network cut a guest off in silence](full-site-network-silently-cuts-a-guest-off.md)
- [A full window refused a tenant's neighbours, and revocations](full-window-refused-neighbours-and-revocations.md)
- [A gap in usage closed over a wrong bill](usage-gap-closed-over-a-wrong-bill.md)
- [A group that ran 0.6.0 lacked the tick and the quota class](records-passed-over-in-an-upgrade.md)
- [A guest that died before its move was confirmed read as running](dead-guest-awaits-confirmation.md)
- [A guest that panics without saying so stays ACTIVE](unreported-panic.md)
- [A guest was started on a disk that had gone half of the way back](half-reverted-disk.md)
- [A guest whose record was lost was erased, and one whose directory was lost ran on](lost-record-erased-its-disk.md)
- [A half-upgraded site with a dead node elected no leader](half-upgraded-site-had-no-leader.md)
- [A hand-over under load often lost its election](hand-over-loses-its-election.md)
- [A hard reboot grew a disk past its flavor](disk-grown-to-an-outdated-record.md)
- [A hard reboot left a disk smaller than its flavor's](hard-reboot-leaves-disk-small.md)
- [A healthy disk was called damaged while its guest wrote to it](busy-disk-called-damaged.md)
- [A healthy site's poll was refused as another site's cut ended](polls-refused-at-a-heal.md)
- [A hinted site got no address of a small subnet](hinted-site-got-no-address.md)
- [A home's lease needed every other region](lease-needed-every-other-region.md)
- [A host gave its former site's usage to its new one](moved-host-billed-its-former-site.md)
- [A host joined two projects' fragments into one packet](fragments-of-two-projects-were-joined.md)
- [A host named SITE/x could act for every host of its site](slashed-host-name.md)
- [A host whose disk had been full forgot a delete](full-host-disk-forgot-a-delete.md)
- [A host whose disk was full forgets its site's new nodes](full-host-disk-forgets-its-nodes.md)
- [A host's cache refused an image that could be had](cache-failed-a-sound-image.md)
- [A host's name was taken as another host's number](host-name-taken-as-a-number.md)
- [A host's old note undid the edits of a port that had come back](old-note-undid-a-returned-ports-edits.md)
- [A hung libvirt daemon stalls a guest whose console is open](hung-daemon-stalls-guest-with-console.md)
- [A keyed launch on a host made a twin once that host had moved](keyed-twin-after-a-host-moved.md)
- [A keyed launch that named no site made a twin through another site](keyed-twin-through-another-site.md)
- [A keyed launch with `near` does not go on to its reserve](keyed-near-launch-403-beside-its-reserve.md)
- [A keyed repeat got 409 once its affinity group had moved](keyed-repeat-after-group-moved.md)
- [A keyed repeat was refused under a leader of 0.5.0](repeat-refused-under-old-leader.md)
- [A killed download warns in the simulator](killed-download-warns-in-the-simulator.md)
- [A large page hid every other site](large-page-hides-sites.md)
- [A large unconfirmed deletion hid a confirmed record](large-cascade-hides-a-record.md)
- [A launch stops at the first site that its network hints](launch-409-though-second-hinted-site-has-room.md)
- [A launch that had run was refused after its site lost the commit](refusal-after-a-lost-commit.md)
- [A launch that ran out of time named no cause](late-launch-named-no-cause.md)
- [A launch that was shed on its way to a site got 503](shed-launch-got-503.md)
- [A leader of 0.6.0 passed over sets, room and networks for good](old-leader-passed-sets-over.md)
- [A leader that alone lost one group stalled quota with it](leader-loses-some-groups.md)
- [A leader's clock that was ahead for a second went on failing writes](mended-clock-costs-every-later-write.md)
- [A leader's death fails network calls at other sites](leaders-death-fails-network-calls-at-other-sites.md)
- [A ledger gave away a reserve whose site had not said what it holds](unheard-reserve-given-away.md)
- [A limit that came into force late got 504, which blamed a healthy region](late-limit-blames-its-region.md)
- [A list of ports got 503 from a site that answered](port-list-failed-on-a-long-link.md)
- [A list of ports named every site while its region was silent](port-lists-named-healthy-sites.md)
- [A list of ports was older than its age](port-list-older-than-its-age.md)
- [A list with ages shows a deleted port as recent](frozen-port-is-listed-as-recent.md)
- [A listing that waited out a cut gave a quarter of its rows](short-page-at-a-heal.md)
- [A login that raced a change got a lasting token for a disabled project](token-for-disabled-project.md)
- [A login with an admin's trust refused the trustee's new password](trustees-new-password-refused.md)
- [A lost connection to libvirt failed a step](lost-daemon-failed-a-step.md)
- [A lost disk was replaced by a blank one, and the server read ACTIVE](blank-disk.md)
- [A lost key pair was dropped if its name had been used again](lost-key-pair-gives-way.md)
- [A marker of a silent site's service was called unknown](services-marker-in-a-cut.md)
- [A member removed an admin's lock](member-removed-admins-lock.md)
- [A member that a restore brought back could start against its group's policy](revived-member-breaks-its-group.md)
- [A mistaken vouch started no recount](mistaken-vouch.md)
- [A mistaken vouch was noticed, and then undid the lost changes everywhere](vouch-buried-lost-changes.md)
- [A moment of late timers refused launches for a minute](late-timers-refused-for-a-minute.md)
- [A move at a cut site waited for a deleted image](move-waited-for-a-deleted-image.md)
- [A move erased the only disk, as the other copy still had its record](record-taken-for-a-disk.md)
- [A move's old copy brought a deleted server back](old-copy-revived-a-deleted-server.md)
- [A moved guest was not announced to its site's switches](moved-guest-not-announced.md)
- [A named site's server is in one listing and not in the next](named-sites-server-comes-and-goes.md)
- [A named site's servers were missing from a listing](named-sites-rows-missing.md)
- [A network with many subnets stopped a site](many-subnets-stopped-a-site.md)
- [A new authority voided a lost region's last copies](new-authority-voided-trustees-copies.md)
- [A new leader's refusal blamed a healthy site](new-leader-blamed-a-healthy-site.md)
- [A new port could wait 7 s and blame a healthy site](new-port-blames-a-healthy-site.md)
- [A new port got its network's settings from before a confirmed edit](new-port-misses-a-confirmed-edit.md)
- [A new server on an overdue host lacked that host's mark](new-server-lacked-its-hosts-mark.md)
- [A new site takes the quota that a roll has freed](new-site-stalls-a-roll.md)
- [A node could sign a token that was too long to read](longest-token-was-malformed.md)
- [A node that could hear but not send swallowed quota notes](mute-node-swallowed-notes.md)
- [A node that is replaced while its region is down gives out tokens that its site refuses](replaced-nodes-tokens-fail-while-region-is-down.md)
- [A node that missed an upgrade came to lead](old-release-came-to-lead.md)
- [The last release opened this one's data](last-release-opened-newer-data.md)
- [A node trusted its copy of the directory however stale it was](stale-directory.md)
- [A node with no leader signed for its site's quota notes, and dropped them](leaderless-node-drops-quota-notes.md)
- [A note stayed with one host, though the others returned](note-stayed-with-one-host.md)
- [A page named a site, but showed its servers as current](named-site-has-current-rows.md)
- [A page of a deposit that just missed its time was sent again and again](deposit-page-missed-its-time-for-ever.md)
- [A page's ages left out the time that it took to render](ages-left-out-the-rendering.md)
- [A paused node's refusal lost its request id](redirected-refusal-lost-its-request-id.md)
- [A pending limit blamed healthy sites](pending-limit-blames-healthy-sites.md)
- [A plan of networks was lost together with its deposits](plan-lost-with-its-deposits.md)
- [A planted bug did not always strike](planted-deadline-bug-missed.md)
- [A poll began again after it had waited for a silent region](poll-began-again-after-a-silent-region.md)
- [A poll could lack both a server and its deletion](poll-lacks-a-server-and-its-deletion.md)
- [A poll lost a change for good](polls-lose-changes.md)
- [A port cannot move while its group's deletion is undecided](port-cannot-move-during-a-deletion.md)
- [A port passed for a member that had its address on another network](port-passed-for-a-member-with-its-address.md)
- [A port ties a launch to its site, and a refused launch moves it](port-ties-a-launch-to-its-site.md)
- [A power cut just after a rotation lost the passwords of BMCs](rotation-lost-bmc-passwords.md)
- [A power cut lost the receipts that the log still held](power-cut-lost-replayed-receipts.md)
- [A power cut that took the leader last needed a vouch](staggered-power-cut-needed-a-vouch.md)
- [A project's first floating address or port is not yet listed or counted at other sites](first-floating-address-is-not-counted.md)
- [A proxy's date hid changes from a poller](proxys-date-hid-changes.md)
- [A qcow2 file that was cut inside its last cluster became active](qcow2-cut-in-its-last-cluster.md)
- [A rack with all witnesses but one stops its site](rack-with-most-witnesses-stops-a-site.md)
- [A re-homed region that still runs denies what its heir has made](former-home-denies-a-new-record.md)
- [A re-homing believed a move that never counted](rehome-believed-a-move-that-never-counted.md)
- [A re-homing brought back a user whose deletion a live site held](rehoming-undid-what-a-live-site-held.md)
- [A re-homing dropped networks that three trustees still held](rehoming-ignored-the-copies-that-were-left.md)
- [A read by id got 404 for its query](read-by-id-applies-its-query.md)
- [A reboot stopped a guest that could not start again](reboot-stranded-a-guest.md)
- [A rebooted region waited for a site that its projects never used](rebooted-region-waits-for-a-cut-site.md)
- [A rebuild accepted a host that a launch would refuse](rebuild-chose-by-other-rules.md)
- [A refusal blamed sites that were only late](late-sites-were-blamed.md)
- [A refusal names a host to a tenant](refusal-names-a-host-to-a-tenant.md)
- [A refusal said that its own site did not answer](refusal-blamed-its-own-site.md)
- [A refused agent kept some of its hosts up](refused-agent-keeps-hosts-up.md)
- [A refused first port leaves its site joined to the project](refused-port-leaves-its-site-joined.md)
- [A refused first port left a note behind](refused-port-left-a-note.md)
- [A refused import leaves a queued image](refused-import-leaves-a-queued-image.md)
- [A refused launch left its key's route or its group's pin behind](refused-launch-binds.md)
- [A refused launch ran out of time to send its ports back](refused-launch-ran-out-of-time-for-its-ports.md)
- [A region of an older release looked leaderless to its own sites](old-region-looks-leaderless.md)
- [A region split its vote five times in a row](region-split-its-vote.md)
- [A region that forgot everything about a moved port could lose or revive it](forgotten-moves.md)
- [A region that had missed a revocation spoke for a site that had stored it](region-witness-behind-the-site.md)
- [A region that took its own slots back could lose their networks](giver-cleared-its-own-rows.md)
- [A region that was restored without another gave that one's names out again](restore-frees-names.md)
- [A region that went back in time can still wait for one absent group](region-that-went-back-still-waits.md)
- [A region with a dead node confirmed changes that no trustee stored](region-confirmed-without-trustees.md)
- [A region's leader that alone lost another region hid revocations from its sites](region-leader-hides-revocations.md)
- [A region's restore dropped a limit that had just been confirmed](restore-drops-a-fresh-limit.md)
- [A region's restore dropped a reserve that had just been confirmed](restore-drops-a-fresh-reserve.md)
- [A region's restore revives an image whose data is erased](restore-revives-an-erased-image.md)
- [A removed directory of images killed its node](lost-image-directory-killed-its-node.md)
- [A removed host brought a deleted port back](removed-host-brought-a-deleted-port-back.md)
- [A removed host came back with guests that had been deleted](removed-host-returns.md)
- [A removed host took its servers' deletes with it](removed-host-takes-its-deletes.md)
- [A renamed network or group makes a restore undo a server's edits](relabelling-undoes-later-edits.md)
- [A repeated launch is refused once its hinted network is gone](keyed-repeat-refused-once-hinted-network-is-gone.md)
- [A repeated launch with `near` gets 409 while its server runs](keyed-near-repeat-409-through-other-site.md)
- [A repeated upload from a pipe becomes active with only its tail](piped-upload-resumes-with-its-tail.md)
- [A replaced serial console ends its successor](replaced-console-ends-its-successor.md)
- [A replacement lost its outer addresses, and a cut site stopped a rotation](replacement-and-rotation-stumble.md)
- [A replayed log outran a sound disk, and receipts were dropped](replay-outran-a-sound-disk.md)
- [A replica deleted another group's snapshot, and stopped at a read error](strange-and-unreadable-files.md)
- [A request with a bare line feed was read in two ways](known-head-with-a-bare-line-feed.md)
- [A rescued server stays down after one failed boot](ha-server-stays-down-after-one-failed-boot.md)
- [A reserve is refused the room that its servers already have](reserve-of-room-refused-for-servers-that-run.md)
- [A reserve keeps its room twice after its servers are replaced](reserve-keeps-room-twice-after-replacements.md)
- [A resize or a move that failed late discarded what its guest had written](failed-step-discarded-writes.md)
- [A resize that a kill and a fence interrupted left a guest larger than its server](interrupted-resize-unlisted.md)
- [A restart beside a dead node needed every witness](restart-needed-every-witness.md)
- [A restart left waiting requests unanswered](restart-left-requests-unanswered.md)
- [A restart skips a site with a node that was never promoted](restart-skips-a-site-with-an-unprepared-spare.md)
- [A restarted node of a cut site refused a poll of its own zone](cut-site-refuses-own-poll.md)
- [A restore began below an earlier loss, and so did not count as one](restore-below-a-shown-loss.md)
- [A restore billed a resize that had been reverted](restore-billed-a-reverted-resize.md)
- [A restore brought back every server that was deleted since its backup](restore-undid-deletes.md)
- [A restore did not wait for a revoked host](restore-ignores-revoked-host.md)
- [A restore discarded a group that had come back](restore-discards-a-group-that-came-back.md)
- [A restore drops the ways to a silent site](restore-drops-the-ways-to-a-silent-site.md)
- [A read that waited for a leader got 404 from disks that had gone back](read-passed-a-power-cuts-mark.md)
- [A restore ends a move that was not yet confirmed](restore-ends-an-unconfirmed-move.md)
- [A restore forgot where a rebuilt server's image is kept](restore-forgot-where-an-image-is-kept.md)
- [A restore gave half of all projects back to a retired region](restore-gave-slots-to-a-retired-region.md)
- [A restore gives the spare a vote](restore-gives-the-spare-a-vote.md)
- [A restore lost free ports, and brought deleted ones back](restore-lost-free-ports.md)
- [A restore reused the numbers of instructions](restore-reuses-numbers.md)
- [A restore showed an action that had succeeded as failed](restore-blamed-an-action-that-succeeded.md)
- [A restore that asked a lagging site first erased what the other sites held](lagging-site-hid-later-changes.md)
- [A restore that failed left its disks full](failed-restore-fills-disks.md)
- [A restore undid a delete whose host was down, and forgot keys](restore-undid-a-delete-on-a-down-host.md)
- [A restore undid drains and aggregates](restore-undoes-drains-and-aggregates.md)
- [A restore undid the edits that a down host had missed](restore-undid-edits-on-a-down-host.md)
- [A restore undoes what no host was told](restore-undoes-what-no-host-was-told.md)
- [A restored entry site let one key make two servers](restored-entry-site-made-a-twin.md)
- [A restored ledger dropped reserves, showed no limit and ignored a lower one](restored-ledger.md)
- [A restored region forgets which sites may read an image](restored-region-forgets-an-images-readers.md)
- [A restored region forgot where keyed launches had gone](restore-forgets-claims.md)
- [A restored region minted under an old limit as the site with the new one returned](recount-ends-before-take-back.md)
- [A restored region undid what only a silent site held](restore-undoes-what-a-silent-site-holds.md)
- [A restored region undid what other groups still held](restore-undoes-what-others-hold.md)
- [A restored set deleted a locked server](restored-set-deleted-a-locked-server.md)
- [A restored site blamed a host that had not had time to reconnect](restored-site-blamed-its-hosts.md)
- [A restored site did not wait for a home that its backup lacked](restored-site-skipped-a-new-home.md)
- [A restored site forgot a live server's key](restored-key-was-swept.md)
- [A restored site gave out another site's addresses](restored-site-gives-out-another-sites-addresses.md)
- [A restored site gives out a router's address](restored-site-gives-out-a-routers-address.md)
- [A restored site refused the evacuation that it asked for](restored-site-refused-the-evacuation-that-it-asked-for.md)
- [A restored site removed a host that it had not heard](unheard-host-removed.md)
- [A restored site showed its backup's servers as current](restored-site-showed-old-servers.md)
- [A restored site showed ports that had left, and denied ports that existed](restored-site-showed-old-ports.md)
- [A restored site starts a set's server that was stopped](restore-starts-a-sets-stopped-server.md)
- [A restored site trusted the fences in its backup](restore-trusts-old-fences.md)
- [A restored site's usage lacks a silent host that is newer than the backup](restored-usage-lacks-a-newer-host.md)
- [A retired site's snapshot stays saving](snapshot-of-a-retired-site-is-saving-for-ever.md)
- [A retirement said that a keeper of 0.7.0 lacked its copy](retire-called-an-old-keepers-copy-lost.md)
- [A retirement took away the only index that ran](retirement-counted-an-unbuilt-index-node.md)
- [A retirement waits for a site that has no leader](retire-waits-for-a-leaderless-site.md)
- [A retiring API worker breaks long uploads and downloads](retiring-worker-breaks-uploads.md)
- [A returning host cost another server of the set its disk](stand-in-ousted-another-server.md)
- [A returning node never learns of a leader that was added in its absence](returning-node-never-learns-of-new-leader.md)
- [A revert returned the disk, and then said that it had failed](revert-took-effect-and-denied-it.md)
- [A revert that crossed a leader of 0.5.0 went on as a migration](revert-lost-its-direction.md)
- [A revert that had failed erased the good copy, as its guest could not be stopped](failed-revert-taken-for-done.md)
- [A revert that had failed still cost the server its newer disk](newer-disk-erased-after-a-failed-revert.md)
- [A revert, a confirmation or a failed evacuation erased the only copy within reach](only-copy-erased.md)
- [A revoked host stayed in tenants' networks](revoked-host-stayed-in-tenant-networks.md)
- [A revoked or retired site stayed in tenants' networks](retired-site-stayed-in-tenant-networks.md)
- [A revoked token could be exchanged for one that was good everywhere](exchange-outlives-revocation.md)
- [A revoked token worked at other sites if its region failed just afterwards](revocation-stayed-at-its-homes-sites.md)
- [A roll to more and smaller servers never starts](roll-to-smaller-servers-never-starts.md)
- [A roll to more servers of another shape never starts](roll-to-a-mixed-flavor-never-starts.md)
- [A rotation of the authority gave up on an agent that it had itself cut off](rotation-gave-up-on-an-agent.md)
- [A rotation of token keys gave a revoked node its key back](rotation-unrevokes-tokens.md)
- [A router does not reach a port that has moved to another site](moved-port-is-unreachable-through-router.md)
- [A router does not reach a virtual address on another host](virtual-address-is-unreachable-through-router.md)
- [A row of the table of waits passed by luck](recount-row-counted-handshakes.md)
- [A saving image's last good copy was erased](last-seal-was-erased.md)
- [A search for room finds no fake host for an uploaded image](uploaded-image-409-while-other-sites-are-empty.md)
- [A search found a name free by rows that were not the last](name-free-by-old-rows.md)
- [A search found a name free on the word of processes that had restarted](name-free-after-restarts.md)
- [A search said that a name was free](name-wrongly-free.md)
- [A second cut stopped the region of a small fleet](second-cut-stopped-a-small-fleet.md)
- [A second evacuation started a stopped server](evacuation-starts-stopped-server.md)
- [A second restore lost the free ports that the first had yet to take back](second-restore-lost-free-ports.md)
- [A security group is deleted under a project's first launch at a site](group-is-deleted-under-a-first-launch.md)
- [A serial console goes mute with its guest's log](console-goes-mute-with-its-log.md)
- [A serial console outlasted its user's access at a site with full disks](console-outlasted-access-at-full-disks.md)
- [A server is not put on its set-aside copy until a host lists its guests again](set-aside-copy-awaits-another-listing.md)
- [A server named with 255 dots could not be sought by name](name-of-dots-cannot-be-sought.md)
- [A server shows the former name of its network or group](server-shows-a-former-name.md)
- [A server that lost its disk did not return to a copy that was set aside](server-does-not-return-to-a-copy-set-aside.md)
- [A server that moved since the backup ran twice, or gave its address away](moved-server-runs-twice.md)
- [A server's first NIC drops its security groups](first-nic-drops-a-servers-groups.md)
- [A set erased an added server in place of a stand-in](added-server-was-erased-as-a-stand-in.md)
- [A set is whole with a flavor's former size](set-misses-a-remade-flavor.md)
- [A set never restarts a crashed server that has a long history](set-never-restarts-a-server-with-a-long-history.md)
- [A set reads as whole with a server of another flavor](resized-member-reads-as-up-to-date.md)
- [A set stays short when the host to which its server is moving dies](set-stays-short-when-a-moves-host-dies.md)
- [A set with dedicated CPUs lands on one host](pinned-set-lands-on-one-host.md)
- [A silent node's key outlived a withdrawal](silent-nodes-key-outlived-a-withdrawal.md)
- [A site caught up with a region that was itself behind, or never caught up](woken-region-levels-its-sites.md)
- [A site could resume without acknowledged writes](one-witness-could-spoil-a-resumption.md)
- [A site keeps no rows for a project whose first launch there was bulky](bulky-first-launch-is-never-kept.md)
- [A site leaves a project while it checks a port's quota](site-leaves-during-a-port-request.md)
- [A site missed a short loss that its host had seen](short-loss-at-a-site.md)
- [A site node's memory grows under load](site-nodes-memory-grows.md)
- [A site on a thin network never finished copying a log](large-pieces-filled-a-sites-network.md)
- [A site said that a group or a tag did not exist, just after its 201](false-404-for-networks.md)
- [A site that had missed a change denied it with 404](false-404-from-a-copy.md)
- [A site that is restored while its region is down drops far members](restore-without-regions-drops-far-members.md)
- [A site that replayed its archive gave away a moved port's address](answer-from-before-a-replay.md)
- [A site that was restored while cut took tokens that had been revoked](restored-site-takes-revoked-token.md)
- [A site that went back by itself removed a host that had rejoined](site-that-went-back-removed-a-rejoined-host.md)
- [A site was retired though the other copies of its image had rotted](retired-beside-a-rotten-copy.md)
- [A site whose addresses were corrected before it was built never started](corrected-site-never-starts.md)
- [A site whose disks had gone back paid out rights that it had spent](site-pays-before-its-hosts-are-heard.md)
- [A site whose leader alone lost the WAN never heard of revocations](leader-without-uplink.md)
- [A site with fast clocks refuses its own tokens once all its nodes restart](fast-site-forgets-its-lead.md)
- [A site with full disks showed a dead host's servers as running](full-disks-showed-a-dead-hosts-power.md)
- [A site with no server kept a project's whole quota](empty-site-keeps-the-quota.md)
- [A site with no server kept half of the spare quota](empty-site-keeps-half.md)
- [A site's founders were told different voters](founders-told-different-voters.md)
- [A site's restore changed its usage reports](restore-changed-usage.md)
- [A slow list blamed a healthy region](slow-list-blamed-a-healthy-region.md)
- [A small image made an agent take gigabytes](small-image-swelled-the-agent.md)
- [A small limit makes a search of ports fail](small-limit-fails-a-search.md)
- [A snapshot at a host that missed an upgrade vanished](snapshot-at-an-old-host.md)
- [A snapshot boots a guest that has just halted](snapshot-boots-a-halted-guest.md)
- [A snapshot copied a bad sector of its guest's image](snapshot-copied-a-damaged-image.md)
- [A snapshot fails if libvirt's daemon is away for a minute](hung-daemon-fails-a-snapshot.md)
- [A snapshot made a power cut pass for a loss of writes](snapshot-shows-a-false-loss.md)
- [A snapshot shows the properties of an image that has become private](snapshot-reads-a-private-images-properties.md)
- [A snapshot that loses the last quota vanishes with no cause](snapshot-vanishes-with-no-cause.md)
- [A snapshot took a round trip for each piece](snapshot-took-a-round-trip-a-piece.md)
- [A snapshot was deleted while the node with its last copy was silent](snapshot-dropped-while-its-node-was-silent.md)
- [A sound image marked hosts as failing](image-marked-hosts-failing.md)
- [A staged copy is not asked while both keepers are cut](staged-copy-is-never-asked.md)
- [A stand-in that 0.7.0 launched can cost another server its disk](unmarked-stand-in.md)
- [A starved follower went on calling its dead leader](late-follower-kept-a-dead-leader.md)
- [A starved node took on more than it could finish](starved-node-took-on-too-much.md)
- [A stolen keeper could draw users' tokens by refusing](stolen-keeper-draws-tokens.md)
- [A stolen operator's directory opened every later backup](backups-key-never-changed.md)
- [A stolen site reads the images of projects that never used it](stolen-site-reads-images.md)
- [A stolen trustee can forge its copy of a region's deposits](stolen-trustee-forges-its-copy.md)
- [A survivor's backup lacked its last write](salvage-drops-last-write.md)
- [A tenant's large records failed other users' changes](large-records-failed-others-changes.md)
- [A tenant's refused requests hide a node's audit trail](refused-requests-blind-the-audit.md)
- [A test expected a search to work at the instant of a heal](search-refused-just-after-a-heal.md)
- [A test met a site that was still rejoining](next-test-met-a-healing-site.md)
- [A test of dated certificates failed once on crowded cores](restart-left-a-regions-certificates.md)
- [A test's port was taken before its node started](test-lost-its-port.md)
- [A token could not be revoked while its user's slot was stuck in a move](revocation-refused-in-a-stuck-move.md)
- [A token that a lost change had ended was good again after the take-back](regiven-role-revived-a-token.md)
- [A transfer outlasted its user's access at a node that was behind](transfer-outlasted-access-at-a-lagging-node.md)
- [A transfer went on after its token's key was withdrawn](transfers-outlasted-a-withdrawn-key.md)
- [A trust is deleted for a deletion that a restore could undo](unconfirmed-deletion-cost-a-trust.md)
- [A trustee cannot exchange a token for an admin's trust](trustee-cannot-use-admins-trust-with-a-token.md)
- [A trustee's change pauses a set](trustees-put-pauses-a-set.md)
- [A usage report bills a moment past a delete](report-bills-past-a-delete.md)
- [A walk by id markers skipped servers once a marker's old place was lost](second-listing-moves-a-page-end.md)
- [A whole qcow2 file with zstd was refused as cut short](whole-zstd-image-was-refused.md)
- [A withdrawal of token keys that failed says that it is in the register](failed-withdrawal-says-it-is-registered.md)
- [A wrong date brought revoked tokens back](revoked-token-returns-after-clock-jump.md)
- [After a limit was lowered, a cut site could not reuse its own ports](overdraft-outlived-its-cause.md)
- [After a power cut, a far site's large plans kept a whole region's networks down](large-plans-never-returned-from-a-far-site.md)
- [After a restore, a confirmation erased a server's only live disk](restore-erases-live-disk.md)
- [After a restore, an order outranked a guest that the site had never seen](orders-outrank-unheard-guests.md)
- [After a restore, any action could grow a guest unchecked](restored-guest-grows.md)
- [After a rotation, a key no longer told two passwords apart](keyed-password-after-rotation.md)
- [An accepted loss skipped a restore's steps](accepted-loss-skips-restore-steps.md)
- [An admin's change of its own password is filed as a nameless tenant's](admins-password-change-is-a-tenants-entry.md)
- [An admin's lists of hosts left unreachable sites out](host-lists-omit-silent-sites.md)
- [An affinity batch makes too few servers at a site of over 64 hosts](affinity-batch-stops-at-first-window.md)
- [An affinity batch tried one host, and an empty group ignored where a launch entered](affinity-launches.md)
- [An affinity group that a restore left on two hosts could not be joined](restore-splits-a-group.md)
- [An agent of 0.7.0 counted as having saved a note that it cannot keep](old-agents-count-as-saving-notes.md)
- [An agent that was upgraded before its site put healthy servers in ERROR](agent-ahead-of-its-site.md)
- [An application credential worked again once its user was enabled or given the role again](credential-comes-back.md)
- [An edit that changed nothing disabled a project](empty-edit-disabled-a-project.md)
- [An election in the only region gave an admin a token for one site](local-admin-token-after-election.md)
- [An empty page ended a stock client's listing](empty-page-with-a-link.md)
- [An empty pipe fails an image with a location](empty-pipe-fails-an-image-with-a-location.md)
- [An ended token froze every node that saw it](ended-token-froze-its-node.md)
- [An ending in a stuck move left a credential listed, and its token in doubt](endings-half-showed-in-a-stuck-move.md)
- [An endpoint acknowledged a tag, and then listed without it](repeated-tag-not-listed.md)
- [An endpoint did not show its own writes](endpoint-forgets-writes.md)
- [An endpoint listed only part of a batch that it had forwarded](old-endpoint-lists-one-of-a-batch.md)
- [An evacuation strands the server that needs a device](evacuation-strands-the-server-with-devices.md)
- [An evacuation trusted a fence that came with a backup](evacuation-trusted-the-backups-fence.md)
- [An expired credential logs in at a node whose date is behind](expired-credential-works-at-a-slow-clock.md)
- [An id as a marker still skipped rows, whatever a site remembered](markers-with-no-state.md)
- [An image could be confirmed, or left, with its data at one site](image-with-one-copy.md)
- [An image that only two hubs had could never be read](image-left-behind-at-two-hubs.md)
- [An image's upload leaves no receipt](upload-leaves-no-receipt.md)
- [An import puts a site in a retired region](import-accepts-a-retired-region.md)
- [An incomplete body removed a gateway, or opened every port](incomplete-bodies-did-something-else.md)
- [An index dropped a replica's first push, and waited a round for the next](first-push-overtook-its-answer.md)
- [An index node's troubles named healthy sites](index-troubles-named-healthy-sites.md)
- [An interrupted restore could not be finished](interrupted-restore.md)
- [An inventory hid a step that was still under way](inventory-hid-an-unfinished-step.md)
- [An inventory lost rows, or gave a host other sizes, with exit code 0](inventory-misreads.md)
- [An inventory's 931.513 GB became 931513 GB](decimal-size-read-as-thousands.md)
- [An old copy of a volume replaced the newer one](old-copy-of-a-volume.md)
- [An old operator's directory could found a group twice](group-founded-twice.md)
- [An outdated limit passed for a current one](old-limit-passed-for-current.md)
- [An upgraded site heard no region of 0.8.0](upgraded-site-heard-no-old-region.md)
- [An upgrade broke the moves of guests whose flavor has no disk](upgrade-breaks-zero-disk-revert.md)
- [An upgrade cut short the wait before a fence](upgrade-cut-short-the-wait-before-a-fence.md)
- [An upload became active with only a part of its file](upload-shorter-than-stated.md)
- [An upload is reset if its copy to a second site takes over five minutes](long-wan-copy-resets-the-upload.md)
- [An upload that got 503 becomes active without its data](upload-repeated-after-a-503.md)
- [An upload whose token ended became active with the file's tail](ended-upload-resumed-with-its-tail.md)
- [Another project takes a reserve's room after a resize](other-project-takes-kept-room-after-resize.md)
- [Another project's guest passed for a member of a group](stranger-passed-for-a-group-member.md)
- [Ansible leaves a rule that was made in capitals](ansible-misses-a-rule-in-capitals.md)
- [Ansible left a rule that it was told to remove](filter-misses-another-spelling.md)
- [Ansible skipped a start after a stop that it had waited for](start-skipped-after-waited-stop.md)
- [Ansible takes a floating address from a running server](ansible-takes-a-floating-address-from-a-live-server.md)
- [At a cut site, a worker accepts a launch that its node refuses](worker-launches-with-groups-it-cannot-learn.md)
- [CI took an hour on 32 cores](ci-length.md)
- [Calls got 503 long after a cut had healed](short-deadlines-after-a-cut.md)
- [Clients that keep overfilling a subnet get some 503s](overfilled-subnet.md)
- [A flood that begins before a project is pooled gets 503s](flood-before-pooling.md)
- [Closing a serial console drops what was typed](closed-console-drops-typed-input.md)
- [Connections that never began TLS locked everybody out of a node](silent-connections.md)
- [Deleting a project stopped another region's feed](deleted-project-stopped-a-feed.md)
- [Disks that all went back let launches in before guests were compared](launch-after-rollback.md)
- [Draining a large affinity group deposed one leader after another](drain-of-a-group-deposed-the-leader.md)
- [Failures on machines that were short of CPU](starved-fleet.md)
- [A starved leader handed over to a follower that was just as starved](starved-leader-hands-over-to-a-starved-follower.md)
- [Faults showed tenants their host's paths](faults-showed-host-paths.md)
- [Four commands acted on a state that had passed](commands-go-by-an-earlier-state.md)
- [Four refusals of a launch were wrong](wrong-refusals-of-launches.md)
- [Guards were checked by the command, and not where its change was made](guards-checked-too-early.md)
- [Guests with shared CPUs overfill one NUMA node](numa-guests-overfill-one-nodes-cpus.md)
- [Healthy index nodes refused polls while most sites were out](polls-refused-while-most-sites-are-out.md)
- [Hosts stayed with a revoked leader](hosts-stayed-with-a-revoked-leader.md)
- [Large aggregates broke a site's list of hosts, and feeds had no bound in bytes](large-aggregates-and-feeds.md)
- [Lists from an old copy claimed to be current](copies-passed-for-the-truth.md)
- [Losing one rack of two stopped a site](one-rack-of-two-stopped-a-site.md)
- [Mixed versions passed quotas, and only the changelog warned](mixed-versions.md)
- [New names stay refused after a region that was given up returns](names-stay-closed-after-given-up-heir-returns.md)
- [Nodes on empty disks refused their scraper](empty-node-refused-its-scraper.md)
- [Nodes that have yet to enrol stop a site's quota](added-nodes-stop-a-sites-quota.md)
- [Notes of ports could fill a host's disk](notes-of-ports-fill-a-hosts-disk.md)
- [Notes that had piled up overflowed an agent's news](piled-up-notes-overflowed-an-agents-news.md)
- [Nova's proxy refuses a rule for an IPv6 network](novas-proxy-refuses-an-ipv6-rule.md)
- [On a full disk, a stop started the guest again](stop-on-a-full-disk.md)
- [One broken link, or a deaf leader, refused calls](one-broken-link-refused-calls.md)
- [One change froze a node whose disk hung](hung-disk-freezes-its-node.md)
- [One full node keeps an image from its whole site](one-full-node-speaks-for-its-site.md)
- [One host could stop its site for good](false-witness.md)
- [One index node with a wrong date made sites list as if they were cut](one-index-clock-stops-listings.md)
- [One project's many networks stalled another's filters](many-networks-stalled-a-hosts-filters.md)
- [One project's requests for console URLs filled a leader's core](console-urls-filled-a-leaders-core.md)
- [One project's rules stopped its region, and never reached a far site](whole-plans-choked-a-region.md)
- [One reader's survey deposed a site's leader](survey-of-pins-deposed-the-leader.md)
- [One replica's slow clock lowers a bill](slow-replica-lowers-a-bill.md)
- [One site that lost its large packets stopped every listing](narrow-path-stopped-listings.md)
- [One slow page named a healthy site](slow-page-named-a-site.md)
- [One tenant's image keeps other images off a host](one-tenants-image-blocks-the-hosts.md)
- [One tenant's logins got other tenants' logins refused](login-storm.md)
- [OpenTofu replaced an application credential at every apply](credential-replaced-at-every-apply.md)
- [Other sites did not list an aggregate that was made during its site's cut](aggregate-made-in-a-cut-not-listed.md)
- [Pages of images and flavors had no bound in bytes](pages-without-a-bound.md)
- [Paging through the audit trail skips entries](audit-paging-skips-entries.md)
- [Parallel edits of one record got 409](parallel-edits.md)
- [Parallel large batches that are over the quota get 503 for 403](parallel-batches-over-quota-get-503.md)
- [Part of a wide subnet lost its router](wide-subnet-lost-its-router.md)
- [Polls got 400 for what was only not known yet](polls-refused-in-doubt.md)
- [Polls were told to start over for a loss that was older than they were](polls-refused-after-lost-indexes.md)
- [Ports that a restore brought back were not counted](restored-ports-were-not-counted.md)
- [Publishing never ended against a region on 0.5.0](publish-loops-beside-old-region.md)
- [Re-addressing a fleet's only site loses its images](re-addressing-loses-a-lone-sites-images.md)
- [Reads did not wait for hosts after a power cut](reads-did-not-wait-after-a-power-cut.md)
- [Real guests took disk that no claim counted](disk-that-no-claim-counted.md)
- [Removing a role twice ended the tokens of the role that was left](repeated-removal-ended-new-tokens.md)
- [Removing an odd tag deletes a server](removing-an-odd-tag-deletes-a-server.md)
- [Replacing a site's nodes in turn loses an upload that awaits its second site](re-addressing-loses-a-stored-upload.md)
- [Replicas with fast disks voided the votes of slow ones](fast-voters-void-slow-votes.md)
- [Retiring a region can give a tenant 403](retiring-a-region-gives-tenants-403.md)
- [Retiring a region ends some members' tokens](region-retire-ends-members-tokens.md)
- [Retiring a region undid a command that ran meanwhile](retirement-undid-another-command.md)
- [Retiring a site was refused long after a storm](retire-awaits-a-restoring-region.md)
- [Revocations arrived late, behind a tenant's images or a silent region](late-revocations.md)
- [Revoking a node and a host stopped a healthy site](revoke-held-a-site-up.md)
- [Room stays held on a host that its flavor can no longer use](kept-room-is-held-where-its-flavor-cannot-go.md)
- [Rotations and hand-overs refuse a few calls](rotations-and-hand-overs-refuse-calls.md)
- [Saved memory and cached images were trusted without a check](stale-memory-and-damaged-images.md)
- [Slow disks left a site with no leader](slow-disks-left-a-site-leaderless.md)
- [Small breaks of the API's rules](small-api-rules.md)
- [Some polls went by a clock that nobody had checked](polls-went-by-unchecked-clocks.md)
- [Some requests took time or memory that nothing bounded](work-that-nobody-paid-for.md)
- [Some work had no bound](work-without-a-bound.md)
- [Spares counted against a vouch](spares-counted-against-a-vouch.md)
- [Starved followers deposed a leader that had only stalled](starved-followers-deposed-a-stalled-leader.md)
- [Stock clients cannot remove some metadata keys](metadata-key-cannot-be-removed.md)
- [Stolen keys reached far](stolen-keys-reach-far.md)
- [Taking a region back erases an image that its backup has](undoing-a-region-erases-handed-over-images.md)
- [Ten faults of the web console](console-faults-of-0.7.0.md)
- [The audit trail lacks the ids of batches and snapshots](audit-lacks-ids-of-what-was-made.md)
- [The checks excused what the bugs did](checks-excused-bugs.md)
- [The console said untrue things](console-untruths.md)
- [The doctor advised a vouch that a held-up site refuses](held-up-sites-remedy-was-refused.md)
- [The doctor found no problem while a region could not store its feed](doctor-missed-a-stuck-feed.md)
- [The doctor found nothing at a site that refused every new key](doctor-missed-a-host-that-held-keys-up.md)
- [The doctor makes a good snapshot read as failed](doctor-makes-good-snapshots-read-as-failed.md)
- [The doctor says nothing of an image whose keepers have lost it](doctor-misses-a-lost-image.md)
- [The edits of deleted servers filled hosts' disks](edits-of-deleted-servers-filled-hosts.md)
- [The guide's balancer dropped quiet serial consoles](guides-balancer-dropped-quiet-consoles.md)
- [The guide's balancer failed long uploads](guides-balancer-failed-long-uploads.md)
- [The guide's balancer hid a client's own writes](guides-balancer-hid-own-writes.md)
- [The last site with an image's data could be retired without a word](retired-the-last-keeper.md)
- [The manual contradicted itself or the brief in 31 places](manual-contradicted-itself.md)
- [The network API ignored If-Match](if-match-was-ignored.md)
- [The outside check does not know that a failed boot frees a port](checker-misses-a-failed-boots-port.md)
- [The outside check failed while regions failed](untraced-violations-in-region-faults.md)
- [The outside check replays a host's record after a failed start](checker-replays-a-hosts-record.md)
- [The outside check takes a cut site's last known aggregates for current ones](checker-misses-a-lists-silent-sites.md)
- [The quota page called sites unreachable that it had not asked](quota-page-blames-unasked-sites.md)
- [The same public key from another file replaces a set's servers](same-key-rolls-a-set.md)
- [The same template, spelt another way, replaced every server of a set](reordered-tags-rolled-a-set.md)
- [The simulator outgrew its machine, and then hung](simulator-outgrew-its-machine.md)
- [The slowest host to boot after a power cut was switched off](slow-host-switched-off.md)
- [The test for leaks weighed a cache](leak-test-weighed-a-cache.md)
- [The web console called a launch refused that was made](console-took-a-repeats-refusal-for-the-first.md)
- [The workers' chaos test failed on a busy machine](workers-test-needed-an-idle-machine.md)
- [Three answers misled stock clients](answers-that-mislead-clients.md)
- [Three mended faults last while 0.6.0 runs](faults-of-0.6.0-last-through-its-upgrade.md)
- [Trustees that had only rebooted threw the last copy away](rebooted-trustees-dropped-the-last-copy.md)
- [Trusts that can never work again use up the limit](dead-trusts-use-up-the-limit.md)
- [Two copies of a keyed launch withdrew each other until both were refused](keyed-copies-withdrew-each-other.md)
- [Two floods failed a neighbour's calls](floods-failed-a-neighbours-calls.md)
- [Two floods took more than their share of a core](floods-pass-their-share.md)
- [Two messages meant one thing to 0.6.0 and another to 0.7.0](messages-between-releases.md)
- [Two pulls of one copy ended each other for ever](pulls-end-each-other.md)
- [Two replaced nodes came back and served as their site](replaced-nodes-return-and-serve.md)
- [Two sites gave out one address](overlapping-networks.md)
- [Usage showed a deleted server as active](deleted-server-was-active-in-usage.md)
- [User data with a no-break space was accepted, and failed on its host](user-data-with-a-no-break-space.md)
- [Whether a site had enrolled was guessed](enrolment-was-guessed.md)
- [With any site cut, a list of ports that had a limit failed](paged-ports-end-in-503.md)
- [With no fault, quota refused what fits](quota-refuses-what-fits.md)
- [With several links broken, a node that reached a majority refused](several-broken-links-refused-calls.md)
- [Withdrawing old token keys missed a node that had been replaced](withdrawal-misses-replaced-node.md)
- [Workers could not read HTTPS files that their node had accepted](workers-misread-https-files.md)
- [`complete=true` lists no images](complete-lists-no-images.md)
- [`freshness=true` listed no ports while the region was silent](freshness-listed-no-ports-without-the-region.md)
- [`if-cut` adds up the room of fake and real hosts](if-cut-adds-fake-and-real-room.md)
- [`openstack role remove` exited with 0 though the access stayed](role-remove-hides-refusal.md)
- [`openstack role remove` exits with 0 at a paused node, and the role stays](paused-node-hides-a-refused-role-removal.md)
- [openstacksdk could not page role assignments or services](role-assignments-cannot-be-paged.md)
- [openstacksdk takes a refused download for the image](sdk-takes-a-refused-download-for-data.md)
- [openstacksdk takes a refused upload for done](sdk-takes-a-refused-upload-for-done.md)
- [openstacksdk took a refused check of a role for its absence](refused-role-check-read-as-absent.md)
- [A returning host erased its evacuated guests' disks](returning-host-erased-evacuated-disks.md)
- [A node in a VM could share a disk with its witness](node-in-a-vm-shared-a-disk-with-its-witness.md)
- [A wrong BMC address fenced another machine](wrong-bmc-fenced-another-machine.md)
- [A passed-through NIC bypassed every filter](passed-through-nic-bypassed-filters.md)
- [A slow upload never heard its refusal](refused-upload-lost-its-refusal.md)
- [The console's faults in 0.8.0](console-faults-of-0.8.0.md)
- [A healed site never asked the trustees](healed-site-never-asked-trustees.md)
- [A retirement and a region await each other](retirement-and-region-await-each-other.md)
- [A healed site kept a peer that had left](healed-site-kept-a-departed-peer.md)
- [A live migration lost an emulated guest's writes to memory](emulated-guest-lost-memory.md)
