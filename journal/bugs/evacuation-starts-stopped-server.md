# A second evacuation started a stopped server

Found by two models, testing placement and real guests. The first failure overwrote the server's power with "absent", which
the next try took for "run it".

**Fix.** `Stranded` remembers that the server was stopped. Only a hard reboot starts it. There is no cost.

**Test.** `test_a_stopped_server_stays_stopped_through_a_failed_evacuation` in `tests/compute/test_unknown_outcomes.py`.
