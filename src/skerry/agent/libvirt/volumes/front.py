"""The one writer of a volume: a quorum that fails any write which a copy has not synced."""

import asyncio
import socket
import struct
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt import users
from skerry.agent.libvirt.volumes.copy import (
    CLOSE,
    EXPORT,
    HEADER_BYTES,
    OPEN,
    SECTOR,
    Opening,
    Ticket,
)
from skerry.agent.libvirt.volumes.storage_daemon import StorageDaemon
from skerry.net.addresses import split_address
from skerry.net.rpc import Method
from skerry.runtime.errors import Conflict, SkerryError

# A copy that takes longer over a stamp is left out.
STAMP_WITHIN_S = 4.0
# The export of a volume that no guest has.
NOBODY = "nobody"
_DATA = {"driver": "raw", "offset": HEADER_BYTES, "discard": "unmap"}

# Calls a host's agent.
Ask = Callable[[str, Method[Any, Any], Any], Awaitable[Any]]


class Plan(Struct, frozen=True):
    """A session lasts while this stays the same."""

    volume_id: str
    turn: int
    # Reads come from the first that answers.
    copies: tuple[str, ...]
    # Those whose data it is yet to write. One that is not in `copies` is mirrored to.
    blank: tuple[str, ...]
    # Only that server's QEMU can open the disk.
    server_id: str | None

    @property
    def hosts(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(self.copies + self.blank))

    @property
    def is_rebuilding(self) -> bool:
        return self.hosts != self.copies


class Session(Struct, frozen=True):
    plan: Plan
    keys: dict[str, str]
    # Of its stamps, over its machine's clock.
    ahead_ms: int


class Broken(Exception):
    def __init__(self, cause: object, failed: tuple[str, ...] = (), is_torn: bool = False) -> None:
        super().__init__(cause)
        self.failed, self.is_torn = failed, is_torn


class Front:
    def __init__(self, directory: Path, socket_path: Path, ask: Ask) -> None:
        self.socket, self._ask = socket_path, ask
        self._daemon = StorageDaemon(directory / "front")
        self._saved = self._daemon.directory / "session.json"
        self.session: Session | None = None
        with suppress(OSError, msgspec.DecodeError):
            self.session = msgspec.json.decode(self._saved.read_bytes(), type=Session)

    async def open(self, plan: Plan, addresses: dict[str, str], fenced: tuple[str, ...]) -> None:
        async def open_at(host: str) -> Ticket | SkerryError:
            asked = Opening(host, plan.volume_id, plan.turn, host in plan.blank)
            try:
                ticket: Ticket = await self._ask(host, OPEN, asked)
            except SkerryError as error:
                return error
            return ticket

        await self.kill()
        answers = dict(
            zip(plan.hosts, await asyncio.gather(*map(open_at, plan.hosts)), strict=True)
        )
        tickets = {host: each for host, each in answers.items() if isinstance(each, Ticket)}
        try:
            _compare(plan, answers, fenced)
            await self._start(plan, tickets, addresses)
        except (Broken, GuestFailure, OSError):
            await self.kill()
            await self._unmark(plan, {h: t.key for h, t in tickets.items() if not t.was_marked})
            raise

    async def _start(self, plan: Plan, tickets: dict[str, Ticket], where: dict[str, str]) -> None:
        keys, ask = {host: ticket.key for host, ticket in tickets.items()}, self._daemon.ask
        with listen_for_guest(self.socket, plan.server_id) as listener:
            await self._daemon.start(listener, keys)
        # A copy syncs each write by itself, and a quorum would flush one after the other.
        reach = {"driver": "nbd", "export": EXPORT, "discard": "unmap", "cache": {"no-flush": True}}
        for number, host in enumerate(plan.hosts):
            creds = {"qom_type": "tls-creds-psk", "dir": ".", "endpoint": "client"}
            await ask("object-add", id=f"tls{number}", username=host, **creds)
            server = {"type": "inet", "host": split_address(where[host])[0]}
            server["port"] = str(tickets[host].port)
            # A quorum or a mirror lets nobody else write to its node.
            for node in f"copy{number}", f"stamp{number}":
                try:
                    named = {"node_name": node, "tls_creds": f"tls{number}"}
                    await ask("blockdev-add", server=server, **named, **reach)
                except GuestFailure as failure:
                    raise Broken(failure, (host,)) from None
        children = [f"copy{number}" for number in range(len(plan.copies))]
        quorum = {"children": children, "vote_threshold": len(children), "read_pattern": "fifo"}
        await ask("blockdev-add", driver="quorum", node_name="all", **quorum)
        await ask("blockdev-add", node_name="disk", file="all", **_DATA)
        for number in range(len(plan.hosts)):
            await self._daemon.export(f"stamp{number}", f"stamp{number}", writable=True)
        ahead_ms = 1 + max(ticket.stamp for ticket in tickets.values()) - _now_ms()
        await self._stamp(session := Session(plan, keys, ahead_ms))
        await self._daemon.export("disk", plan.server_id or NOBODY, writable=True)
        if plan.is_rebuilding:
            await ask("blockdev-add", node_name="target", file=f"copy{len(children)}", **_DATA)
            mirror = {"device": "disk", "target": "target", "copy_mode": "write-blocking"}
            await ask("blockdev-mirror", job_id="rebuild", sync="full", **mirror)
        self._saved.write_bytes(msgspec.json.encode(session))
        self.session = session

    async def check(self, session: Session, stamps: bool) -> None:
        if not self._daemon.is_running:
            raise Broken("Its front's daemon has ended.")
        self._check_events(session.plan)
        if stamps:
            await self._stamp(session)

    async def _stamp(self, session: Session) -> None:
        hosts, stamp = session.plan.hosts, session.ahead_ms + _now_ms()
        heard = await asyncio.gather(*(_takes(self.socket, n, stamp) for n in range(len(hosts))))
        if silent := tuple(host for host, is_ok in zip(hosts, heard, strict=True) if not is_ok):
            # If all are, it may be the front's own daemon that has stopped.
            raise Broken("A copy does not answer.", silent if any(heard) else ())

    def _check_events(self, plan: Plan) -> None:
        for event in self._daemon.events("QUORUM_REPORT_BAD"):
            host = plan.hosts[int(event["node-name"].removeprefix("copy"))]
            raise Broken(f"A copy has failed: {event.get('error')}", (host,))
        for event in self._daemon.events("BLOCK_JOB_COMPLETED"):
            if "error" in event:
                raise Broken(f"The rebuild has failed: {event['error']}", plan.hosts[-1:])

    @property
    def has_rebuilt(self) -> bool:
        """That is certain only once `close` has returned, as a mirror's failure fails no write."""
        return bool(self._daemon.events("BLOCK_JOB_READY"))

    async def close(self) -> None:
        """Let the writes in flight end. If it returns, they have all reached every copy."""
        if session := self.session:
            await self._daemon.ask("block-export-del", id="disk", mode="hard")
            await self._daemon.await_message("event", "BLOCK_EXPORT_DELETED")
            if session.plan.is_rebuilding and self.has_rebuilt:
                await self._daemon.ask("block-job-cancel", device="rebuild")
                await self._daemon.await_message("event", "BLOCK_JOB_COMPLETED")
            await self.check(session, stamps=True)
            await self.kill()
            await self._unmark(session.plan, session.keys)

    async def kill(self) -> None:
        self.session = None
        await self._daemon.kill()

    async def _unmark(self, plan: Plan, keys: dict[str, str]) -> None:
        """One copy that hears it is enough."""
        calls = (self._ask(host, CLOSE, (host, plan.volume_id, key)) for host, key in keys.items())
        await asyncio.gather(*calls, return_exceptions=True)


def listen_for_guest(path: Path, server_id: str | None) -> socket.socket:
    path.parent.mkdir(exist_ok=True)
    path.unlink(missing_ok=True)
    listener = socket.create_server(str(path), family=socket.AF_UNIX)
    if server_id:
        users.admit_to_socket(server_id, path)
    return listener


def _compare(plan: Plan, answers: dict[str, Ticket | SkerryError], fenced: tuple[str, ...]) -> None:
    """Raises unless every copy has opened, and all that have data are alike."""
    written = [host for host in plan.copies if host not in plan.blank]
    tickets = {host: each for host in written if isinstance(each := answers[host], Ticket)}
    if refusals := {host: each for host, each in answers.items() if isinstance(each, SkerryError)}:
        # A silent copy may be the only one that has every write.
        may_go = any(ticket.is_fresh for ticket in tickets.values())
        failed = (
            host
            for host, error in refusals.items()
            if may_go or host in fenced or host not in written or isinstance(error, Conflict)
        )
        raise Broken(next(iter(refusals.values())), tuple(failed))
    is_torn = len(tickets) > 1 and all(ticket.was_marked for ticket in tickets.values())
    ranks = {host: (each.stamp, is_torn and each.is_fresh) for host, each in tickets.items()}
    if behind := tuple(host for host, rank in ranks.items() if rank < max(ranks.values())):
        raise Broken("A copy may be older than another.", behind)
    if is_torn:
        raise Broken("Its last writer did not end cleanly.", is_torn=True)


def _now_ms() -> int:
    """A session outlives its agent, and this clock does too."""
    return time.monotonic_ns() // 1_000_000


async def _takes(path: Path, number: int, stamp: int) -> bool:
    """As an NBD client, it writes the first sector of one copy."""
    name = f"stamp{number}".encode()
    choice = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name
    write = struct.pack(">IHHQQIQ504x", 0x25609513, 0, 1, 0, 0, SECTOR, stamp)
    with suppress(OSError, EOFError):
        async with asyncio.timeout(STAMP_WITHIN_S):
            reader, writer = await asyncio.open_unix_connection(path)
            try:
                writer.write(choice + write)
                # The greeting, the export's size and flags, and a reply with its error.
                return not any((await reader.readexactly(18 + 10 + 16))[32:36])
            finally:
                writer.close()
    return False
