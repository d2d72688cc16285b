"""Which images a site's real hosts hold, and which they are to keep.

Each agent tells its leader what its cache holds. Every host keeps each staged image, and only one
of them fetches it across the WAN. All of this is advice: a host checks whatever it is given.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import partial

import msgspec

from skerry.compute.agents.protocol import STOCK, ImageSource, Neighbour, StageOrder, Stock
from skerry.compute.agents.sessions import is_agent_of, require_hosts, require_leader
from skerry.compute.servers.lifecycle import AWAITING_IMAGE, STEPS
from skerry.compute.site.admin_calls import AdminGate, Signed, admin_procedure
from skerry.compute.site.settings import require_all_known
from skerry.compute.steps import engine
from skerry.compute.steps.books import Books
from skerry.images.protocol import IN_USE
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.mapper.large_tables import LocalIndex
from skerry.models.directory import Image
from skerry.models.hosts import Host, HostImages, StagedImage
from skerry.models.servers import BeforeRebuild, Server
from skerry.models.volumes import Volume
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Invalid, NotFound

_NEED_AN_IMAGE = tuple(STEPS[verb].task for verb in ("create", "evacuate", "rebuild"))


class SiteImage(msgspec.Struct, frozen=True):
    """An image that is staged at a site, or that some of its hosts hold."""

    id: str
    name: str | None
    is_staged: bool
    # How many hosts that are up hold it. With one, any of them can boot it during a cut.
    hosts: int
    # For a staged image: what each host that has yet to keep it is doing, or why it failed.
    pending: dict[str, str] = {}
    failed: dict[str, str] = {}


# These two take an image's id or name, and return its id. STAGE gives None if nothing needs it.
STAGE: Procedure[Signed[str], str | None] = admin_procedure("images.stage", str, str | None)
UNSTAGE: Procedure[Signed[str], str] = admin_procedure("images.unstage", str, str)
AT_SITE: Procedure[Signed[None], list[SiteImage]] = admin_procedure(
    "images.at_site", None, list[SiteImage]
)


def serve_images(homes: Homes, gate: AdminGate, books: Books) -> None:
    async def take_stock(peer: Identity, stock: Stock) -> list[StageOrder]:
        require_hosts(peer, frozenset(report.host for report in stock.hosts))
        require_leader(homes)
        if any(_news(homes.local, stock)):
            await homes.write_now(partial(_record, books, stock))
        return _orders(homes.local, {report.host for report in stock.hosts})

    async def in_use(_: Identity, asked: dict[str, int]) -> dict[str, bool]:
        await homes.sync()
        reader = Reader(homes.replica.view.frozen(), homes.rpc.identity)
        require_all_known(reader, homes.site)
        used = set(await homes.runtime.long_work.collect(IN_USE.name, _needed(reader)))
        copied = filter(None, (reader.get(Image, each) for each in asked))
        return {each.id: each.id in used for each in copied if each.sequence == asked[each.id]}

    homes.rpc.serve(IN_USE, in_use, lambda peer: peer.role == "region")
    homes.rpc.serve(STOCK, take_stock, is_agent_of(homes.site))
    by_name, by_data = LocalIndex(homes, Image, lambda image: image.name), index_by_data(homes)
    gate.write(STAGE, partial(_stage, by_name))
    gate.write(UNSTAGE, partial(_unstage, by_name))
    gate.read(AT_SITE, lambda reader, _: at_site(reader, by_data))


def _needed(reader: Reader) -> Iterator[str]:
    yield from (server.image_id for server in reader.query(Server))
    yield from (before.image_id for before in reader.query(BeforeRebuild))
    yield from (each.image_id for each in reader.query(Volume) if each.is_new and each.image_id)
    yield from (staged.image_id for staged in reader.query(StagedImage))


def index_by_data(homes: Homes) -> LocalIndex[Image]:
    return LocalIndex(homes, Image, lambda image: (source := source_of(image)) and source.sha256)


def source_of(image: Image | None) -> ImageSource | None:
    if image and image.file and image.disk_format:
        return ImageSource("", image.file.sha256, image.disk_format, file=image.file)
    if image and image.location and image.sha256 and image.disk_format:
        return ImageSource(image.location, image.sha256, image.disk_format)
    return None


def as_neighbour(host: Host) -> Neighbour | None:
    address = host.hypervisor and host.hypervisor.address
    return Neighbour(host.name, address) if address else None


def holders(reader: Reader, sha256: str) -> tuple[Neighbour, ...]:
    held = (host for host, images in _suppliers(reader) if sha256 in images.held)
    return tuple(filter(None, map(as_neighbour, held)))


def at_site(reader: Reader, by_data: LocalIndex[Image]) -> list[SiteImage]:
    suppliers, counts = _suppliers(reader), defaultdict[str | None, int](int)
    for _, images in suppliers:
        for sha256 in images.held:
            counts[sha256] += 1
    staged = {record.image_id: record for record in reader.query(StagedImage)}
    found = []
    held = (image.id for sha256 in counts for image in by_data.find_at_once(sha256))
    for image in filter(None, (reader.get(Image, each) for each in {*staged, *held})):
        sha256 = source.sha256 if (source := source_of(image)) else ""
        if sha256 and (image.id in staged or counts[sha256]):
            row = SiteImage(image.id, image.name, image.id in staged, counts[sha256])
            if image.id in staged:
                row = _with_progress(row, sha256, staged[image.id], suppliers)
            found.append(row)
    return sorted(found, key=lambda row: (row.name or "", row.id))


def _with_progress(
    row: SiteImage, sha256: str, staged: StagedImage, suppliers: list[tuple[Host, HostImages]]
) -> SiteImage:
    pending, failed = {}, {}
    for host, images in _takers(suppliers, sha256):
        download = images.downloads.get(sha256)
        if sha256 in images.kept:
            continue
        if download is None or download.asked_at < staged.revision:
            pending[host.name] = "starting"
        elif download.error is not None:
            failed[host.name] = download.error
        else:
            size = f" of {download.size >> 20}" if download.size else ""
            pending[host.name] = f"{download.received >> 20}{size} MB"
    return replace(row, pending=pending, failed=failed)


def _suppliers(reader: Reader) -> list[tuple[Host, HostImages]]:
    """The hosts that can give a neighbour an image."""
    return [
        (host, reader.get(HostImages, host.name) or HostImages(host=host.name))
        for host in reader.query(Host)
        if host.up and not host.fenced and as_neighbour(host)
    ]


def _takers(suppliers: list[tuple[Host, HostImages]], sha256: str) -> list[tuple[Host, HostImages]]:
    """All of them once one holds it. Until then always the same one, so that it can resume."""
    if any(sha256 in images.held for _, images in suppliers):
        return suppliers

    def reluctance(supplier: tuple[Host, HostImages]) -> tuple[bool, bool, str]:
        host, download = supplier[0], supplier[1].downloads.get(sha256)
        return bool(download and download.lacks_room), host.disabled, host.name

    return sorted(suppliers, key=reluctance)[:1]


def _orders(reader: Reader, hosts: set[str]) -> list[StageOrder]:
    orders, records = [], reader.query(StagedImage).all()
    suppliers = _suppliers(reader) if records else []
    for staged in records:
        if image := source_of(reader.get(Image, staged.image_id)):
            takers = _takers(suppliers, image.sha256)
            may_fetch = any(host.name in hosts for host, _ in takers)
            held = (as_neighbour(host) for host, has in takers if image.sha256 in has.held)
            image = replace(image, neighbours=tuple(filter(None, held)))
            orders.append(StageOrder(image, staged.revision, may_fetch))
    return orders


def _news(reader: Reader, stock: Stock) -> Iterator[HostImages | Server]:
    for report in stock.hosts:
        known = reader.get(HostImages, report.host)
        is_known = known is not None and replace(known, revision=report.revision) == report
        if not is_known and reader.get(Host, report.host):
            yield report
        for server_id, generation in stock.waiting.items():
            server = reader.get(Server, server_id)
            is_current = server and (server.host, server.generation) == (report.host, generation)
            if server and is_current and server.task in _NEED_AN_IMAGE:
                yield replace(server, task=AWAITING_IMAGE)


def _record(books: Books, stock: Stock, tx: Transaction) -> None:
    for record in tx.while_room(_news(tx, stock)):
        if isinstance(record, Server):
            engine.save(tx, books, record)
        else:
            tx.put(record)


def _stage(by_name: LocalIndex[Image], tx: Transaction, wanted: str) -> str | None:
    """Staging it again makes the hosts that failed try again at once."""
    image, hosts = _named(by_name, tx, wanted), tx.query(Host).all()
    if source_of(image) is None and not any(host.real_guests for host in hosts):
        return None
    if source_of(image) is None:
        raise Invalid(
            f"Image {wanted} has no data, and no location to fetch it from. Nothing was done."
        )
    if not _suppliers(tx):
        raise Conflict("No host with the libvirt driver is up at the site. Nothing was done.")
    tx.put(StagedImage(image_id=image.id))
    return image.id


def _unstage(by_name: LocalIndex[Image], tx: Transaction, wanted: str) -> str:
    staged = tx.get(StagedImage, wanted) or tx.get(StagedImage, _named(by_name, tx, wanted).id)
    if staged is None:
        raise NotFound(f"Image {wanted} is not staged there.")
    tx.delete(staged)
    return staged.image_id


def _named(by_name: LocalIndex[Image], reader: Reader, wanted: str) -> Image:
    """Any tenant may take a name, so one with data of its own is found only by id."""
    if image := reader.get(Image, wanted):
        return image
    named = sorted(by_name.find_at_once(wanted), key=lambda image: image.id)
    named = [image for image in named if not image.file or image.visibility == "public"]
    real = [image for image in named if source_of(image)]
    if len(real) > 1:
        raise Invalid(f"{len(real)} images are named {wanted}. Nothing was done. Give an id.")
    if not named:
        raise NotFound(f"The site knows of no image {wanted[:255]!r}. Nothing was done.")
    return (real or named)[0]
