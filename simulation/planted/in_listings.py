"""Listings that pass for complete when they are not."""

from msgspec.structs import replace

from simulation.planted import Bugs

BUGS = Bugs("fleet")
plant = BUGS.plant


@plant("listing.endpoint.sources.merge", "absence is never a guess")
def report_nothing_found_at_a_site_that_kept_no_rows(merge, *arguments):
    return replace(merge(*arguments), is_blind=False)


@plant("listing.polling.polls.Poll._arrival_of", "a poller misses nothing")
def go_by_stamps_alone(*_):
    return -1e18


@plant("listing.deletions.record", "a poller misses nothing")
def keep_no_record_of_a_deletion(*_):
    pass
