"""The settings that decide how often a launch waits, and never what is allowed.

None of them describes a load: flavors, bursts and favoured sites are learned from each project.
journal/quota-placement.md says how they were chosen.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Policy:
    demand_half_life_s: float = 100.0
    weight_in_burst: float = 0.3
    draw_memory_s: float = 0.5
    # Draws larger than any so far count as this many of the sample, and this share of it.
    unseen_draws: float = 1.5
    unseen_share: float = 0.03
    # Servers count as demand too. A site gives up a little of its own to the sites with none yet.
    resident: float = 3.0
    one_off: float = 0.5
    to_strays: float = 0.25

    # A site reports when its spare rights leave this band around what the centre believes.
    band: float = 0.62
    alarm: float = 0.4
    alarm_patience_s: float = 0.1
    low_patience_s: float = 4.0
    high_patience_s: float = 0.5

    # A short site asks this many holders for its need, and for this many times its draw besides.
    # It counts on a part of that surplus, and asks no more until its launches outgrow it.
    holders_asked: int = 4
    surplus: float = 2.0
    hope: float = 0.6
    # A holder that is rich pays more than it is asked: this part of its spare, up to a multiple.
    generosity: float = 0.3
    most_times: int = 4
    hints_a_launch: float = 0.4

    # A holder is topped up when it would otherwise miss this share of the project's launches.
    tolerance: float = 0.03
    deal_every_s: float = 3.0
    deal_on_shift: float = 1.3
    # What a hub's bid is worth for its region's known sites, and for the others.
    hub_pull: float = 0.2
    stray_pull: float = 8.0
    incumbency: float = 0.2
    # A site is good enough as the centre if its distances cost at most this many times the best.
    centre_slack: float = 1.25
