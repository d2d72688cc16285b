"""Listings that pass for complete when they are not."""

from msgspec.structs import replace

from simulation.planted import Bugs

BUGS = Bugs("fleet")
plant = BUGS.plant


@plant("listing.site._why_refused", "absence is never a guess")
def report_nothing_found_at_a_site_that_kept_no_rows(why_refused, page, query, filters):
    return why_refused(replace(page, is_blind=False), query, filters)


@plant("listing.site._why_refused", "a poller misses nothing")
def answer_a_poll_without_a_cut_site(why_refused, page, query, filters):
    return None if query.is_by_change else why_refused(page, query, filters)


@plant("listing.deletions.record", "a poller misses nothing")
def keep_no_record_of_a_deletion(_record, _tx, _server):
    pass
