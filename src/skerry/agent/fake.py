"""A hypervisor that runs nothing, but keeps its own books and refuses what does not fit."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable, Iterator
from pathlib import Path

import msgspec

from skerry.agent.driver import GuestFailure, fits, pins_lacked
from skerry.agent.fake_layout import fake_layout
from skerry.agent.fake_serial import FakePort
from skerry.agent.record import Event, RecordFile, read_events
from skerry.agent.volumes import FakeVolumes, VolumeDriver
from skerry.compute.agents.protocol import Blueprint, Setup
from skerry.compute.orders import HostSpec
from skerry.images.formats import blank_qcow2
from skerry.models.hosts import Guest, Ratios
from skerry.models.servers import Shape

MAX_OVERCOMMIT_ATTEMPTS_KEPT = 1000
# The record is rewritten when it has this many lines more than it had after the last rewrite.
COMPACT_AFTER_LINES = 100_000
# Long enough for a client to see the image saving, as it would with a real disk.
SNAPSHOT_S = 1.5


class Faults(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    # How long it takes to create a guest, to change one, and to remove one.
    boot_ms: int = 0
    change_ms: int = 0
    remove_ms: int = 0
    # Hosts on which each of those fails, after its delay. "*" is every host.
    boot_fails_on: tuple[str, ...] = ()
    change_fails_on: tuple[str, ...] = ()
    remove_fails_on: tuple[str, ...] = ()


class FakeHypervisor:
    """`faults` may be replaced at any time. With no `record` directory it writes no file."""

    def __init__(
        self, hosts: list[HostSpec], record: Path | None = None, faults: Faults | None = None
    ) -> None:
        self._layouts = {host.name: host.layout or fake_layout(host.shape) for host in hosts}
        self.hosts = [msgspec.structs.replace(h, layout=self._layouts[h.name]) for h in hosts]
        self.faults = faults or Faults()
        self.volumes: VolumeDriver = FakeVolumes()
        self.overcommit_attempts: list[Event] = []
        self.on_applied: Callable[[str, Guest], None] | None = None
        # What each guest was created with, by host and server. It is never written to the record.
        self.setups: dict[tuple[str, str], Setup] = {}
        self._physical = {host.name: host.shape for host in hosts}
        self._ratios = Ratios()
        self._guests: dict[str, dict[str, Guest]] = {host.name: {} for host in hosts}
        self._used = dict.fromkeys(self._guests, Shape())
        self._directory = record
        self._file: RecordFile | None = None
        self._compact_at = 0
        if record is not None:
            for event in read_events(record):
                if event.event == "overcommit":
                    self.overcommit_attempts.append(event)
                else:
                    # Another host's are kept until `watch`, as this may be its directory.
                    self._guests.setdefault(event.host, {})
                    self._used.setdefault(event.host, Shape())
                    self._place(event.host, event.guest)
            self._compact(record)

    def guests(self, host: str) -> list[Guest]:
        return list(self._guests[host].values())

    def guest(self, host: str, server_id: str) -> Guest | None:
        return self._guests[host].get(server_id)

    def unfinished(self, host: str) -> list[str]:
        return []

    def unrecorded(self, host: str) -> list[str]:
        return []

    def outlets(self) -> dict[str, str]:
        return {}

    def sized_by_image(self, host: str) -> list[str]:
        return []

    def keep_sizes(self, host: str, server_ids: list[str]) -> None:
        """It measures none."""

    def used(self, host: str) -> Shape:
        return self._used[host]

    def allow_overcommit(self, ratios: Ratios) -> None:
        self._ratios = ratios

    async def settle(self, host: str, server_id: str, then: Guest | None = None) -> None:
        """Each change takes effect in one step."""

    async def watch(self) -> None:
        """Its site has believed the directory, so a host that it no longer has is gone."""
        if (gone := self._guests.keys() - self._physical.keys()) and self._directory is not None:
            for host in gone:
                del self._guests[host], self._used[host]
            self._compact(self._directory)
        await asyncio.Event().wait()

    async def check_disk(self, host: str, wanted: Guest) -> None:
        """Its record is all that a guest has."""

    async def read_disk(self, host: str, server_id: str) -> AsyncGenerator[bytes, None]:
        await asyncio.sleep(SNAPSHOT_S)
        yield blank_qcow2()

    async def console(self, host: str, server_id: str) -> bytes:
        return b""

    def serial_port(self, host: str, server_id: str) -> FakePort:
        return FakePort(lambda: self.guest(host, server_id))

    async def apply(
        self,
        host: str,
        wanted: Guest,
        setup: Setup | None = None,
        blueprint: Blueprint | None = None,
    ) -> None:
        faults = self.faults
        if wanted.power == "absent":
            verb, delay_ms, fails_on = "remove", faults.remove_ms, faults.remove_fails_on
        elif wanted.server_id in self._guests[host]:
            verb, delay_ms, fails_on = "change", faults.change_ms, faults.change_fails_on
        else:
            verb, delay_ms, fails_on = "boot", faults.boot_ms, faults.boot_fails_on
        if delay_ms:
            await asyncio.sleep(delay_ms / 1000)
        if host in fails_on or "*" in fails_on:
            raise GuestFailure(f"The hypervisor was set to fail every {verb}.")
        if wanted.power != "absent":
            self._check_room(host, wanted)
        self._place(host, wanted)
        if self.on_applied:
            self.on_applied(host, wanted)
        if setup is not None:
            self.setups[host, wanted.server_id] = setup
        elif wanted.power == "absent" or not wanted.has_setup:
            self.setups.pop((host, wanted.server_id), None)
        if self._file is not None:
            self._write(Event.of("applied", _now_ms(), host, wanted))

    def close(self) -> None:
        if self._file is not None:
            self._file.close()

    def _check_room(self, host: str, wanted: Guest) -> None:
        current = self.guest(host, wanted.server_id)
        held = current.shape if current else Shape()
        free = self._ratios.stretch(self._physical[host]) - self._used[host]
        lacked = wanted.pins and pins_lacked(self._layouts[host], wanted, self.guests(host))
        if lacked or not fits(wanted.shape, held, free):
            if len(self.overcommit_attempts) < MAX_OVERCOMMIT_ATTEMPTS_KEPT:
                attempt = Event.of("overcommit", _now_ms(), host, wanted)
                self.overcommit_attempts.append(attempt)
                self._write(attempt)
            raise GuestFailure(lacked or "The guest does not fit on its host.")

    def _place(self, host: str, guest: Guest) -> None:
        if former := self._guests[host].pop(guest.server_id, None):
            self._used[host] -= former.shape
        if guest.power != "absent":
            self._guests[host][guest.server_id] = guest
            self._used[host] += guest.shape

    def _write(self, event: Event) -> None:
        if self._file is not None and self._directory is not None:
            self._file.append(event)
            if self._file.lines >= self._compact_at:
                self._compact(self._directory)

    def _compact(self, directory: Path) -> None:
        self.close()
        self._file = RecordFile(directory, self._state())
        self._compact_at = self._file.lines + COMPACT_AFTER_LINES

    def _state(self) -> Iterator[Event]:
        yield from self.overcommit_attempts
        now_ms = _now_ms()
        for host, guests in self._guests.items():
            for guest in guests.values():
                yield Event.of("applied", now_ms, host, guest)


def _now_ms() -> int:
    """Only ever written to the record, so it decides nothing under a simulator."""
    return time.time_ns() // 1_000_000
