# Open: two kinds of refusal in chaos runs that have no test yet

**Found by** the chaos check, in six five-minute runs of four sites on two cores that were 5 to 11% idle. One run was clean. The others had 2 to 13 refusals with no excuse,
and no wrong answer. Most [named a site that was only late](bug-late-sites-were-blamed.md). Two kinds remain, and neither has been reproduced on purpose.

- With seed 710014, a region had no leader for 13 s while only its leader was frozen. It went from term 3 to 9, and two calls got 503. The cause is not known.
- A launch with no site whose time ran out, apparently while it waited for rights, got a 503 that named no cause. By reading, a keyed one fails in `give_up`, as `Attempts.advance` needs 1 s.
