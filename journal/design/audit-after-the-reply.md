# The audit entry after the reply

A launch's or a delete's receipt has all of its audit entry but the timing, so its reply waits for no thread. By itself that took 5% off a lone
launch's median (3.77 to 3.59 ms) and 16% off a burst of 24 (14.2 to 11.9), in one run on a crowded machine. In the simulator a life has 4.8 fewer
wake-ups and 1.2 fewer syncs. [The manual](../../docs/reference/monitoring.md#the-audit-trail) has the promise.

## The problem

0.8.0 wrote each entry from a thread, so that a hung disk could not stop the loop, and the reply waited for it. That was 0.75 ms of a lone launch's 5.65.
The receipt was on every disk by then, but lacked the status, the body's outline and all servers but the first.

## The options

| Option | Result |
|---|---|
| Write on the loop, as 0.7.0 did | A hung disk stops the node. |
| Write just after the reply, with the receipt as it was | A prototype gained 11 to 15%, but twelve kills of a site left one launch of 193 with no status or body. |
| **A whole receipt, and the entry up to a second later** | Chosen. A second's entries share one write, and need no sync. |
| No entry at all | It would lose the timing, which users read beside a slow launch. |

The timing cannot be in the receipt, as it includes the receipt's own commit. It is the one thing that a crash can now take.

- **A launch at another site still waits.** Its receipt is there, and this site's trail would else have a gap while that one is cut.
- **So does every reply while the group may have a replica of 0.8.0,** which would store the receipt without its new fields.
- **With workers, an entry waits 20 ms at most.** They append to the same files, and a search allows for only 256 entries out of order.
- **An outline from another site is made again** before it goes into a file, as that site may be stolen.
- **A party's receipts share a revision,** so a restart compares request ids too when it finds what its shelf lacks.

## What is left

Every replica turns each receipt into a line of JSON, which is 1,300 of a life's bytecodes. Shelving them as they are in the log would cost almost none,
and would hold more days in the same room. But log shippers could then not read them.
