# Rotations and hand-overs refuse a few calls

**Open, and only partly traced.** It has been seen in one run, and has not been tried on 0.7.0.

**Found by** a model, reading a run of `verification/record --profile care` (seed 1040120).

**How it shows.** Nine of 47,381 calls got 503 or 504, though no node had failed. Nothing was lost.

- Seven came as `skerry rotate certificates` ran twice in 3 s. The logs show 60 new certificates and over 300 closed connections in 5 s, on cores that were 4% to 27% idle. Calls to other groups timed out.
- A security group's deletion could not ask a site, during `rotate authority` and that site's hand-over. The cores were 4% to 21% idle.
- A new port got "does not lead its group" after 0.3 s, during its site's hand-over. The cores were 11% to 36% idle.

**Likely causes.** The first eight fit new TLS handshakes on crowded cores. The last has the text of a refusal in `store/replica.py`, so a former leader's write was not sent on to the new one. Neither has been confirmed.

**Test.** None.
