"""The settings that decide how often a launch waits, and never what is allowed.

None of them describes a load: flavors, bursts and favoured sites are learned from each project.
journal/design/quota-detours.md gives what each rule gains by itself.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Policy:
    demand_half_life_s: float = 300.0
    draw_memory_s: float = 0.6
    # Draws larger than any so far count as this many of the sample.
    unseen_draws: float = 2.5
    # Servers count as demand too. A site that was used but once suggests a next that is new.
    resident: float = 1.7
    strays: float = 0.85

    # A site reports when its spare rights leave this band around what the centre believes.
    band: float = 0.68
    alarm: float = 0.55
    alarm_patience_s: float = 0.05
    low_patience_s: float = 4.0
    high_patience_s: float = 0.5
    # It also reports a trade that the centre did not book, which may have overfilled a region.
    trade_patience_s: float = 2.0

    # A short site asks at least this many holders, and on until they should have a multiple.
    least_asked: int = 2
    margin: float = 2.5
    # It asks for this many times its draw besides. It counts on a part of that surplus, and asks
    # no more until its launches outgrow it.
    surplus: float = 1.0
    hope: float = 0.45
    # A holder that is rich pays more than it is asked: this part of its spare, up to a multiple.
    generosity: float = 0.45
    # A site whose map shows no holder also asks the depots of other regions that are this near.
    depots_within_ms: float = 65.0
    # A site corrects the map of idle rights when that is wrong by this factor.
    map_step: float = 3.0
    # On a warning, a site fetches enough for this share of the project's launches.
    foreseen: float = 0.9
    # One that has servers fetches at most this part of all that is idle.
    most_fetched: float = 0.6

    # A holder is topped up when it would otherwise miss this share of the project's launches.
    tolerance: float = 0.014
    deal_every_s: float = 10.0
    deal_on_shift: float = 1.3
    # Besides for a launch in their own region, rights are bid for by regions within these round
    # trips, at these worths.
    near_ms: float = 65.0
    near_worth: float = 1.5
    far_ms: float = 95.0
    far_worth: float = 1.6
    # What a depot's bid is worth for the sites that the project has not used.
    stray_pull: float = 1.0
    incumbency: float = 0.3
    # A site is good enough as the centre if its distances cost at most this many times the best.
    centre_slack: float = 1.25

    # A project is pooled once launches have brought its centre so many notes in about ten seconds,
    # from so many sites for each depot (journal/design/quota-pools.md).
    pool_at_load: float = 500.0
    callers_a_depot: float = 3.0
    # Less load is enough if each region could hold so many of its large draws, and not each site.
    ample_draws: float = 2.0
