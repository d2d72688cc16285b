"""What is pinned on each host, and what that leaves of its capacity.

A pinned guest claims its whole size, as any guest does. What is dedicated is withheld from the
host's capacity, and comes back to it, never overcommitted, as far as guests have pinned it. So
`Host.free` is what ordinary guests may take, and placing those reads no layout.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby

from skerry.compute.attachments.pins.fitting import Fitter, fit
from skerry.compute.attachments.pins.wishes import wish_of
from skerry.mapper import Reader, Transaction, replace
from skerry.models.directory import Flavor
from skerry.models.hosts import Claim, Host, Ratios, SiteSettings
from skerry.models.layouts import HostLayout, Layout, Pins, clashes
from skerry.models.servers import ServerFlavor, Shape
from skerry.runtime.errors import Invalid


def all_fit(reader: Reader, host: Host, flavors: Sequence[ServerFlavor]) -> bool:
    if not any(map(wish_of, flavors)):
        return host.has_room_for(sum((flavor.shape for flavor in flavors), Shape()))
    return sum(1 for _ in each_fitting(reader, host, flavors)) == len(flavors)


def each_fitting(reader: Reader, host: Host, flavors: Iterable[ServerFlavor]) -> Iterator[None]:
    """It yields once for each in turn, for as long as the host has the room and the pins."""
    row = reader.get(HostLayout, host.name) or HostLayout(host=host.name, layout=Layout(()))
    ratios = _ratios(reader, host)
    fitter = Fitter(row.layout, row.taken, ratios.cpu)
    (pinned, cpus), least = _sum_of(row.taken), _always_withheld(row.layout)
    for flavor, alike in groupby(flavors):
        wish, shape = wish_of(flavor), flavor.shape
        for _ in alike:
            if wish:
                if (pins := fitter.take(wish)) is None:
                    return
                pinned, cpus = pinned + pins.size, cpus + len(pins.cpus)
                host = _with_pinned(host, pinned, cpus, least, ratios)
            if not host.has_room_for(shape):
                return
            host = replace(host, used=host.used + shape)
            yield


def as_if_holding(reader: Reader, host: Host, pins: Pins | None) -> Host:
    """With the capacity that those pins would bring, for a guest that returns to them."""
    if pins is None or (row := reader.get(HostLayout, host.name)) is None:
        return host
    least = _always_withheld(row.layout)
    return _with_pinned(host, *_sum_of([*row.taken, pins]), least, _ratios(reader, host))


def crowded_nodes(reader: Reader, host: str, cpu_ratio: float) -> list[int]:
    """Its NUMA nodes to which more shared vCPUs are confined than that ratio allows."""
    row = reader.get(HostLayout, host)
    return Fitter(row.layout, row.taken, cpu_ratio).crowded_cells() if row and row.taken else []


def require_private_for_nics(reader: Reader, flavor: ServerFlavor) -> None:
    """No security group holds on a passed-through NIC, so an admin must name who may have one."""
    aliases = dict(wish.devices) if (wish := wish_of(flavor)) else {}
    if aliases and (listed := reader.get(Flavor, flavor.id)) and listed.is_public:
        for device in (each for row in reader.query(HostLayout) for each in row.layout.devices):
            if device.alias in aliases and device.vlan is not None:
                raise Invalid(
                    f"Flavor {flavor.name} is public, and asks for a NIC ({device.alias}) on which "
                    "no security group holds. Nothing was done. An admin must make a private one."
                )


def choose(reader: Reader, host: Host, flavor: ServerFlavor) -> Pins | None:
    """For a host that placement has found to fit."""
    if (wish := wish_of(flavor)) is None:
        return None
    row = reader.get(HostLayout, host.name)
    pins = fit(row.layout, row.taken, wish, _ratios(reader, host).cpu) if row else None
    assert pins is not None, f"{host.name} cannot pin flavor {flavor.id}"
    return pins


def recount(tx: Transaction, name: str, layout: Layout | None = None) -> Host:
    """After a change to a claim that has pins, or with the host's new layout."""
    host, row = tx.get(Host, name), tx.get(HostLayout, name)
    assert host is not None
    layout = layout or (row.layout if row else Layout(()))
    taken = tuple(_held(tx, name).values())
    tx.put(HostLayout(host=name, layout=layout, taken=taken))
    counted = _with_pinned(host, *_sum_of(taken), _always_withheld(layout), _ratios(tx, host))
    return host if counted == host else tx.put(counted)


def note_layout(tx: Transaction, host: Host, layout: Layout | None) -> Host:
    row = tx.get(HostLayout, host.name) if layout else None
    is_news = layout is not None and (row is None or row.layout != layout)
    return recount(tx, host.name, layout) if is_news else host


def lost_by(reader: Reader, claim: Claim) -> list[str]:
    """What it has pinned that another claim has too, or that its host no longer offers."""
    if claim.pins is None or claim.tombstone:
        return []
    row, held = reader.get(HostLayout, claim.host), _held(reader, claim.host)
    others = [pins for server_id, pins in held.items() if server_id != claim.server_id]
    return list(clashes(row.layout if row else Layout(()), claim.pins, others))


def flaws(reader: Reader) -> Iterator[tuple[str, str] | None]:
    """Each with its host. It yields None between reads."""
    for row in reader.query(HostLayout):
        held: dict[str, Pins] = {}
        for claim in reader.query(Claim).where(host=row.host):
            held |= _held_by([claim])
            yield None
        if tuple(held.values()) != row.taken:
            yield row.host, "What it counts as pinned is not what its claims hold."
        for server_id, pins in held.items():
            others = [other for each, other in held.items() if each != server_id]
            if lost := ", ".join(clashes(row.layout, pins, others)):
                yield row.host, f"{server_id} has {lost}, which the host lacks or another has too."
        if host := reader.get(Host, row.host):
            for number in crowded_nodes(reader, host.name, _ratios(reader, host).cpu):
                yield host.name, f"Too many shared vCPUs are confined to NUMA node {number}."
        yield None


def _held(reader: Reader, host: str) -> dict[str, Pins]:
    return _held_by(reader.query(Claim).where(host=host))


def _held_by(claims: Iterable[Claim]) -> dict[str, Pins]:
    return {claim.server_id: claim.pins for claim in claims if claim.pins and not claim.tombstone}


def _sum_of(taken: Sequence[Pins]) -> tuple[Shape, int]:
    """Their size, and their CPUs with the idle ones."""
    return sum((pins.size for pins in taken), Shape()), sum(len(pins.cpus) for pins in taken)


def _always_withheld(layout: Layout) -> Shape:
    return Shape() if layout.lends_idle else layout.size


def _with_pinned(host: Host, pinned: Shape, cpus: int, least: Shape, ratios: Ratios) -> Host:
    withheld = replace(pinned, vcpus=cpus).at_least(least)
    host = replace(host, pinned=pinned, withheld=withheld)
    return replace(host, capacity=host.capacity_at(ratios))


def _ratios(reader: Reader, host: Host) -> Ratios:
    settings = reader.get(SiteSettings, host.site)
    return settings.ratios if settings else Ratios()
