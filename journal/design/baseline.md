# The baseline

**Decision.** Later work is compared with commit `5d0fad5`.

**Result.** On 30 sites it gave no wrong answer, with a launch p99 of 151 ms and 5.6 cores, in one run on a busy
machine.

Commit `5d0fad5`, tagged `baseline`, is the first that we ran through the whole main job and found complete. Two
earlier candidates, `3208808` and `6c3ed8c`, ran the job but each had failing tests.

Every figure here is one run on a shared 32-core AMD EPYC virtual machine whose load average was about 60, so the tails
say more about the machine than the code. Later comparisons with this commit ran on a quiet machine and are in
[the figures of 0.3.0](figures-of-0.3.0.md#against-the-baseline).

| Check | Result |
|---|---|
| Fresh clone, not root, 2 cores | `make demo` 50 s; `make test` 1,077 passed in 108 s |
| Installed from a wheel, and from a git URL | `lab up` and `bench` work from both |
| Stock `openstack` client | `server create --wait`, `list`, `show`, `delete --wait` work |
| 50 sites, 1% loss: 1,500 launches against 500 cores | 500 granted, 1,000 refused with 403, all answered in 3.8 s |
| The same 500 cores from one site afterwards | 500 granted in 1.6 s |
| 50 sites race for a host's last 10 slots | 10 granted, 40 refused with 409, all answered in 1.2 s |
| A listing over 50 sites | 109 ms, age 697 ms |
| Cut site, killed leader, `lab down` and `up` | the real-process tests in `tests/lab/test_real_fleet.py` |

`skerry bench` on 30 sites, 1% loss, 60 s, seed 101591: **0 wrong answers**, 5.60 cores.

| ms | per s | p50 | p95 | p99 |
|---|---|---|---|---|
| Launch at its own site | 168 | 5.9 | 37 | 151 |
| with rights in hand | 163 | 5.9 | 26 | 70 |
| after a wait for rights | 4.5 | 54 | 424 | 539 |
| Status at its own site | 1,562 | 2.4 | 10 | 29 |
| Listing of 100 | 198 | 37 | 87 | 161 |
| Listing age | | 665 | 863 | 992 |
