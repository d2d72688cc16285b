# What became of each bug of 0.5.0

Outside checks of 0.5.0 listed 64 bugs, worst first. Every one was taken up. [The index](README.md#bugs) also has those that were found later,
and each of them is fixed unless [the README](../README.md#known-issues) lists it. [Five doubts](leads-left-by-0.5.0.md) needed no change.

| | Bug | Verdict |
|---|---|---|
| 1 | [After a restore, a confirmation erased a server's only live disk](bug-restore-erases-live-disk.md) | Fixed |
| 2 | [A server that moved since the backup ran twice, or gave its address away](bug-moved-server-runs-twice.md) | Fixed |
| 3 | [A restore reused the numbers of instructions](bug-restore-reuses-numbers.md) | Fixed |
| 4 | [A restored site trusted the fences in its backup](bug-restore-trusts-old-fences.md) | Fixed |
| 5 | [A revert, a confirmation or a failed evacuation erased the only copy within reach](bug-only-copy-erased.md) | Fixed |
| 6 | [A lost disk was replaced by a blank one, and the server read ACTIVE](bug-blank-disk.md) | Fixed |
| 7 | [A fence freed the quota of a resize that had happened](bug-fence-frees-quota.md) | Fixed |
| 8 | [A removed host came back with guests that had been deleted](bug-removed-host-returns.md) | Fixed |
| 9 | [After a restore, any action could grow a guest unchecked](bug-restored-guest-grows.md) | Fixed |
| 10 | [Real guests took disk that no claim counted](bug-disk-that-no-claim-counted.md) | Fixed |
| 11 | [An accepted loss skipped a restore's steps](bug-accepted-loss-skips-restore-steps.md) | Fixed |
| 12 | [A restored region undid what other groups still held](bug-restore-undoes-what-others-hold.md) | Fixed |
| 13 | [An interrupted restore could not be finished](bug-interrupted-restore.md) | Fixed |
| 14 | [A survivor's backup lacked its last write](bug-salvage-drops-last-write.md) | Fixed |
| 15 | [A restored ledger dropped reserves, showed no limit and ignored a lower one](bug-restored-ledger.md) | Fixed |
| 16 | [Mixed versions passed quotas, and only the changelog warned](bug-mixed-versions.md) | Fixed |
| 17 | [A node trusted its copy of the directory however stale it was](bug-stale-directory.md) | Fixed |
| 18 | [A login that raced a change got a lasting token for a disabled project](bug-token-for-disabled-project.md) | Fixed |
| 19 | [An application credential worked again once its user was enabled or given the role again](bug-credential-comes-back.md) | Fixed |
| 20 | [Revocations arrived late, behind a tenant's images or a silent region](bug-late-revocations.md) | Fixed |
| 21 | [Withdrawing old token keys missed a node that had been replaced](bug-withdrawal-misses-replaced-node.md); [A site that was restored while cut took tokens that had been revoked](bug-restored-site-takes-revoked-token.md) | Fixed |
| 22 | [A host named SITE/x could act for every host of its site](bug-slashed-host-name.md) | Fixed |
| 23 | [Connections that never began TLS locked everybody out of a node](bug-silent-connections.md) | Fixed |
| 24 | [A poll lost a change for good](bug-polls-lose-changes.md) | Fixed |
| 25 | [A large page hid every other site](bug-large-page-hides-sites.md) | Fixed |
| 25 | [A named site's servers were missing from a listing](bug-named-sites-rows-missing.md) | Tried, and open in part |
| 26 | [Whether a site had enrolled was guessed](bug-enrolment-was-guessed.md) | Fixed |
| 27 | [Two pulls of one copy ended each other for ever](bug-pulls-end-each-other.md) | Fixed |
| 28 | [A failed evacuation split an affinity group over two sites](bug-affinity-split-by-evacuation.md) | Fixed |
| 29 | [A keyed repeat got 409 once its affinity group had moved](bug-keyed-repeat-after-group-moved.md) | Fixed |
| 30 | [A second evacuation started a stopped server](bug-evacuation-starts-stopped-server.md) | Fixed |
| 31 | [A failed rebuild showed a key, user data or image that the guest did not have](bug-failed-rebuild-shows-new-setup.md) | Fixed |
| 32 | [A frozen QEMU hung its stop, and five hung their host](bug-frozen-guests-hung-their-host.md); [A move at a cut site waited for a deleted image](bug-move-waited-for-a-deleted-image.md) | Fixed |
| 33 | [A lost connection to libvirt failed a step](bug-lost-daemon-failed-a-step.md) | Fixed |
| 34 | [A batch made 4 servers where 72 fitted](bug-batch-in-a-cut.md) | Fixed |
| 35 | [A member removed an admin's lock](bug-member-removed-admins-lock.md) | Fixed |
| 36 | [A drain or an evacuation exited with 0 while servers were down or unmoved](bug-drain-counts-unmoved-servers.md) | Fixed |
| 37 | [Guards were checked by the command, and not where its change was made](bug-guards-checked-too-early.md) | Fixed |
| 38 | [A site whose addresses were corrected before it was built never started](bug-corrected-site-never-starts.md) | Fixed |
| 39 | [A copy of the operator's directory from before a host's enrolment passed as current](bug-old-copy-misses-an-agent.md) | Fixed |
| 40 | [An inventory lost rows, or gave a host other sizes, with exit code 0](bug-inventory-misreads.md) | Fixed |
| 41 | [A replica deleted another group's snapshot, and stopped at a read error](bug-strange-and-unreadable-files.md) | Fixed |
| 42 | [A search said that a name was free](bug-name-wrongly-free.md) | Fixed |
| 43 | [An endpoint did not show its own writes](bug-endpoint-forgets-writes.md) | Fixed |
| 44 | [A deleted marker skipped the rest of a listing](bug-deleted-marker.md) | Fixed |
| 45 | [A burst of large listings froze its node](bug-listing-burst-froze-its-node.md); [Pages of images and flavors had no bound in bytes](bug-pages-without-a-bound.md); [One tenant's logins got other tenants' logins refused](bug-login-storm.md) | Fixed |
| 46 | [A deleted flavor still read 200](bug-deleted-flavor-shown.md); [Three answers misled stock clients](bug-answers-that-mislead-clients.md) | Fixed |
| 47 | [The console said untrue things](bug-console-untruths.md) | Fixed |
| 48 | [Calls got 503 long after a cut had healed](bug-short-deadlines-after-a-cut.md) | Fixed |
| 49 | [With no fault, quota refused what fits](bug-quota-refuses-what-fits.md) | Fixed |
| 50 | [A site with no server kept a project's whole quota](bug-empty-site-keeps-the-quota.md) | Fixed |
| 51 | [A refused launch left its key's route or its group's pin behind](bug-refused-launch-binds.md) | Fixed |
| 52 | [An affinity batch tried one host, and an empty group ignored where a launch entered](bug-affinity-launches.md) | Fixed |
| 53 | [With no fault, quota refused what fits](bug-quota-refuses-what-fits.md) | Fixed |
| 54 | [A restarted node of a cut site refused a poll of its own zone](bug-cut-site-refuses-own-poll.md) | Fixed |
| 55 | [Parallel edits of one record got 409](bug-parallel-edits.md) | Fixed |
| 56 | [Small breaks of the API's rules](bug-small-api-rules.md); [A follower failed the reads that met its disk filling up](bug-reads-at-a-filling-disk.md) | Fixed |
| 57 | [A busy site refused the launches that an election had held up](bug-election-backlog-taken-for-overload.md); [A new leader's refusal blamed a healthy site](bug-new-leader-blamed-a-healthy-site.md) | Two causes are fixed. One leader's death in ten still gave 429s that were not traced, and the first runs' size was not repeated |
| 57 | [Some work has no bound](bug-work-without-a-bound.md) | Tried, and open |
| 58 | [Failures on machines that were short of CPU](bug-starved-fleet.md) | Explained in part |
| 59 | The documents disagreed with each other | Fixed |
| 60 | [A planted bug did not always strike](bug-planted-deadline-bug-missed.md) | Fixed |
| 61 | [CI took an hour on 32 cores](bug-ci-length.md) | Fixed |
| 62 | [The checks excused what the bugs did](bug-checks-excused-bugs.md) | Fixed |
| 63 | [A keyed launch that named no site made a twin through another site](bug-keyed-twin-through-another-site.md) | Fixed, but for a repeat across a cut |
| 64 | [A stolen operator's directory opened every later backup](bug-backups-key-never-changed.md) | Fixed |
| 64 | [Stolen keys reach far](bug-stolen-keys-reach-far.md) | Tried, and open |
