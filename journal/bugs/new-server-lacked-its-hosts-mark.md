# A new server on an overdue host lacked that host's mark

**Fixed.** Found by CI: `fleet` seed 501270 broke "power is unknown exactly while the host is down, or overdue since a break". No release had it.

**Cause.** Every save of a server went through `silence.marked`, but for a launch's first. That one now does too, which costs a few local reads for each server.

**Test.** That seed, in `tests/simulation/test_campaigns.py`.
