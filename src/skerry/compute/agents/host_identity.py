"""Whether an agent is the one that holds its host's guests (journal/design/host-identity.md).

A site frees room, ends moves and makes blank disks because a guest is absent. So it hears that only
from the host's own data directory, as it last was, and from one agent at a time. Any other agent is
refused before it has listed a guest or had an instruction, and its host is down meanwhile.
"""

from skerry.compute import claims
from skerry.compute.agents.protocol import Inventory
from skerry.compute.site import hosts, silence
from skerry.compute.steps.stage import is_awaited
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Claim, Host, Refusal
from skerry.models.servers import Server
from skerry.runtime.errors import Conflict
from skerry.runtime.process import Clock

# Of one host's agents' processes.
RUNS_KEPT = 4


class Contenders:
    """What a leader has learnt from the order in which each host's agents spoke.

    A data directory admits one process at a time. So one that speaks again after a later one has
    started proves that there are two machines, and that the later one is the copy.
    """

    def __init__(self, clock: Clock, memory_s: float) -> None:
        self._clock, self._memory_s = clock, memory_s
        self._runs: dict[str, list[int]] = {}
        self._doubled_until: dict[str, float] = {}
        self._copies: dict[str, int] = {}

    def note(self, agent: str, run: int) -> None:
        runs = self._runs.get(agent, [])
        if run and run in runs[:-1]:
            self._doubled_until[agent] = self._clock.monotonic() + self._memory_s
        self._runs[agent] = [*(each for each in runs if each != run), run][-RUNS_KEPT:]

    def unmask(self, agent: str, copy: int) -> None:
        self._copies[agent] = copy

    def is_copy(self, agent: str, run: int) -> bool:
        return self._copies.get(agent) == run

    def are_two(self, agent: str) -> bool:
        until = self._doubled_until.get(agent)
        return until is not None and self._clock.monotonic() < until


def is_another(reader: Reader, name: str, directory: str) -> bool:
    """An agent of 0.6.0 shows no directory."""
    host = reader.get(Host, name)
    return bool(directory and host and host.directory not in ("", directory))


def is_incomplete(reader: Reader, inventory: Inventory) -> bool:
    """Whether this is an old copy of the directory, or only a part of it is mounted.

    It is if it dates from before its host's latest step, or lacks a guest that it was never shown
    or that its hypervisor has. A restored site may have no claim for that guest.
    """
    host = claims.host_named(reader, inventory.host)
    if host.accepted_at:
        return False
    if inventory.dated_at < host.stepped_at:
        return True
    if inventory.unrecorded and claims.is_unheard(reader, host.name):
        return True
    listed = {*(guest.server_id for guest in inventory.guests), *inventory.unfinished}
    return any(
        (made_by := _existed_at(reader, claim)) is not None
        and (made_by > inventory.dated_at or claim.server_id in inventory.unrecorded)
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
        tx.put(replace(host, directory=directory, accepted_at=0))
        # A leader of 0.6.0 drops the directory, and takes a host up with its servers still marked.
        silence.mark_servers(tx, name)


def note_steps(tx: Transaction, steps: dict[str, int]) -> list[str]:
    """Returns the hosts that it had room for."""
    noted = []
    for name, revision in tx.while_room(steps.items()):
        if (host := tx.get(Host, name)) and not host.accepted_at and revision > host.stepped_at:
            tx.put(replace(host, stepped_at=revision))
        noted.append(name)
    return noted


def note_refusal(tx: Transaction, names: list[str], refusal: Refusal | None) -> None:
    """With None, a host that was refused is up again once it has attached."""
    for name in tx.while_room(names):
        if (host := tx.get(Host, name)) and host.refusal != refusal:
            silence.put_host(tx, replace(host, refusal=refusal, up=False))


def accept_disk(tx: Transaction, name: str) -> Host:
    """The next agent to attach is believed, whatever it lacks."""
    host = hosts.existing(tx, name)
    if host.refusal == "second_agent":
        raise Conflict(
            f"Two machines claim to be {name}. Nothing was done. Switch the wrong one off first."
        )
    if host.up:
        raise Conflict(f"{name} is up with the disk that its site knows. Nothing was done.")
    return tx.put(replace(host, directory="", accepted_at=tx.revision, stepped_at=0, refusal=None))
