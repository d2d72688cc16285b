# Several links for a burst

**Decision.** A push holds at most 32 kB. What does not fit is pulled in parts over further connections, which are opened when a part is slow. A row travels without its frame.

**Result.** When 93,000 servers were launched at 40 simulated sites in 7.3 s, no row was older than 3.9 s, against 24.9. One tenant's 6 MB of rows that do not compress still pass the bound, at 10.1 s against 14.4.

## The problem

[The last check of 0.4.0](final-check.md#the-last-run-for-040-which-failed) failed for such a burst, and we guessed at the links. `python -m experiments.listing.fill` repeats it
with computing that takes no time, and failed in the same way, so the processors were not the cause.

Each of six collectors has 15,500 servers to send to four far peers. At 198 bytes each that is 3 MB. One connection carries about 75 kB/s at 250 ms and 1% loss, so the
farthest needs up to 40 s. No coding closes that gap, as a row holds about 33 bytes of chance and 52 would fill the link. But loss is counted for each connection, so connections add up.

## What each change gains

| `fill --seed 71` | oldest rows | bytes for a server and index |
|---|---|---|
| 0.4.0 | 24.9 s | 198 |
| **Everything** | **3.9 s** | 123 |
| Without further links | 24.7 s | 125 |
| With the rows' frames | 5.3 s | 176 |

On seed 1, with seven links, pushes of up to 128 kB gave 7.1 s and those of 32 kB gave 2.6. A large push holds up the watermarks behind it, and they are what starts a pull.
[Small pushes had lost before](listing-bursts.md#what-went-wrong), when pulls shared their link. On that entry's overloaded links, listings were now whole at once, and after 48 s with 0.4.0.

## Not done

| option | why not |
|---|---|
| Rows in columns, with ids in binary and times as differences | 63 bytes a row in a batch of 300, against 77 for bare rows and 115 for framed ones. Every index would rebuild every field. |
| A region's two nodes each fetch half, and swap | It gains two times, where links gain as many as are opened. |
| As many links as it takes | Each is a handshake at the publisher, which is also a replica. All of its peers together open about 200. |

A bare row is hashed and framed by each index, which is [part of what the streams now cost](polls-from-the-index.md#what-it-costs).

## What went wrong

Bulky projects' parts at first queued with everybody's, and another tenant's rows reached 3.9 s. With a window of their own that is 1.2 s, where 0.4.0 had 2.4.

## On real processes

One run of `verification/one_machine`, seed 875304913, checked 95,816 listings and 3,922 polls under 71 faults, and none broke a promise. The machine was shared and 16% idle, so its fill
took about 20 s, which is a gentler burst than the one that failed. The run still failed, for one launch that got 503 from quota.
