"""Listings that pass for complete when they are not."""

import math

from msgspec.structs import replace

from simulation.planted import Bugs

BUGS = Bugs("fleet")
plant = BUGS.plant


@plant("listing.endpoint.sources.merge", "absence is never a guess")
def report_nothing_found_at_a_site_that_kept_no_rows(merge, *arguments):
    return replace(merge(*arguments), is_blind=False)


@plant("listing.polling.polls.Poll.news", "a poller misses nothing")
def go_by_stamps_alone(news, *arguments):
    found = news(*arguments)
    return found._replace(ranks=(math.inf, math.inf)) if found.ranks[0] > -math.inf else found


@plant("listing.deletions.record", "a poller misses nothing")
def keep_no_record_of_a_deletion(*_):
    pass
