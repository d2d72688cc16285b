"""When the centre tells a site of the holders near it. It is only advice."""

from itertools import islice

from skerry.models.size import Size
from skerry.quota.picture import Entry, Hint, Picture

MAX_HINTS, MOST_A_REGION = 20, 8
# What a launch waits if its ask must go round by the centre, and what a hub adds to a wait.
ASTRAY_MS, BY_HUB_MS = 180.0, 20.0


def fresh_hints(picture: Picture, entry: Entry, launches: int) -> list[tuple[str, Size]]:
    """The nearest holders, if they are worth a note before the project's next so many launches."""
    atlas, name = picture.atlas, entry.name
    # A site is topped up late, so it often has only half of its target.
    own, launches_here = entry.planned / 2, entry.odds * launches
    misses = [(draw - own, odds * launches_here) for draw, odds in picture.ladder if draw > own]
    price_ms = picture.policy.hint_price_ms
    is_worth_a_look = ASTRAY_MS * sum(count for _, count in misses) > price_ms
    if not (is_worth_a_look and entry.is_known and atlas.serves(name)):
        return []
    region = atlas.region_of(name)
    near = (e for r in atlas.regions_near(region) for e in picture.holders[r][:MOST_A_REGION])
    others = islice((e for e in near if e is not entry), MAX_HINTS)
    hints = sorted((atlas.round_trip_ms(name, e.name), e.name, e.planned) for e in others)
    told = entry.hints
    if not told and name != (hub := picture.hub_of(region)):
        told = [(ms + BY_HUB_MS * (holder != hub), holder, part) for ms, holder, part in hints]
    saved_ms = sum(
        count * (_wait_ms(picture, told, need) - _wait_ms(picture, hints, need))
        for need, count in misses
    )
    if saved_ms <= price_ms:
        return []
    entry.hints = hints
    return [(holder, picture.entries[holder].target) for _, holder, _ in hints]


def _wait_ms(picture: Picture, hints: list[Hint], need: float) -> float:
    """For a site with these hints, if every holder had its present target."""
    sought = need * picture.policy.margin
    for trip_ms, holder, planned in hints:
        need, sought = need - picture.entries[holder].planned, sought - planned
        if need <= 0:
            return trip_ms
        if sought <= 0:
            break
    return ASTRAY_MS
