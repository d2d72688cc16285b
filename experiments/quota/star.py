"""The design that lost: a short site asks only its hub and the centre, and gets no hints.

It runs the product's own protocol with two parts replaced. Since nobody can find what a site holds
but through the centre, more of the spare rests at the hubs and at the centre.
"""

import dataclasses

from skerry.mapper import replace
from skerry.models.size import Size
from skerry.quota import placement
from skerry.quota.policy import Policy
from skerry.quota.turn import Turn

POLICY = dataclasses.replace(Policy(), hub_pull=4.0)
CENTRES_SHARE = 0.15

_set_targets, _ask_nearby = placement._set_targets, Turn._ask_nearby


def _with_a_reserve(picture, shares, spare, cover):
    shares = {name: share * (1 - CENTRES_SHARE) for name, share in shares.items()}
    shares[picture.centre] = shares.get(picture.centre, 0.0) + CENTRES_SHARE
    return _set_targets(picture, shares, spare, cover)


def _ask_with_a_surplus(turn, ask, asking):
    draw = Size(*map(round, turn._memory.habits.draw))
    return _ask_nearby(turn, replace(ask, amount=ask.need + draw.at_least(ask.need)), asking)


def install() -> None:
    placement.fresh_hints = lambda *_: []
    placement._set_targets = _with_a_reserve
    Turn._ask_nearby = _ask_with_a_surplus
