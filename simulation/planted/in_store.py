"""Bugs in replication, recovery and the routing of transactions."""

from msgspec.structs import replace

from simulation.planted import Bugs
from skerry.runtime.errors import OutcomeUnknown, Unavailable
from skerry.store.messages import FORMAT_IN_USE

BUGS = Bugs("store")
plant = BUGS.plant

LOSS = ("nothing committed is lost", "committed entries never change", "one leader a term")
UNSYNCED = "a commit is synced on a majority"


@plant("store.raft.Raft.flush", UNSYNCED)
def acknowledge_before_the_sync(flush, raft, now):
    if raft.log.durable < raft.log.last and not raft.recovery:
        raft.log.durable, raft._owes_ack = raft.log.last, True
    flush(raft, now)


@plant("store.leadership.Leadership.flush", UNSYNCED)
def commit_on_the_leaders_own_sync(flush, leadership, now):
    log = leadership._log
    if log.commit >= leadership.first_index:
        log.commit = max(log.commit, log.durable)
    flush(leadership, now)


@plant("store.files.ReplicaFiles.load", UNSYNCED, *LOSS)
async def trust_the_page_cache_after_a_failed_sync(load, files):
    loaded = await load(files)
    if files._disk._drive.has_failed_writes:
        files._loaded_frame = None
    return loaded


@plant("store.replica.Replica.after_sync", "reads are linearizable")
def read_without_confirming_leadership(after_sync, replica, then, timeout_s):
    if replica.is_leader:
        then(None)
    else:
        after_sync(replica, then, timeout_s)


@plant("store.raft.Raft._answer_reads", "reads are linearizable")
def read_before_applying_the_read_index(answer, raft, ticket, _index):
    answer(raft, ticket, 0)


@plant("store.raft.Raft._vote", *LOSS)
def vote_for_a_shorter_log(vote, raft, candidate, request, now):
    vote(raft, candidate, replace(request, last=raft.log.position), now)


@plant("store.raft.Raft._recover", UNSYNCED, *LOSS)
def vote_on_an_empty_disk(recover, raft, now):
    if raft.log.last:
        recover(raft, now)
    raft.state.damaged &= bool(raft.log.last)


@plant("store.raft.Raft._recover", UNSYNCED, *LOSS)
def trust_a_disk_after_a_reboot(recover, raft, now):
    if raft.state.damaged or raft.state.term <= 1:
        recover(raft, now)


@plant("store.recovery.Recovery.seal_if_copied", *LOSS)
def recover_without_copying_the_log(seal, recovery):
    recovery.target = (0, 0)
    seal(recovery)


@plant("store.stable.Stable.learn_incarnations", UNSYNCED, *LOSS)
def count_what_an_earlier_incarnation_said(learn, stable, heard):
    """The group's format travels with the incarnations, and nothing is served without it."""
    return learn(stable, {name: count for name, count in heard.items() if name == FORMAT_IN_USE})


@plant("store.tables.Tables.discard_in_flight", "transactions are serial")
def keep_speculative_writes_after_stepping_down(_discard, _tables):
    pass


@plant("store.outcomes.Outcomes.find", "one request has one effect")
def run_a_repeated_request_again(_find, _outcomes, _request_id):
    return None


@plant("store.outcomes.Outcomes.check_stamp", "one request has one effect")
def run_a_request_older_than_the_remembered_ids(_check, *_):
    pass


@plant("store.routing.RoutingStore.write", "nothing refused appears")
async def refuse_a_write_that_may_still_land(write, *arguments):
    try:
        return await write(*arguments)
    except OutcomeUnknown as error:
        raise Unavailable(error.message) from None


@plant("store.transactions.id_apart", "one request has one effect", "nothing refused appears")
def park_a_member_under_an_id_that_its_node_does_not_know(id_apart, party_id, place):
    return id_apart(party_id, place + 1000)


@plant("store.reflexes.Reflexes.follow_commit", "reads are linearizable")
def let_a_reflex_give_an_old_commit(*_):
    pass


@plant("store.machine.Machine.load", "replicas are equal")
def merge_a_snapshot_into_the_old_state(load, machine, snapshot, now):
    for key, value in machine.tables.copy().items():
        snapshot.values.setdefault(key, value)
    load(machine, snapshot, now)


@plant("store.recovery.Recovery._leap", "one leader a term")
def vouch_without_leaping_to_a_new_term(_leap, recovery, _now):
    recovery._stable.learn_incarnations(recovery._word)


@plant("store.raft.Raft._diverges_from", "progress once faults stop", "replicas are equal")
def keep_a_history_that_a_vouch_gave_up(_diverges, _raft, _other):
    return False


@plant("store.recovery.Recovery._best", *LOSS)
def vouch_for_less_than_the_others_hold(best, recovery):
    position, holder, config = best(recovery)
    return (0, 0) if recovery._word else position, holder, config


@plant("store.raft.Raft._may_stand", "a live majority has a leader")
def keep_a_removed_voter_from_standing(_may, raft, _is_pre_vote):
    return raft.name in raft.log.config.voters
