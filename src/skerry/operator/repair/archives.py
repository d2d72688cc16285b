"""Finding the newest state that a site's hosts and surviving replicas still have."""

from msgspec.structs import replace

from skerry.archive.offers import Heard, Offer, download, hear
from skerry.archive.pieces import Opener
from skerry.archive.replay import replay
from skerry.compute.site.host_admin import HostAdmin
from skerry.models.archives import ArchiveHold
from skerry.net.topology import Group
from skerry.operator.repair.crew import Crew, listed
from skerry.runtime.errors import Conflict, Invalid
from skerry.store.frames import SALT_BYTES, Damaged
from skerry.store.interface import Status
from skerry.store.operations import salvage_backup
from skerry.store.snapshot import Snapshot, read_head
from skerry.store.tables import WENT_BACK_FROM


async def newest_backup(
    crew: Crew, site: Group, statuses: list[Status], given_up: tuple[str, ...]
) -> bytes:
    backup = await _newest_archive(crew, site, given_up, (0, 0))
    # A replica that kept its disk may have writes that had yet to reach any host.
    for name in [status.name for status in statuses if status.commit]:
        salvaged = await salvage_backup(crew.rpc.runtime, crew.rpc, name)
        if _position(salvaged) > _position(backup):
            crew.tell(f"{name} holds later changes, so its state is taken instead")
            backup = salvaged
    return backup


async def archive_ahead_of(
    crew: Crew, site: Group, hold: ArchiveHold, given_up: tuple[str, ...]
) -> bytes:
    """For a site that has gone back, and so has given up the hosts that were fenced since."""
    hosts = await HostAdmin(crew.operator.homes).at_site(None, site.name)
    fenced = {
        host.name for host in hosts if host.gives_up_disks and host.fenced_restore > hold.rank[0]
    }
    enrolled = {host.name for machine in crew.machines([site]) for host in machine.hosts}
    return await _newest_archive(crew, site, (*given_up, *sorted(fenced & enrolled)), hold.rank)


async def _newest_archive(
    crew: Crew, site: Group, given_up: tuple[str, ...], ahead_of: tuple[int, int]
) -> bytes:
    """Any host may hold it, so each must be heard or given up."""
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
    if ranks[holders[0]] <= ahead_of:
        raise Conflict(
            f"No archive that is left is ahead of {site.name}. Nothing was changed. "
            "Fence the hosts to give up, with --give-up-disks, and it goes on as it is."
        )
    snapshot = await _first_sound(crew, site, holders)
    return b"".join(snapshot.pieces(crew.rpc.runtime.secret_bytes(SALT_BYTES)))


def _position(backup: bytes) -> tuple[int, int]:
    base = read_head(backup).base
    return base.term, base.index


async def _hear(crew: Crew, site: Group, awaited: set[str]) -> Heard:
    heard = Heard()

    async def obstacle() -> str | None:
        offers = await hear(crew.rpc, (member.name for member in site.members))
        heard.update({name: offers[name] for name in offers.keys() & awaited})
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
        values = snapshot.values | {WENT_BACK_FROM: b"%d" % label.revision}
        head = replace(snapshot.head, term=max(label.term, label.revision), keys=len(values))
        return Snapshot(head, values)
    raise Conflict(
        f"{listed(holders)} has the newest archive, which cannot be used: {cause} Nothing was "
        "changed. To take the next newest, give that host up with --give-up-host."
    )


async def _download(crew: Crew, site: Group, holder: str) -> tuple[Offer, list[bytes]]:
    """A read that fails is tried again, at whichever node the holder then polls."""
    _, offer = (await _hear(crew, site, {holder}))[holder]
    files: dict[str, bytearray] = {}

    async def obstacle() -> None:
        node, _ = (await _hear(crew, site, {holder}))[holder]
        await download(crew.rpc, node, holder, offer, files)

    await crew.until(f"the archive of {holder}", obstacle)
    return offer, [bytes(file) for file in files.values()]
