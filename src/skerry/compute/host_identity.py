"""Whether an agent is the one that holds its host's guests (journal/design/host-identity.md).

A site frees room, ends moves and makes blank disks because a guest is absent. So it hears that only
from the host's own data directory, as it last was, and from one agent at a time. Any other agent is
refused before it has listed a guest or had an instruction, and its host is down meanwhile.
"""

from skerry.compute import claims, hosts
from skerry.compute.protocol import Inventory
from skerry.compute.steps.stage import is_awaited
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Claim, Host, Refusal
from skerry.models.servers import Server
from skerry.runtime.errors import Conflict


def is_another(reader: Reader, name: str, directory: str) -> bool:
    """An agent of 0.6.0 shows no directory."""
    host = reader.get(Host, name)
    return bool(directory and host and host.directory not in ("", directory))


def is_incomplete(reader: Reader, inventory: Inventory) -> bool:
    """Whether the directory lacks a guest that it was never shown, or that its hypervisor has.

    Then the guest was not lost: this is an old copy of the directory, or only a part is mounted.
    """
    if claims.host_named(reader, inventory.host).accepted_at:
        return False
    listed = {*(guest.server_id for guest in inventory.guests), *inventory.unfinished}
    return any(
        (made_by := _existed_at(reader, claim)) is not None
        and (made_by > inventory.seen or claim.server_id in inventory.unrecorded)
        for claim in reader.query(Claim).where(host=inventory.host)
        if claim.server_id not in listed
    )


def _existed_at(reader: Reader, claim: Claim) -> int | None:
    """A revision that its agent has been shown, if its guest is known to exist."""
    server = reader.get(Server, claim.server_id)
    if claim.guest is None or claim.tombstone or claim.unknown or claim.is_removal:
        return None
    if server is None or server.power == "absent":
        return None
    if is_awaited(server, claim):
        return None if claim.guest.operation.may_build else 1
    return claim.instructed_at


def believe(tx: Transaction, name: str, directory: str) -> None:
    host = claims.host_named(tx, name)
    if directory and (host.directory, host.accepted_at) != (directory, 0):
        # A leader of 0.6.0 drops both fields, so its servers may still be marked as unheard.
        may_be_marked = host.is_shown_silent or host.guests > 0
        tx.put(replace(host, directory=directory, accepted_at=0, is_shown_silent=may_be_marked))


def note_refusal(tx: Transaction, names: list[str], refusal: Refusal | None) -> None:
    """With None, a host that was refused is up again once it has attached."""
    for name in tx.while_room(names):
        if (host := tx.get(Host, name)) and host.refusal != refusal:
            tx.put(replace(host, refusal=refusal, up=False))


def accept_disk(tx: Transaction, name: str) -> Host:
    """The next agent to attach is believed, whatever it lacks."""
    host = hosts.existing(tx, name)
    if host.refusal == "second_agent":
        raise Conflict(
            f"Two machines claim to be {name}. Nothing was done. Switch the wrong one off first."
        )
    if host.up:
        raise Conflict(f"{name} is up with the disk that its site knows. Nothing was done.")
    return tx.put(replace(host, directory="", accepted_at=tx.revision, refusal=None))
