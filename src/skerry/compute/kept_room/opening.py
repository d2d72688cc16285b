"""Hosts as a project's launch sees them: with the room that they keep for it."""

from collections import Counter
from collections.abc import Callable

from skerry.mapper import Reader, replace
from skerry.models.hosts import Host, Ratios, SiteSettings
from skerry.models.kept_room import KeptRoom
from skerry.models.servers import ServerFlavor, Shape


def empty_places(reader: Reader, project_id: str | None, flavor: ServerFlavor) -> Counter[str]:
    """By host."""
    kept = reader.get(KeptRoom, project_id) if project_id else None
    if kept is None:
        return Counter()
    kind = kept.kind_of(flavor)
    return Counter(place.host for place in kept.places if place.host and place.kind == kind)


def opener(reader: Reader, project_id: str | None, flavor: ServerFlavor) -> Callable[[Host], Host]:
    """It writes nothing. A place is given up only as its room is claimed, by `places.take`."""
    empty = empty_places(reader, project_id, flavor)

    def opened(host: Host) -> Host:
        count = empty.get(host.name)
        return without(reader, host, sum([flavor.shape] * count, Shape())) if count else host

    return opened


def without(reader: Reader, host: Host, room: Shape) -> Host:
    """The host, if it kept that much less."""
    left = ((host.kept or Shape()) - room).at_least(Shape())
    return keeping(reader, host, None if left == Shape() else left)


def keeping(reader: Reader, host: Host, kept: Shape | None) -> Host:
    if kept == host.kept:
        return host
    host, settings = replace(host, kept=kept), reader.get(SiteSettings, host.site)
    return replace(host, capacity=host.capacity_at(settings.ratios if settings else Ratios()))
