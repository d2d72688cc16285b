"""Which addresses of its blocks a site has free."""

from collections.abc import Iterable, Iterator

from skerry.mapper import Reader, Transaction
from skerry.models.plans import Blocks, MovedPort, Network, Plan, Share, Spans, Subnet, Use
from skerry.models.ports import Port, PortRow
from skerry.networks import shares, subnets
from skerry.networks.blocks import spans
from skerry.networks.protocol import Lack

# A few milliseconds of work.
MAX_PORTS_READ = 1024


def fitting(plan: Plan, lack: Lack) -> Spans:
    """The addresses that would do."""
    if lack.subnet_id:
        named = plan.find(Subnet, lack.subnet_id)
        choices = [named] if named and named.network_id == lack.network_id else []
    else:
        choices = plan.subnets_of(lack.network_id)
    if lack.address:
        number = int(subnets.parse_address(lack.address))
        return spans.of(number for each in choices if number in subnets.hosts_of(each.cidr))
    return spans.joined((p.start, p.stop) for each in choices for p in subnets.ranges_of(each))


def held_for(share: Share, plan: Plan, lack: Lack) -> Spans:
    return spans.common(share.blocks.get(lack.network_id, ()), fitting(plan, lack))


def covers(share: Share, port: Port) -> bool:
    """False for one that a restore has brought back, after its address had left the site."""
    if (held := share.blocks.get(port.network_id)) is None:
        return port.is_on_site_network
    return not port.address or spans.has(held, int(subnets.parse_address(port.address)))


def count_idle(reader: Reader, network_id: str, held: Spans) -> int:
    return spans.size(held) - sum(_count_taken(reader, network_id, *run) for run in held)


def idle_runs(reader: Reader, network_id: str, held: Spans) -> Iterator[tuple[int, int]]:
    """By halving, which counts keys and reads no port."""
    for start, stop in held:
        if (taken := _count_taken(reader, network_id, start, stop)) == 0:
            yield start, stop
        elif taken < stop - start:
            middle = (start + stop) // 2
            yield from idle_runs(reader, network_id, ((start, middle), (middle, stop)))


def newest_port(reader: Reader, project_id: str, network_id: str, held: Spans) -> str:
    """Of those addresses, so that ports elsewhere change nothing. If many, of the whole network."""
    if spans.size(held) <= MAX_PORTS_READ:
        ports = reader.query(PortRow).where(network_id=network_id)
        runs = (ports.where(number__gte=start, number__lt=stop) for start, stop in held)
        return max((row.id for run in runs for row in run), default="")
    uses = reader.query(Use).where(project_id=project_id, item_id=network_id)
    return use.holder_id if (use := uses.order_by("-holder_id").first()) else ""


def running_low(reader: Reader, share: Share, plan: Plan, site: str) -> Iterator[str]:
    """The subnets of which it has used over half its blocks, or has none in spite of a hint."""
    hinted = {network.id for network in plan.all(Network) if site in network.hints}
    for subnet in plan.all(Subnet):
        if (key := subnet.network_id) in share.blocks or key in hinted:
            held = held_for(share, plan, Lack(key, subnet.id))
            size = spans.size(held)
            # Moves cut blocks into many runs, and one count of them all usually settles it.
            most = _count_taken(reader, key, held[0][0], held[-1][1]) if held else 0
            is_low = 2 * most > size and 2 * count_idle(reader, key, held) < size
            if is_low or (key in hinted and not held):
                yield subnet.id


def addresses_of(rows: Iterable[PortRow]) -> Blocks:
    numbers: dict[str, list[int | None]] = {}
    for row in rows:
        if not row.port.is_on_site_network:
            numbers.setdefault(row.network_id, []).append(row.number)
    return {key: spans.of(filter(None, listed)) for key, listed in numbers.items()}


def leaving(reader: Reader, share: Share) -> tuple[MovedPort, ...]:
    found = ((reader.get(PortRow, port_id), site) for port_id, site in share.leaving.items())
    return tuple(MovedPort(row.port, site) for row, site in found if row)


def frozen(reader: Reader, share: Share) -> Blocks:
    """The addresses of those ports, which the region may have passed on."""
    return addresses_of(filter(None, (reader.get(PortRow, port_id) for port_id in share.leaving)))


def surely_held(reader: Reader, share: Share) -> Blocks:
    doubted = frozen(reader, share)
    return {key: spans.without(held, doubted.get(key, ())) for key, held in share.blocks.items()}


def span_of(port: Port) -> Spans:
    return spans.of([int(subnets.parse_address(port.address))])


def keep_only(tx: Transaction, project_id: str, blocks: Blocks) -> None:
    """The site's leader then tells the region."""
    tx.put(shares.share_of(tx, project_id), blocks=blocks, turn=tx.revision)


def _count_taken(reader: Reader, network_id: str, start: int, stop: int) -> int:
    ports = reader.query(PortRow).where(network_id=network_id)
    return ports.where(number__gte=start, number__lt=stop).count()
