# Checking the promises from outside

**Decision.** A checker that was written from the documents records clients' histories under faults, and judges them
afterwards. Only the record of faults excuses a failed call.

**Result.** It found two wrong answers in its first runs, and later needless 503s and rows missing from listings. Four
of the last five campaigns below were clean in all 20 runs, and the other in 19.

The simulator's checks share their authors' assumptions with the code. This checker was written from
the documents and from probing the API, by a model that had not read the nodes' source. It has seen
only the lab, the command line, and the names of other tests.

## Choices

**Record first, judge afterwards.** Early runs were judged again by a corrected checker
without being repeated, and one new check found an old bug in histories that had already been made.

**One search for all reads of a VM.** A listed row with an age is a read that began that much earlier,
so shows, listings and refusals for the wrong state all go through the same search over the life
cycle. The host's steps are moves that no client sees. The same sweep gives the least that the VM can
have held at each moment, which is the quota check's input. Porcupine and Knossos need Go or a JVM.

**Rows by number.** The peak lists up to 200,000 rows a second. The recorder stores each distinct row
once, and the checker keeps a row's first and last sighting between two changes of its VM. A history
of 36 sites, with 484,000 calls and 93,000 VMs, is 85 MB and takes 40 CPU-seconds to check, a process
to each part.

**A large tenant is sent by several processes, and checked as one.** With one process to a tenant, the
largest fell behind at 300 sites and opened connections without bound ([final-check.md](final-check.md)).
Slices that were checked apart would lose the sums for quota, and each would take the others' rows for
VMs that nobody launched. So the checker joins their parts, and numbers the rows again. A client now has
at most 128 connections to a node, and a call's wait for one is part of its time.

**A launch that lands late repeats the ending.** Runs 7100 and 9611 failed because a launch of unknown
outcome landed after the closing census. The check was wrong: it assumed a bound that the promises do
not give, and that the system does not have. A launch sent to a frozen node, whose client gave up after
15 s, made its VM when the node was woken 135 s after the sending. A node cannot tell how long a
request lay in its socket, and a deadline in the request would make a promise rest on clocks.

| option | why not |
|---|---|
| Wait longer before the census | No wait is long enough, and it gives the fleet more time to mend. |
| Write at every site until the store refuses older stamps | It relies on the store's internals, and costs every run over 30 s. |
| Excuse one VM for each unknown launch | It would also excuse a real leak of that size. |

The census, deletes and refills run as before. Then the hypervisors' records are closed, and every
tenant is listed once more, as of a later moment. A VM there that is older than the census is a
violation. One that is newer voids that round's counts of leaks, and the round is run again; it must
still trace back to a launch that was not refused. A third round that is spoilt is a violation.

**Excuses come from the record of faults, not from the nodes' health.** A node gets a fixed 5 s after
its return. Asking it whether it has recovered would excuse one that never does.

## What it found

| seeds | what | outcome |
|---|---|---|
| 1, 11-14, 21 | A site without its majority answered a show of its own VM with 200 from the index: flagged `UNKNOWN`, but 3 s stale, and from a replica that was still recovering. `docs/reference/api.md` allowed it and the fourth promise does not. | Now 503. None in 1.2 million later reads at a home. |
| 11-14, two of them | During an election a listing left out a VM that the same site had acknowledged, without naming the site. The simulator found this first. | Fixed; not seen again. |
| 7002 | A read through another site got 503 after 4 s while one region node was frozen. | Every hedge went through that node. Changed. |
| 7001 | Launches got 503 three seconds after a frozen ledger leader had been replaced. | The site now retries past it. |
| 8003, 8007 | A poll for rights gave up on a site that had elected a new leader 1.4 s earlier. 24 launches got 503, one after waiting only 0.36 s. | Not seen in one later run of 25 such faults (seed 9001), which is too little to call it fixed. |
| 8004 | Just after a heal, one listing took 2.5 s and named its own healthy site unavailable. | Open; not reproduced. |
| 21, at 36 sites | Tenants at their limit waited 1.4 s at the median, and up to 5.7 s, and many got 503 that named healthy sites. | Open. The relays were over 200 ms late, and the simulator does not show it. |

## Where the checker was wrong

- The search did not go on from a state once a read had matched it, and so called 342 of 1,947 right
  histories wrong in the first run.
- A wiped replica's 5 s began at its restart, when the fault itself still kept its peers down. It was
  blamed for refusing, which is what it must do (7005, 7006). Its time now begins at their return.
- The time to resume included the supervisor's answer to the kill, since the first write waited for
  that. The run now sends the signal itself.

## The runs

| seeds | commit | result |
|---|---|---|
| 11-14 | before the first fix | All four failed on the show at a site without its majority. |
| 7000-7006 | `146a511` | No wrong answer in 1.4 million calls. Six of seven failed the checks of service or time, at a load average of 250-360 on 32 cores. Seven more were stopped unfinished, to correct the checker. |
| 8000-8014 | `4b308e1` | No wrong answer in 3.2 million calls. 12 of 15 clean; the rest are above. |
| 21, twice, at 36 sites | `548a7bd`, `a036b01` | Starved of CPU: 10,199 and 304 unexplained failures, and in the first a node that did not answer a status call for 60 s. No wrong answer but the first finding. |
| 7100-7119 | `395a85d` | 15 of 20 clean, on machines with idle cores, as were all that follow. Two had needless 503s from a quota poll. Two listed too few rows from an index that had restarted in a cut. In one, a launch that got 504 landed 29 s later, after the closing census. |
| 7200-7219 | `4eb0132` | 15 of 20. The index now saved its rows, but answered from them just after a heal, in all five. One also had a launch starved by a quota livelock ([quota-escrow.md](quota-escrow.md)). |
| 7300-7319 | `73c3790` | 20 of 20, once such an index waited to catch up. |
| 9400-9419 | `dc9d204` | 20 of 20. One lab could not bind a port and never started, so its seed was started again. |
| 9500-9519 | `519a5b0` | 20 of 20. |
| 9600-9619 | `b57b063` | 19 of 20. In 9611 a guest appeared after the closing census. One launch of that size and site had lost its connection 33 s earlier, at a cut site whose node was killed, so it seems to be an unknown outcome that landed late. The promises allow that; the checker did not then. |
| 9700-9719 | `077b0bc` | 20 of 20. |

The goal of twenty clean runs was not met by the first four rows. A starved machine is a fault that nobody records,
so the report now gives the relays' lateness. It excuses nothing.
