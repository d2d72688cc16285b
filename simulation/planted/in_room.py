"""Bugs in the counting of kept room, of NUMA nodes' CPUs and of usage."""

from simulation.checks.bills import BILLED
from simulation.checks.kept_room import TOO_LITTLE, TOO_MUCH
from simulation.planted import Bugs
from skerry.mapper import replace
from skerry.models.kept_room import KeptRoom
from skerry.models.layouts import HostLayout
from skerry.models.usage import UsedSpan

BUGS = Bugs("room")
plant = BUGS.plant
PINNED_TWICE = "nothing is pinned twice"


@plant("compute.kept_room.places.follow", TOO_LITTLE)
def refill_no_place_after_a_resize(follow, tx, server):
    kept = tx.get(KeptRoom, server.project_id)
    if not kept or server.move or kept.kind_of(server.flavor) is not None:
        follow(tx, server)


@plant("compute.kept_room.places.needs_room_of", TOO_LITTLE)
def resize_into_the_reserves_room(*_):
    return False


@plant("compute.kept_room.counting.counted", TOO_MUCH)
def count_no_server_beyond_the_places(counted, reader, kept, flavor, newer):
    known = {*newer, *(place.server_id for place in kept.places)}
    return (each for each in counted(reader, kept, flavor, newer) if each in known)


@plant("compute.kept_room.counting.counts_as", TOO_MUCH)
def count_no_server_after_a_restore(counts_as, reader, *rest):
    return not reader.restored_at and counts_as(reader, *rest)


@plant("compute.attachments.pins.fitting.Fitter._has_cpus", PINNED_TWICE)
def book_no_shared_cpu_of_a_numa_node(*_):
    return True


@plant("compute.attachments.pins.books.recount", PINNED_TWICE)
def forget_shared_cpus_after_a_restore(recount, tx, name, *rest):
    host = recount(tx, name, *rest)
    if tx.restored_at:
        row = tx.get(HostLayout, name)
        bare = (replace(p, cells=tuple(replace(c, vcpus=()) for c in p.cells)) for p in row.taken)
        tx.put(row, taken=tuple(bare))
    return host


@plant("compute.steps.engine.metered", BILLED)
def bill_a_new_flavor_from_the_first_boot(metered, tx, server):
    return replace(metered(tx, server), flavor_since=server.flavor_since)


@plant("archive.staging._stage_some", BILLED)
def bill_no_server_that_came_and_went_since_the_backup(stage_some, pairs, writes):
    stage_some(
        [pair for pair in pairs if not pair[0].startswith(UsedSpan.schema.primary.prefix)], writes
    )
