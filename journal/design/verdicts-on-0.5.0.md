# What became of each bug of 0.5.0

Outside checks of 0.5.0 listed 64 bugs, worst first. Every one was taken up. [The index](../bugs/README.md) also has those that were found later,
and each of them is fixed unless [the README](../../README.md#known-issues) lists it. [Five doubts](leads-left-by-0.5.0.md) needed no change.

| | Bug | Verdict |
|---|---|---|
| 1 | [After a restore, a confirmation erased a server's only live disk](../bugs/restore-erases-live-disk.md) | Fixed |
| 2 | [A server that moved since the backup ran twice, or gave its address away](../bugs/moved-server-runs-twice.md) | Fixed |
| 3 | [A restore reused the numbers of instructions](../bugs/restore-reuses-numbers.md) | Fixed |
| 4 | [A restored site trusted the fences in its backup](../bugs/restore-trusts-old-fences.md) | Fixed |
| 5 | [A revert, a confirmation or a failed evacuation erased the only copy within reach](../bugs/only-copy-erased.md) | Fixed |
| 6 | [A lost disk was replaced by a blank one, and the server read ACTIVE](../bugs/blank-disk.md) | Fixed |
| 7 | [A fence freed the quota of a resize that had happened](../bugs/fence-frees-quota.md) | Fixed |
| 8 | [A removed host came back with guests that had been deleted](../bugs/removed-host-returns.md) | Fixed |
| 9 | [After a restore, any action could grow a guest unchecked](../bugs/restored-guest-grows.md) | Fixed |
| 10 | [Real guests took disk that no claim counted](../bugs/disk-that-no-claim-counted.md) | Fixed |
| 11 | [An accepted loss skipped a restore's steps](../bugs/accepted-loss-skips-restore-steps.md) | Fixed |
| 12 | [A restored region undid what other groups still held](../bugs/restore-undoes-what-others-hold.md) | Fixed |
| 13 | [An interrupted restore could not be finished](../bugs/interrupted-restore.md) | Fixed |
| 14 | [A survivor's backup lacked its last write](../bugs/salvage-drops-last-write.md) | Fixed |
| 15 | [A restored ledger dropped reserves, showed no limit and ignored a lower one](../bugs/restored-ledger.md) | Fixed |
| 16 | [Mixed versions passed quotas, and only the changelog warned](../bugs/mixed-versions.md) | Fixed |
| 17 | [A node trusted its copy of the directory however stale it was](../bugs/stale-directory.md) | Fixed |
| 18 | [A login that raced a change got a lasting token for a disabled project](../bugs/token-for-disabled-project.md) | Fixed |
| 19 | [An application credential worked again once its user was enabled or given the role again](../bugs/credential-comes-back.md) | Fixed |
| 20 | [Revocations arrived late, behind a tenant's images or a silent region](../bugs/late-revocations.md) | Fixed |
| 21 | [Withdrawing old token keys missed a node that had been replaced](../bugs/withdrawal-misses-replaced-node.md); [A site that was restored while cut took tokens that had been revoked](../bugs/restored-site-takes-revoked-token.md) | Fixed |
| 22 | [A host named SITE/x could act for every host of its site](../bugs/slashed-host-name.md) | Fixed |
| 23 | [Connections that never began TLS locked everybody out of a node](../bugs/silent-connections.md) | Fixed |
| 24 | [A poll lost a change for good](../bugs/polls-lose-changes.md) | Fixed |
| 25 | [A large page hid every other site](../bugs/large-page-hides-sites.md) | Fixed |
| 25 | [A named site's servers were missing from a listing](../bugs/named-sites-rows-missing.md) | Tried, and open in part |
| 26 | [Whether a site had enrolled was guessed](../bugs/enrolment-was-guessed.md) | Fixed |
| 27 | [Two pulls of one copy ended each other for ever](../bugs/pulls-end-each-other.md) | Fixed |
| 28 | [A failed evacuation split an affinity group over two sites](../bugs/affinity-split-by-evacuation.md) | Fixed |
| 29 | [A keyed repeat got 409 once its affinity group had moved](../bugs/keyed-repeat-after-group-moved.md) | Fixed |
| 30 | [A second evacuation started a stopped server](../bugs/evacuation-starts-stopped-server.md) | Fixed |
| 31 | [A failed rebuild showed a key, user data or image that the guest did not have](../bugs/failed-rebuild-shows-new-setup.md) | Fixed |
| 32 | [A frozen QEMU hung its stop, and five hung their host](../bugs/frozen-guests-hung-their-host.md); [A move at a cut site waited for a deleted image](../bugs/move-waited-for-a-deleted-image.md) | Fixed |
| 33 | [A lost connection to libvirt failed a step](../bugs/lost-daemon-failed-a-step.md) | Fixed |
| 34 | [A batch made 4 servers where 72 fitted](../bugs/batch-in-a-cut.md) | Fixed |
| 35 | [A member removed an admin's lock](../bugs/member-removed-admins-lock.md) | Fixed |
| 36 | [A drain or an evacuation exited with 0 while servers were down or unmoved](../bugs/drain-counts-unmoved-servers.md) | Fixed |
| 37 | [Guards were checked by the command, and not where its change was made](../bugs/guards-checked-too-early.md) | Fixed |
| 38 | [A site whose addresses were corrected before it was built never started](../bugs/corrected-site-never-starts.md) | Fixed |
| 39 | [A copy of the operator's directory from before a host's enrolment passed as current](../bugs/old-copy-misses-an-agent.md) | Fixed |
| 40 | [An inventory lost rows, or gave a host other sizes, with exit code 0](../bugs/inventory-misreads.md) | Fixed |
| 41 | [A replica deleted another group's snapshot, and stopped at a read error](../bugs/strange-and-unreadable-files.md) | Fixed |
| 42 | [A search said that a name was free](../bugs/name-wrongly-free.md) | Fixed |
| 43 | [An endpoint did not show its own writes](../bugs/endpoint-forgets-writes.md) | Fixed |
| 44 | [A deleted marker skipped the rest of a listing](../bugs/deleted-marker.md) | Fixed |
| 45 | [A burst of large listings froze its node](../bugs/listing-burst-froze-its-node.md); [Pages of images and flavors had no bound in bytes](../bugs/pages-without-a-bound.md); [One tenant's logins got other tenants' logins refused](../bugs/login-storm.md) | Fixed |
| 46 | [A deleted flavor still read 200](../bugs/deleted-flavor-shown.md); [Three answers misled stock clients](../bugs/answers-that-mislead-clients.md) | Fixed |
| 47 | [The console said untrue things](../bugs/console-untruths.md) | Fixed |
| 48 | [Calls got 503 long after a cut had healed](../bugs/short-deadlines-after-a-cut.md) | Fixed |
| 49 | [With no fault, quota refused what fits](../bugs/quota-refuses-what-fits.md) | Fixed |
| 50 | [A site with no server kept a project's whole quota](../bugs/empty-site-keeps-the-quota.md) | Fixed |
| 51 | [A refused launch left its key's route or its group's pin behind](../bugs/refused-launch-binds.md) | Fixed |
| 52 | [An affinity batch tried one host, and an empty group ignored where a launch entered](../bugs/affinity-launches.md) | Fixed |
| 53 | [With no fault, quota refused what fits](../bugs/quota-refuses-what-fits.md) | Fixed |
| 54 | [A restarted node of a cut site refused a poll of its own zone](../bugs/cut-site-refuses-own-poll.md) | Fixed |
| 55 | [Parallel edits of one record got 409](../bugs/parallel-edits.md) | Fixed |
| 56 | [Small breaks of the API's rules](../bugs/small-api-rules.md); [A follower failed the reads that met its disk filling up](../bugs/reads-at-a-filling-disk.md) | Fixed |
| 57 | [A busy site refused the launches that an election had held up](../bugs/election-backlog-taken-for-overload.md); [A new leader's refusal blamed a healthy site](../bugs/new-leader-blamed-a-healthy-site.md) | Two causes are fixed. One leader's death in ten still gave 429s that were not traced, and the first runs' size was not repeated |
| 57 | [Some work has no bound](../bugs/work-without-a-bound.md) | Tried, and open |
| 58 | [Failures on machines that were short of CPU](../bugs/starved-fleet.md) | Explained in part |
| 59 | The documents disagreed with each other | Fixed |
| 60 | [A planted bug did not always strike](../bugs/planted-deadline-bug-missed.md) | Fixed |
| 61 | [CI took an hour on 32 cores](../bugs/ci-length.md) | Fixed |
| 62 | [The checks excused what the bugs did](../bugs/checks-excused-bugs.md) | Fixed |
| 63 | [A keyed launch that named no site made a twin through another site](../bugs/keyed-twin-through-another-site.md) | Fixed, but for a repeat across a cut |
| 64 | [A stolen operator's directory opened every later backup](../bugs/backups-key-never-changed.md) | Fixed |
| 64 | [Stolen keys reach far](../bugs/stolen-keys-reach-far.md) | Tried, and open |
