"""Copying a guest's root disk, with its image, into one qcow2 file.

QEMU copies a disk that is in use as it was at one moment, while the guest runs on.
"""

import asyncio
import contextlib
import json
import shutil
import time
from collections.abc import AsyncGenerator, Callable
from functools import partial
from pathlib import Path
from typing import TypeVar
from xml.sax.saxutils import quoteattr

import libvirt

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt import users
from skerry.agent.libvirt.daemon import Daemon, ends_in_time, in_thread
from skerry.agent.libvirt.domains import Domains
from skerry.agent.libvirt.files import GuestFiles
from skerry.agent.libvirt.held_images import DAMAGED, has_sound_image
from skerry.agent.libvirt.power import Key
from skerry.agent.libvirt.qemu_img import convert, qemu_img
from skerry.agent.libvirt.room import Room
from skerry.images.protocol import PIECE_BYTES

T = TypeVar("T")

TRIES = 5
LOOK_EVERY_S = 0.2
ANSWER_WITHIN_S = 60.0


async def read_copy(
    daemon: Daemon, room: Room, key: Key, files: GuestFiles, scratch: Path
) -> AsyncGenerator[bytes, None]:
    """`scratch` is a directory of its own, which it makes and removes."""
    copy = scratch / "snapshot.qcow2"
    await in_thread(files.check_root_disk)
    measure = "measure", "--output=json", "-U", "-f", "qcow2", "-O", "qcow2", files.disk
    with room.holding_copy(json.loads(await in_thread(qemu_img, *measure))["required"]):
        try:
            await in_thread(partial(scratch.mkdir, parents=True, exist_ok=True))
            await _copy(daemon, key, files, copy)
            if not await has_sound_image(files):  # The copy may have taken long.
                raise GuestFailure(DAMAGED, is_guests_fault=True)
            with await in_thread(lambda: copy.open("rb")) as file:
                while data := await in_thread(file.read, PIECE_BYTES):
                    yield data
        finally:
            await in_thread(shutil.rmtree, scratch, True)


async def _copy(daemon: Daemon, key: Key, files: GuestFiles, copy: Path) -> None:
    async def ask(work: Callable[..., T], *arguments: object) -> T:
        call = asyncio.ensure_future(daemon.call(work, key[1], *arguments))
        try:
            if await ends_in_time(daemon, call, lambda s: s >= ANSWER_WITHIN_S, time.monotonic):
                return call.result()
            raise GuestFailure("Cannot copy the disk, as the guest's QEMU does not answer.")
        finally:
            call.cancel()

    for _ in range(TRIES):
        if not await daemon.call(Domains.has_qemu, *key):
            return await convert("-f", "qcow2", "-O", "qcow2", files.disk, copy)
        await ask(_begin, files, copy)
        while (outcome := await ask(_outcome)) is None:
            await asyncio.sleep(LOOK_EVERY_S)
        if outcome.get("type") == libvirt.VIR_DOMAIN_JOB_COMPLETED:
            return
        # A daemon that has restarted has forgotten how the copy ended, so it is made again.
        if outcome.get("type") == libvirt.VIR_DOMAIN_JOB_FAILED:
            break
    raise GuestFailure(f"Cannot copy the disk: {(outcome or {}).get('errmsg', 'QEMU gave up')}.")


def _begin(domains: Domains, server_id: str, files: GuestFiles, copy: Path) -> None:
    domain = domains.connection.lookupByUUIDString(server_id)
    if _is_copying(domain):  # For an agent that was killed.
        with contextlib.suppress(libvirt.libvirtError):
            domain.abortJob()
        while _is_copying(domain):
            time.sleep(LOOK_EVERY_S)
    copy.unlink(missing_ok=True)
    qemu_img("create", "-f", "qcow2", copy, str(files.virtual_size()))
    if domains.has_users():
        users.admit_to_copy(server_id, copy)
    xml = f"""
        <domainbackup><disks><disk name="vda" type="file">
          <driver type="qcow2"/>
          <target file={quoteattr(str(copy))}><seclabel model="dac" relabel="no"/></target>
        </disk></disks></domainbackup>"""
    domain.backupBegin(xml, None, libvirt.VIR_DOMAIN_BACKUP_BEGIN_REUSE_EXTERNAL)


def _outcome(domains: Domains, server_id: str) -> dict[str, object] | None:
    domain = domains.connection.lookupByUUIDString(server_id)
    return None if _is_copying(domain) else domain.jobStats(libvirt.VIR_DOMAIN_JOB_STATS_COMPLETED)


def _is_copying(domain: libvirt.virDomain) -> bool:
    return bool(domain.jobInfo()[0] != libvirt.VIR_DOMAIN_JOB_NONE)
