# The checks excused what the bugs did

**Found by** a model, reading the checks beside the bugs that they had passed.

**How it showed.** Thousands of seeds and millions of recorded calls were clean while the bugs in this journal were there.

**Cause.** Each excuse was wider than its promise, and some requests were never sent.

| Check | Before | Now |
|---|---|---|
| Chaos: a launch's or resize's 503 or 504 | Excused while any site was cut | A 503 about quota must name only groups that were silent. A 504 at its own site has no excuse. |
| Chaos: a named site, or `complete=true` refused | Excused after any fault anywhere | That site or the reader's is cut or has no majority, or no index is in reach. |
| Chaos: a login at a cut site | Its 503 was excused | No excuse |
| Chaos: 429 | Excused while any node of the site was out | Only under a crowd or a flood, or with under 15% idle. That is now of the run's own cores, where it was of the whole machine. |
| Chaos: a revoked token | Tried at one endpoint | Also at every node of that site, 5 s later |
| Simulator: RAM | Never limited | Limits and reserves have RAM, which often binds first. |
| Simulator: access | Never ended | No node may take a token a second after its site has stored the revocation. |
| Simulator: a resize's 403, a poll's 400 | Not judged | They need a used-up quota, and a restore, a retirement or trimmed deletions. |
| Simulator: erasing a live disk | Excused by a fence, however old, or a refused delete | Only by a delete that was not refused |

`simulation/planted` has a bug of each family: `erase_the_old_disk_before_a_new_one_is_built`,
`restore_a_region_without_asking_the_others`, `trust_a_copy_of_the_directory_of_any_age` and `keep_no_record_of_a_deletion`.

**What stays excused.** A named site's last servers may be missing, and a frozen leader's successor is not timed, as neither is
promised. A 503 about quota that names nobody, or only the site that stays cut, passes while another group is silent and for 10 s after.
Runs met both, the second just after a heal. `--watch` judges no service, as it
knows no faults. The seeds mix no versions and rotate no keys, which only `tests/operations` does.

**Cost.** A `fleet` seed sends about 300 more requests, and every seed of `fleet` and `quota` has a new schedule.

**Test.** `tests/lab/chaos/test_service_checks.py` doctors a history for each narrowed excuse, and CI must catch every planted bug.
