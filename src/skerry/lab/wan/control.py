"""Running a relay for a lab, and reaching its relays from outside."""

import gc
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from skerry.lab import sockets
from skerry.lab.folder import Folder, locked
from skerry.lab.wan.relay import Relay
from skerry.lab.wan.routes import RelayReport, Wan, combine
from skerry.node.private_files import write_private
from skerry.runtime.errors import Unavailable

_RELOAD = b"reload"


def relay_name(shard: int) -> str:
    return f"relay-{shard + 1}"


def open_relay(folder: Folder, shard: int) -> Relay:
    # Linux can share the CPU between sessions first. In the nodes' session, a relay on a full
    # machine would get one node's share of it, and the WAN would all but stop.
    with suppress(PermissionError):
        os.setsid()
    wan = load_wan(folder)
    relay = Relay(shard, wan.relays)
    relay.configure(wan)

    def respond(request: bytes) -> bytes:
        if request == _RELOAD:
            relay.configure(load_wan(folder))
        return msgspec.json.encode(relay.report())

    listener = sockets.listen(folder.relay_socket(relay_name(shard)))
    relay.when_readable(listener, lambda: sockets.answer(listener, respond))
    # Only closed connections need the collector, and a full collection would show as lateness.
    gc.set_threshold(2000, 10, 1000)
    return relay


def load_wan(folder: Folder) -> Wan:
    return msgspec.json.decode(folder.wan.read_bytes(), type=Wan)


def save_wan(folder: Folder, wan: Wan) -> None:
    write_private(folder.wan, msgspec.json.encode(wan), sync=False)


def change_wan(
    folder: Folder,
    *,
    cut: set[str] | None = None,
    heal: set[str] | None = None,
    to: Wan | None = None,
) -> None:
    """Returns once every relay has the change. A new map, `to`, keeps the cuts of the old one."""
    with locked(folder.logs):
        old = load_wan(folder)
        cuts = (set(old.cut) | (cut or set())) - (heal or set())
        save_wan(folder, msgspec.structs.replace(to or old, cut=sorted(cuts)))
        _ask_relays(folder, _RELOAD)


def relay_report(directory: Path) -> RelayReport:
    """The sum over this machine's relays."""
    return combine(_ask_relays(Folder(directory), b"report"))


def _ask_relays(folder: Folder, request: bytes) -> list[RelayReport]:
    reports = []
    for name in map(relay_name, range(load_wan(folder).relays)):
        try:
            reply = sockets.ask(folder.relay_socket(name), request)
        except OSError:
            raise Unavailable(
                f"{name} does not answer. See {folder.log(name)}, and `skerry lab start {name}`."
            ) from None
        reports.append(msgspec.json.decode(reply, type=RelayReport))
    return reports
