"""Where a volume's copies are. Every change of a volume ends in `save`, which orders its hosts.

A copy leaves `current` only on its hosts' word and under a new turn, and the last never does. One
that has left is erased only once the volume has all its copies again.
"""

from collections import Counter
from collections.abc import Iterable

from skerry.compute import claims
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Host
from skerry.models.volumes import Volume, VolumeClaim, VolumeOrder
from skerry.runtime.errors import Conflict, NoCapacity
from skerry.runtime.release import V0_9


class Room:
    """The hosts that take copies, and their free disk. A site with real hosts uses only those."""

    def __init__(self, reader: Reader) -> None:
        hosts = reader.query(Host).all()
        self.is_real = any(host.real_guests for host in hosts)
        hosts = [host for host in hosts if host.real_guests == self.is_real]
        self._is_lone = len(hosts) == 1
        fit = (host for host in hosts if host.takes_guests and host.format >= V0_9)
        self.free = Counter({host.name: host.free.disk_gb for host in fit})

    def take(self, size_gb: int, count: int, near: str | None = None) -> tuple[str, ...]:
        """Those with the most room, but first the one that will read it."""
        roomy = [name for name, free_gb in self.free.most_common() if free_gb >= size_gb]
        if len(roomy) < count:
            advice = " The site has one host, so ask for the type single-copy." * self._is_lone
            raise NoCapacity(
                f"No valid host was found: the volume needs {size_gb} GB on {count} of its site's "
                f"hosts, and {len(roomy)} can take that.{advice * (count > 1)} Nothing was done."
            )
        chosen = sorted(roomy, key=lambda name: name != near)[:count]
        self.free.subtract(dict.fromkeys(chosen, size_gb))
        return tuple(chosen)


def claims_of(reader: Reader, volume_id: str) -> dict[str, VolumeClaim]:
    return {claim.host: claim for claim in reader.query(VolumeClaim).where(volume_id=volume_id)}


def is_off(reader: Reader, name: str) -> bool:
    return claims.is_declared_off(reader, claims.host_named(reader, name))


def working(reader: Reader, names: Iterable[str]) -> list[str]:
    hosts = (claims.host_named(reader, name) for name in names)
    return [host.name for host in hosts if host.up and not host.fenced]


def without(volume: Volume, names: Iterable[str]) -> Volume:
    """If those are all that it has, it keeps them, as any may come back."""
    gone = set(names)
    current = tuple(name for name in volume.current if name not in gone) or volume.current
    return replace(
        volume, current=current, joining=None if volume.joining in gone else volume.joining
    )


def torn(reader: Reader, volume: Volume) -> Volume:
    """Its copies may differ in writes that nobody was told of, so one is made from another."""
    if len(volume.current) < 2:
        return volume
    kept, *others = working(reader, volume.current) or volume.current[:1]
    return replace(volume, current=(kept,), joining=next(iter(others), None))


def save(tx: Transaction, volume: Volume) -> Volume:
    before = tx.get(Volume, volume.id)
    if volume.current and not volume.is_in_doubt:
        idle_fronts = sorted(working(tx, volume.current), key=lambda name: name != volume.front)
        front = volume.guest_host or (idle_fronts or volume.current)[0]
        current = tuple(sorted(volume.current, key=lambda name: name != front))
        fenced = tuple(name for name in current if is_off(tx, name))
        volume = replace(volume, front=front, current=current, fenced=fenced)
        if (
            before is None
            or _way_of_writes(before) != _way_of_writes(volume)
            or _has_lost(before, volume)
        ):
            volume = replace(volume, turn=tx.revision)
        _order_hosts(tx, volume)
    return volume if volume == before else tx.put(volume, updated_at=tx.now_ms)


def erase(tx: Transaction, volume: Volume) -> None:
    """Each host's room is freed when it has obeyed."""
    for claim in claims_of(tx, volume.id).values():
        _order(
            tx, claim, VolumeOrder(claim.host, volume.id, 0, tx.revision, 0, "", (), erases=True)
        )
    tx.delete(volume)


def release(tx: Transaction, claim: VolumeClaim) -> None:
    """Its host has erased its copy."""
    if claim.host in (claim.order.front, claim.order.standby):
        tx.put(claim, reserved_gb=0)
    else:
        tx.delete(claim)
    claims.count_copy(tx, claim.host, -claim.reserved_gb)


def distrust(tx: Transaction, name: str) -> None:
    """Its disk is another, or an old one, so each copy there is made again, but for a last one."""
    for claim in tx.query(VolumeClaim).where(host=name).all():
        if (volume := tx.get(Volume, claim.volume_id)) and not volume.is_in_doubt:
            save(tx, without(volume, [name]))


def forget_host(tx: Transaction, name: str) -> None:
    """Before it is removed from its site."""
    for claim in tx.query(VolumeClaim).where(host=name).all():
        if name in (*claim.order.current, claim.order.joining, claim.order.front):
            raise Conflict(
                f"Volume {claim.volume_id} still needs {name}. Nothing was done. Copies leave a "
                "disabled or fenced host when others can take them. A last copy on a lost host "
                "goes only with its volume."
            )
        tx.delete(claim)


def left_on(reader: Reader, name: str) -> tuple[dict[str, str], dict[str, str]]:
    """By volume, what a drain of that host waits for, and why it has failed.

    A copy that no host can take may stay, if the volume has another on a host in service.
    """
    waiting, failed, free = {}, {}, Room(reader).free
    for claim in reader.query(VolumeClaim).where(host=name):
        if (volume := reader.get(Volume, claim.volume_id)) and name in volume.current:
            takers = (n for n, gb in free.items() if gb >= volume.size_gb or n in volume.holders)
            if not volume.fault and any(each not in volume.current for each in takers):
                waiting[volume.id] = f"the move of that volume's copy from {name}"
            elif free.keys().isdisjoint(volume.current):
                failed[volume.id] = f"This volume's copy on {name} is needed, and cannot leave."
    return waiting, failed


def address_of(reader: Reader, name: str) -> str | None:
    machine = claims.host_named(reader, name).hypervisor
    return machine.address if machine else None


def _way_of_writes(volume: Volume) -> object:
    return volume.front, volume.size_gb, set(volume.holders)


def _has_lost(before: Volume, after: Volume) -> bool:
    return not set(before.current) <= set(after.current)


def _order_hosts(tx: Transaction, volume: Volume) -> None:
    held, has_guest = claims_of(tx, volume.id), volume.guest_host and volume.task != "detaching"
    common = VolumeOrder(
        "",
        volume.id,
        0,
        volume.turn,
        volume.size_gb,
        volume.front,
        volume.current,
        volume.joining,
        volume.is_new,
        volume.image_id if volume.is_new else None,
        volume.server_id if has_guest else None,
        volume.device if has_guest else "",
        volume.standby if has_guest else None,
        addresses={n: at for n in (*volume.holders, volume.front) if (at := address_of(tx, n))},
        fenced=volume.fenced,
    )
    named = [*volume.holders, volume.front, *filter(None, [common.standby])]
    is_whole = len(volume.current) >= volume.copies and not volume.fault
    for name in dict.fromkeys([*named, *held]):
        claim = held.get(name) or VolumeClaim(
            host=name, volume_id=volume.id, reserved_gb=0, order=common
        )
        if name in volume.holders and (more_gb := volume.size_gb - claim.reserved_gb):
            claims.count_copy(tx, name, more_gb)
            claim = replace(claim, reserved_gb=volume.size_gb)
        erases = is_whole and name not in volume.holders if claim.reserved_gb else name not in named
        _order(tx, claim, replace(common, host=name, erases=erases))


def _order(tx: Transaction, claim: VolumeClaim, order: VolumeOrder) -> None:
    if replace(claim.order, generation=0) != order:
        tx.put(claim, order=replace(order, generation=tx.revision))
