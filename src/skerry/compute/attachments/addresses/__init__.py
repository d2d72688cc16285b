"""A server's address on its site's flat network. A row claims it, so it is never shared."""

from collections.abc import Callable, Iterator, Sequence

from skerry.compute.attachments.addresses.network import (
    check_free,
    default_network,
    find_free,
)
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.orders import Finding, LaunchOrder
from skerry.compute.servers.lifecycle import DELETING
from skerry.mapper import Reader, Transaction, replace
from skerry.models.filters import MAC_BLOCKS, mac_block
from skerry.models.hosts import Address, Claim, Guest, MacBlock, SpareAddress
from skerry.models.ports import FloatingRow, Outlet, PortRow
from skerry.models.servers import Server, ServerFlavor
from skerry.runtime.errors import Conflict, NoCapacity

# Stops the guest that has lost its address to a found one. It takes the id of the loser, and its
# server without that address, which it must save. That is None if the loser has no server.
Evict = Callable[[str, Server | None], None]


def offer(
    tx: Transaction, site: SiteFacts, order: LaunchOrder, flavor: ServerFlavor, hosts: list[str]
) -> list[str] | None:
    if order.nics or (order.fixed_address is None and not order.wants_address):
        return None
    network = site.settings.network or default_network(site.number)
    if order.fixed_address is not None:
        return [check_free(tx, network, order.fixed_address)]
    free = find_free(tx, network, len(hosts))
    if len(free) < order.min_count:
        raise NoCapacity(f"The network {network} has {len(free)} free addresses. Nothing was done.")
    return free


def reserve(tx: Transaction, server: Server, offered: str) -> Server:
    tx.add(Address(address=offered, server_id=server.id))
    step = claim_mac_block(tx, server.project_id) if server.has_project_mac else 0
    return replace(server, address=offered, mac_step=step)


def claim_mac_block(tx: Transaction, project_id: str) -> int:
    for step in range(MAC_BLOCKS):
        if holds_mac_block(tx, project_id, step):
            return step
    raise Conflict(f"The site has given all its MAC addresses to {MAC_BLOCKS} other projects.")


def holds_mac_block(tx: Transaction, project_id: str, step: int) -> bool:
    """It takes one that is free."""
    number = mac_block(project_id, step)
    held = tx.get(MacBlock, number) or tx.add(MacBlock(number=number, project_id=project_id))
    return held.project_id == project_id


def release(tx: Transaction, server: Server) -> Server:
    _free(tx, server.address, server.id)
    return replace(server, address=None)


def check(reader: Reader) -> Iterator[Finding | None]:
    of_unknown_guests = set()
    for claim in reader.query(Claim):
        address = claim.guest.address if claim.unknown and claim.guest else None
        if address:
            of_unknown_guests.add((address, claim.server_id))
        yield _unclaimed(reader, address, claim.server_id)
    for server in reader.query(Server):
        yield _unclaimed(reader, server.address, server.id)
    for held in reader.query(Address):
        address, server_id = held.address, held.server_id
        holder = reader.get(Server, server_id)
        is_used = holder and holder.address == address
        is_used = is_used or _is_on_a_spare(reader, address, server_id)
        is_used = is_used or other_holder(reader, server_id) is not None
        if server_id and not (is_used or (address, server_id) in of_unknown_guests):
            yield Finding("leaked_address", address, f"It is held for {server_id}, which lacks it.")
        yield None


def as_found(server: Server, guest: Guest) -> Server:
    return replace(server, address=guest.address or server.address)


def recover(tx: Transaction, guest: Guest, evict: Evict) -> bool:
    """Of two guests with one address, the younger got it after the older was deleted.

    But a server that has been used since the restore keeps it. To delete one is no use of it.
    """
    if guest.address is None:
        return True
    if (own := tx.get(Server, guest.server_id)) and own.address not in (None, guest.address):
        return False
    if own and own.has_project_mac:
        holds_mac_block(tx, own.project_id, own.mac_step)
    held = tx.get(Address, guest.address)
    if held and held.server_id not in ("", guest.server_id):
        holder = tx.get(Server, held.server_id)
        is_idle = holder is not None and holder.power == "absent" and holder.task is None
        stepped = holder.generation if holder and holder.task != DELETING else 0
        is_used = holder is not None and max(stepped, held.revision) >= tx.restored_at
        if not is_idle and (is_used or held.server_id > guest.server_id):
            return False
        evict(held.server_id, holder and replace(holder, address=None))
    tx.put(Address(address=guest.address, server_id=guest.server_id))
    return True


def set_aside(tx: Transaction, host: str, guest: Guest) -> Guest:
    """A superseded copy without its address, which stays held for as long as it is there."""
    address, server_id = guest.address, guest.server_id
    is_its_own = address and is_held_for(tx, address, server_id)
    if address and is_its_own and tx.get(SpareAddress, server_id, host) is None:
        tx.put(SpareAddress(server_id=server_id, host=host, address=address))
    return replace(guest, address=None)


def bring_back(tx: Transaction, host: str, guest: Guest) -> Guest:
    if spare := tx.get(SpareAddress, guest.server_id, host):
        tx.delete(spare)
    return replace(guest, address=spare.address) if spare else guest


def release_stray(tx: Transaction, guest: Guest, copies: Sequence[Guest] = ()) -> None:
    """Free the address of a guest with no claim, unless its server or one of the copies has it."""
    server = tx.get(Server, guest.server_id)
    if guest.address not in (server and server.address, *(copy.address for copy in copies)):
        _free(tx, guest.address, guest.server_id)


def other_holder(reader: Reader, holder_id: str) -> PortRow | FloatingRow | Outlet | None:
    """What holds an address, if it is no server."""
    found = reader.get(PortRow, holder_id) or reader.get(FloatingRow, holder_id)
    return found or reader.query(Outlet).where(id=holder_id).first()


def is_held_for(reader: Reader, address: str, server_id: str) -> bool:
    held = reader.get(Address, address)
    return held is not None and held.server_id == server_id


def _free(tx: Transaction, address: str | None, server_id: str) -> None:
    """Unless a spare copy of the server still has it."""
    held = tx.get(Address, address) if address else None
    if held and held.server_id == server_id and not _is_on_a_spare(tx, held.address, server_id):
        tx.delete(held)


def _is_on_a_spare(reader: Reader, address: str, server_id: str) -> bool:
    """A leader of 0.5.0 may have removed such a copy, and left its row."""
    if reader.last(SpareAddress) is None:
        return False  # Nearly every delete ends here, and need not plan a query.
    spares = reader.query(SpareAddress).where(server_id=server_id)
    held = (reader.get(Claim, each.host, server_id) for each in spares if each.address == address)
    return any(claim and claim.unknown for claim in held)


def _unclaimed(reader: Reader, address: str | None, server_id: str) -> Finding | None:
    if address is None or is_held_for(reader, address, server_id):
        return None
    return Finding("unclaimed_address", address, f"{server_id} has it without a claim.")
