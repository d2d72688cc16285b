"""The settings that decide how often a launch waits, and never what is allowed.

None of them describes a load: flavors, bursts and favoured sites are learned from each project.
journal/quota-placement.md says how they were chosen.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Policy:
    # Learning.
    demand_half_life_s: float = 300.0
    weight_in_burst: float = 0.05
    draw_memory_s: float = 3.0
    draws_kept: int = 128

    # A site reports when its spare rights leave this band around what the centre believes.
    band: float = 0.7
    alarm: float = 0.4
    alarm_patience_s: float = 0.05
    low_patience_s: float = 2.0
    high_patience_s: float = 0.5

    # A short site asks this many hinted holders, for its need and a surplus.
    holders_asked: int = 4
    surplus: float = 1.0
    least_part: float = 0.25
    refill_s: float = 0.5
    hints_kept: int = 12
    hints_last_s: float = 10.0

    # The centre tops a site up when it has less than this part of its target.
    refill: float = 0.55
    rebalance_every_s: float = 0.1
    deal_every_s: float = 1.0
    centre_pull: float = 0.15
    hub_pull: float = 0.3
    incumbency: float = 0.3
