"""Bugs that let an API worker know less than its node."""

from simulation.planted import Bugs

BUGS = Bugs("fleet")
REPLICA = "node.workers.replica.BorrowedReplica"


@BUGS.plant(f"{REPLICA}.after_sync", "reads are linearizable", "a 404 is never a guess")
def read_at_a_worker_without_a_quorum(_after_sync, replica, then, timeout_s):
    replica.after_level(then, timeout_s)


@BUGS.plant("node.workers.worker.Worker._share_note", "a client sees what it just did")
def keep_a_forwarded_write_to_one_worker(_share_note, _worker, _note):
    pass
