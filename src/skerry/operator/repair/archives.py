"""Finding the newest state that a site's hosts and surviving replicas still have."""

from contextlib import suppress

from msgspec.structs import replace

from skerry.archive.offers import CALL_TIMEOUT_S, OFFERS, READ, Offer, Read
from skerry.archive.pieces import Opener
from skerry.archive.replay import replay
from skerry.net.topology import Group
from skerry.operator.repair.crew import Crew, listed
from skerry.runtime.errors import Conflict, Invalid, SkerryError
from skerry.store.frames import SALT_BYTES, Damaged
from skerry.store.interface import Status
from skerry.store.operations import salvage_backup
from skerry.store.snapshot import Snapshot, read_head

# By each agent's name: the node that it polls, and its offer.
Heard = dict[str, tuple[str, Offer]]


async def newest_backup(
    crew: Crew, site: Group, statuses: list[Status], given_up: tuple[str, ...]
) -> bytes:
    """Any host may hold the newest archive, so each must be heard or given up."""
    agents = [machine for machine in crew.machines([site]) if machine.role == "agent"]
    names = {machine.name: {machine.name, *(h.name for h in machine.hosts)} for machine in agents}
    if unknown := set(given_up).difference(*names.values()):
        raise Invalid(f"{listed(unknown)} is no enrolled host of {site.name}. Nothing was changed.")
    awaited = {agent for agent, hosts in names.items() if hosts.isdisjoint(given_up)}
    heard = await _hear(crew, site, awaited)
    ranks = {name: offer.label.rank for name, (_, offer) in heard.items() if offer.label.is_whole}
    newest = max(ranks.values(), default=None)
    holders = sorted(name for name, rank in ranks.items() if rank == newest)
    if not holders:
        raise Conflict(
            f"No host of {site.name} that was heard has an archive. Nothing was changed. "
            "Name a backup's file."
        )
    snapshot = await _first_sound(crew, site, holders)
    backup = b"".join(snapshot.pieces(crew.rpc.runtime.secret_bytes(SALT_BYTES)))
    # A replica that kept its disk may have writes that had yet to reach any host.
    for name in [status.name for status in statuses if status.commit]:
        salvaged = await salvage_backup(crew.rpc.runtime, crew.rpc, name)
        if _position(salvaged) > _position(backup):
            crew.tell(f"{name} holds later changes, so its state is taken instead")
            backup = salvaged
    return backup


def _position(backup: bytes) -> tuple[int, int]:
    base = read_head(backup).base
    return base.term, base.index


async def _hear(crew: Crew, site: Group, awaited: set[str]) -> Heard:
    heard = Heard()

    async def obstacle() -> str | None:
        for member in site.members:
            with suppress(SkerryError):
                offers = await crew.rpc.call(member.name, OFFERS, None, CALL_TIMEOUT_S)
                heard.update({n: (member.name, o) for n, o in offers.items() if n in awaited})
        if silent := awaited - heard.keys():
            return (
                f"{listed(silent)} may hold the newest one. Start each agent, or go on without "
                "its archive with --give-up-host."
            )
        return None

    await crew.until(f"the archives of {site.name}", obstacle)
    return heard


async def _first_sound(crew: Crew, site: Group, holders: list[str]) -> Snapshot:
    """They all claim the same revision. An older archive is used only on the operator's word."""
    opener = Opener(crew.rpc, site.name, [crew.register.authority.key])
    for holder in holders:
        offer, files = await _download(crew, site, holder)
        try:
            label, snapshot = replay(opener, files)
            if label.rank < offer.label.rank:
                raise Damaged("It ends before the revision that its host claims.")
        except Damaged as error:
            crew.tell(f"cannot use the archive of {holder}: {error}")
            cause = error.message
            continue
        crew.tell(f"replayed the archive of {holder}, which ends at revision {label.revision}")
        # The restore must begin past this revision, which a loss may have put far above its index.
        head = replace(snapshot.head, term=max(label.term, label.revision))
        return Snapshot(head, snapshot.values)
    raise Conflict(
        f"{listed(holders)} has the newest archive, which cannot be used: {cause} Nothing was "
        "changed. To take the next newest, give that host up with --give-up-host."
    )


async def _download(crew: Crew, site: Group, holder: str) -> tuple[Offer, list[bytes]]:
    """A read that fails is tried again, at whichever node the holder then polls."""
    _, offer = (await _hear(crew, site, {holder}))[holder]
    files = {name: bytearray() for name, _ in offer.extents}

    async def obstacle() -> None:
        node, _ = (await _hear(crew, site, {holder}))[holder]
        for name, size in offer.extents:
            file, data = files[name], b"?"
            while len(file) < size and data:
                read = Read(holder, name, len(file))
                file += (data := await crew.rpc.call(node, READ, read, 2 * CALL_TIMEOUT_S))

    await crew.until(f"the archive of {holder}", obstacle)
    return offer, [bytes(file) for file in files.values()]
