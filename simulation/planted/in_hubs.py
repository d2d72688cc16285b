"""Bugs in hubs and their far replicas."""

from simulation.planted import Bugs

BUGS = Bugs("hubs")
plant = BUGS.plant


@plant("store.leadership.Leadership._adopt", "a commit is at the hub's parent")
def commit_without_the_keeper(adopt, leadership, config):
    adopt(leadership, config)
    leadership._awaited = [each for each in leadership._awaited if each.name != config.keeper]


@plant("hubs.far_replica.FarReplica.take", "a commit is synced on a majority")
def vote_from_the_parents_memory(take, replica, peer, letter):
    take(replica, peer, letter)
    if replica.raft.name in replica.raft.log.config.voters and not replica.raft.leadership:
        replica.raft._acknowledge(replica.raft._agreed, replica._now())
