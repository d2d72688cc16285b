# A copy sweeps out missed deletions a range of keys at a time

**Decision.** A copy that has missed trimmed deletions is sent the survivors of one range of the store's keys at a time. It looks for the others in
slices, and drops 100 in each transaction. The end of a region's restore starts the same sweep, so the separate purge is gone.

**Result.** At 50,000 projects, the longest turn of any loop after a long cut fell from 2,503 ms to 10 ms.
