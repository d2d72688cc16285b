"""One guest's directory: its disks, its console's log, and the record of what it is.

The record is written last and removed first, and until then and from then on the directory is
marked as rubbish. Every other change is safe to repeat after a crash. All calls block.
"""

import asyncio
import contextlib
import json
import math
import os
import shutil
from collections.abc import Collection, Iterable
from pathlib import Path
from tempfile import mkdtemp
from typing import Any, NamedTuple

import msgspec

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.more_disks import make_ephemeral, make_swap
from skerry.agent.libvirt.qemu_img import qemu_img, run_qemu_img
from skerry.compute.agents.protocol import MAX_CONSOLE_BYTES
from skerry.images import formats
from skerry.models.hosts import Guest
from skerry.runtime.disk import sync_directory
from skerry.runtime.errors import Invalid

BASE = "image-"
BEFORE_RESIZE = "before-resize-"
# A tenant's file may be made to keep it busy. These are far more than a sound one needs.
_LIMITED = "prlimit", f"--as={1 << 30}", "--cpu=30"


class DiskSizes(NamedTuple):
    # 0 takes the image's own.
    root_gb: int
    ephemeral_gb: int = 0
    swap_mb: int = 0


class Footprint(NamedTuple):
    # Of all its disks.
    disk_gb: int
    # The most that a resize's snapshot keeps beside that.
    snapshot_bytes: int


class GuestFiles:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.disk = directory / "disk.qcow2"
        self.ephemeral, self._swap = directory / "ephemeral.qcow2", directory / "swap.qcow2"
        self.config_drive = directory / "config.iso"
        self.console_log = directory / "console.log"
        # A live migration may have left its QEMU paused, or with settings that hinder a suspend.
        self.sending = directory / "sending"
        self._record = directory / "guest.json"
        self._rebuilt = directory / "rebuilt.json"
        self._going_back = directory / "going-back"
        self._rubbish = directory / "rubbish"
        self._disk_list = directory / "more-disks"

    def more_disks(self) -> list[Path]:
        """Those that it should have. One that is lost must not pass for one that it never had."""
        listed = self._listed_disks()
        return [d for d in (self.ephemeral, self._swap) if d.name in listed or d.exists()]

    def list_disks_once(self, attached: Collection[str]) -> None:
        """Releases before 0.8.0 kept no list. `attached` names the files of its domain."""
        if not self._listed_disks():
            self._list_disks(attached)

    def _list_disks(self, attached: Collection[str] = ()) -> None:
        names = [d.name for d in (self.ephemeral, self._swap) if d.name in attached or d.exists()]
        if names != self._listed_disks():
            _draft_of(self._disk_list).write_text("\n".join(names))
            self._install(_draft_of(self._disk_list))

    def _listed_disks(self) -> list[str]:
        with contextlib.suppress(FileNotFoundError):
            return self._disk_list.read_text(errors="replace").split()
        return []

    def read_record(self) -> Guest | None:
        if not self._record.exists():
            return None
        return msgspec.json.decode(self._record.read_bytes(), type=Guest)

    def write_record(self, guest: Guest) -> None:
        """The last record's file is the next one's draft, so that a full disk has room for it."""
        data, draft = msgspec.json.encode(guest), _draft_of(self._record)
        spare = self.directory / "guest.json.old"
        _overwrite(draft, data)
        spare.unlink(missing_ok=True)
        if self._record.exists():
            os.link(self._record, spare)
        else:
            spare.write_bytes(data)
        self._install(draft)
        spare.replace(draft)
        self._rubbish.unlink(missing_ok=True)
        sync_directory(self.directory.parent)
        with contextlib.suppress(OSError):
            _overwrite(draft, data)  # For `read_spare_record`.

    @property
    def has_lost_its_record(self) -> bool:
        return self.disk.exists() and not (self._record.exists() or self._rubbish.exists())

    def read_spare_record(self) -> Guest | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode(_draft_of(self._record).read_bytes(), type=Guest)
        return None

    def move_into(self, parent: Path) -> Path:
        parent.mkdir(exist_ok=True)
        return self.directory.replace(mkdtemp(prefix=f"{self.directory.name}-", dir=parent))

    def note_rebuild(self, guest: Guest) -> None:
        """What the guest will be as soon as the drafted disk has replaced its own."""
        _draft_of(self._rebuilt).write_bytes(msgspec.json.encode(guest))
        self._install(_draft_of(self._rebuilt))

    def recover_rebuild(self) -> None:
        """Record one that had replaced the disk when its agent was killed."""
        if self._rebuilt.exists():
            rebuilt = msgspec.json.decode(self._rebuilt.read_bytes(), type=Guest)
            record = self.read_record()
            is_installed = not _draft_of(self.disk).exists()
            if is_installed and record and record.generation < rebuilt.generation:
                self._install_more_disks()
                self.write_record(rebuilt)
            self._rebuilt.unlink()
            sync_directory(self.directory)

    def remove(self) -> None:
        if self.directory.exists():
            with contextlib.suppress(FileNotFoundError):
                self._record.replace(self._rubbish)
            sync_directory(self.directory)
            self.disk.unlink(missing_ok=True)  # Before its mark.
            shutil.rmtree(self.directory)

    def draft_disks(self, image: Path, image_format: str, sizes: DiskSizes, drive: bytes) -> None:
        """Make new disks beside any that are in use."""
        base = self._hold(image)
        try:
            _create_overlay(_draft_of(self.disk), base, image_format, sizes.root_gb)
        except GuestFailure as failure:
            raise GuestFailure(str(failure), is_guests_fault=True) from None
        _draft_of(self.config_drive).write_bytes(drive)
        self._draft_more_disks(sizes)

    def draft_arrival(self, incoming: "GuestFiles", image: Path, sizes: DiskSizes) -> None:
        """Take the disks that another host sent as the drafts. The sender keeps its own."""
        base, size_gb = self._hold(image), sizes.root_gb
        found = _checked_info(incoming.disk, base.name)
        if (image_format := found.get("backing-filename-format")) not in ("raw", "qcow2"):
            raise GuestFailure("The disk does not say what format its image has.")
        _image_size(base, image_format)
        if 0 < size_gb << 30 < found["virtual-size"]:
            raise GuestFailure("A real guest's disk cannot shrink.")
        incoming.config_drive.replace(_draft_of(self.config_drive))
        incoming.disk.replace(_draft_of(self.disk))
        if size_gb << 30 > found["virtual-size"]:
            qemu_img("resize", "-f", "qcow2", _draft_of(self.disk), f"{size_gb}G")
        if incoming.ephemeral.exists():
            if sizes.ephemeral_gb << 30 < _image_size(incoming.ephemeral, "qcow2"):
                raise GuestFailure("A real guest's disk cannot shrink.")
            draft = incoming.ephemeral.replace(_draft_of(self.ephemeral))
            qemu_img("resize", "-f", "qcow2", draft, f"{sizes.ephemeral_gb}G")
            sizes = sizes._replace(ephemeral_gb=0)
        self._draft_more_disks(sizes)

    def outline(self) -> tuple[str, Any, dict[Any, int], bytes]:
        """What `make_blank` needs at another host."""
        sizes = {d.name: int(_info(d)["virtual-size"]) for d in (self.disk, *self.more_disks())}
        image_format = _info(self.disk).get("backing-filename-format")
        return self.image_sha256(), image_format, sizes, self.config_drive.read_bytes()

    def make_blank(
        self, image: Path, image_format: str, sizes: dict[str, int], drive: bytes
    ) -> None:
        """For a guest whose own writes are to be mirrored into them."""
        base = self._hold(image)
        _image_size(base, image_format)
        for name, size in sizes.items():
            backing = ("-b", base.name, "-F", image_format) if name == self.disk.name else ()
            qemu_img("create", "-f", "qcow2", *backing, _draft_of(self.directory / name), str(size))
        _draft_of(self.config_drive).write_bytes(drive)
        self.install_disks()

    def _draft_more_disks(self, sizes: DiskSizes) -> None:
        if sizes.ephemeral_gb:
            make_ephemeral(_draft_of(self.ephemeral), sizes.ephemeral_gb)
        if sizes.swap_mb:
            make_swap(_draft_of(self._swap), sizes.swap_mb)

    def check_disks(self) -> None:
        """The record can outlive them."""
        for disk in self.disk, *self.more_disks():
            _check_disk(disk)
        self.config_drive.stat()

    def check_root_disk(self) -> None:
        _check_disk(self.disk)

    def image_sha256(self) -> str:
        return str(_info(self.disk)["backing-filename"]).removeprefix(BASE)

    def virtual_size(self) -> int:
        return int(_info(self.disk)["virtual-size"])

    def footprint(self, of_draft: bool = False) -> Footprint:
        disk = _draft_of(self.disk) if of_draft else self.disk
        found = _info(disk)
        snapshot_bytes = disk.stat().st_size if found.get("snapshots") else 0
        return Footprint(_whole_gb(found) + self._more_gb(of_draft), snapshot_bytes)

    def _more_gb(self, of_draft: bool = False) -> int:
        drafts = filter(Path.exists, map(_draft_of, (self.ephemeral, self._swap)))
        return sum(_whole_gb(_info(disk)) for disk in (drafts if of_draft else self.more_disks()))

    def install_disks(self) -> None:
        """Replace the old disks with the drafts. The guest must be off."""
        self._install(_draft_of(self.config_drive))
        self._install(_draft_of(self.disk))
        self._install_more_disks()
        self._going_back.unlink(missing_ok=True)

    def _install_more_disks(self) -> None:
        for draft in map(_draft_of, (self.ephemeral, self._swap)):
            if draft.exists():
                self._install(draft)
        self._list_disks()

    def tidy(self) -> None:
        """Drop any drafts, and let go of every image that the disk is not made from."""
        self.recover_rebuild()
        for path in (self.ephemeral, self._swap, self.disk, self.config_drive):
            _draft_of(path).unlink(missing_ok=True)
        in_use = BASE + self.image_sha256()
        for base in self.directory.glob(f"{BASE}*"):
            if base.name != in_use:
                base.unlink()

    def grow_disk(self, size_gb: int, generation: int) -> None:
        """A disk cannot safely shrink again, so it keeps a snapshot for `undo_growth`."""
        if not self.has_grown(generation):
            self.keep_growth()
            if size_gb - self._more_gb() << 30 < _info(self.disk)["virtual-size"]:
                raise GuestFailure("A real guest's disk cannot shrink.")
            qemu_img("snapshot", "-c", f"{BEFORE_RESIZE}{generation}", self.disk)
        self.extend_disk(size_gb)

    def extend_disk(self, size_gb: int) -> None:
        """The root disk, until all the disks together have that size."""
        size_gb -= self._more_gb()
        if size_gb << 30 > _info(self.disk)["virtual-size"]:
            qemu_img("resize", "-f", "qcow2", self.disk, f"{size_gb}G")

    def has_grown(self, generation: int) -> bool:
        return f"{BEFORE_RESIZE}{generation}" in self._snapshots()

    @property
    def is_going_back(self) -> bool:
        """Whether the disk may be neither what it was nor what its snapshot holds."""
        return self._going_back.exists()

    def undo_growth(self) -> None:
        """It can fail halfway, and must then be repeated before the disk is used."""
        for name in self._snapshots():
            self._going_back.touch()
            sync_directory(self.directory)
            qemu_img("snapshot", "-a", name, self.disk)
        self._going_back.unlink(missing_ok=True)
        sync_directory(self.directory)
        self.keep_growth()

    def keep_growth(self) -> None:
        for name in self._snapshots():
            qemu_img("snapshot", "-d", name, self.disk)

    def read_console(self) -> bytes:
        """The log's end. libvirt bounds the log by moving its older part to another file."""
        tail = b""
        for path in (self.console_log, Path(f"{self.console_log}.0")):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                wanted = MAX_CONSOLE_BYTES - len(tail)
                file.seek(max(0, file.seek(0, os.SEEK_END) - wanted))
                tail = file.read(wanted) + tail
        return tail

    def _hold(self, image: Path) -> Path:
        self.directory.mkdir(parents=True, exist_ok=True)
        if not (self.disk.exists() or self._record.exists()):
            self._rubbish.touch()
        return self.link_image(image)

    def link_image(self, image: Path) -> Path:
        base = self.directory / f"{BASE}{image.name}"
        if not (base.exists() and base.samefile(image)):
            # It replaces any copy that the cache has found to be damaged.
            _draft_of(base).unlink(missing_ok=True)
            os.link(image, _draft_of(base))
            if base.exists():  # A suspended guest's user is not admitted again.
                image.chmod(image.stat().st_mode | base.stat().st_mode)
            _draft_of(base).replace(base)
        return base

    def _snapshots(self) -> list[str]:
        names = (snapshot["name"] for snapshot in _info(self.disk).get("snapshots", ()))
        return [name for name in names if name.startswith(BEFORE_RESIZE)]

    def _install(self, draft: Path) -> None:
        with draft.open("rb") as file:
            os.fsync(file.fileno())
        draft.replace(draft.with_suffix(""))
        sync_directory(self.directory)


def _draft_of(path: Path) -> Path:
    return path.with_name(f"{path.name}.new")


def _overwrite(path: Path, data: bytes) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        file.write(data)
        file.truncate()


def _create_overlay(disk: Path, base: Path, image_format: str, size_gb: int) -> None:
    image_size = checked_size(base, image_format)
    if 0 < size_gb << 30 < image_size:
        raise GuestFailure(f"The image is larger than the flavor's disk of {size_gb} GB.")
    size = size_gb << 30 or image_size
    qemu_img("create", "-f", "qcow2", "-b", base.name, "-F", image_format, disk, str(size))


def checked_size(image: Path, image_format: str) -> int:
    size = _image_size(image, image_format)
    if image_format == "qcow2":
        _check_end(image)
    return size


def _image_size(image: Path, image_format: str) -> int:
    """Of the disk in a file that anybody may have made. Its header is read before QEMU opens it."""
    with image.open("rb") as file:
        head = file.read(formats.HEAD_BYTES)
    try:
        size = formats.virtual_size(head, image_format, image.stat().st_size)
    except Invalid as flaw:
        raise GuestFailure(flaw.message) from None
    run_qemu_img("info", "--force-share", "-f", image_format, image, passes=(0,), under=_LIMITED)
    return size


def _check_end(image: Path) -> None:
    """No node has seen an image that comes from a location."""
    with image.open("rb") as file:

        async def read(offset: int, length: int) -> bytes:
            return os.pread(file.fileno(), length, offset)

        head = file.read(formats.HEAD_BYTES)
        try:
            asyncio.run(formats.check_qcow2_end(head, image.stat().st_size, read))
        except Invalid as flaw:
            raise GuestFailure(flaw.message) from None


def _check_disk(disk: Path) -> None:
    qemu_img("info", "--backing-chain", "--force-share", "-f", "qcow2", disk)
    if _info(disk)["format-specific"]["data"].get("corrupt"):
        raise GuestFailure("QEMU has marked the disk as corrupt.")
    # A cluster that a running QEMU adds during a check looks damaged, but to that check only.
    if (damage := _damage(disk)) and damage & _damage(disk):
        raise GuestFailure("The disk is damaged, or has been cut short.")
    # A check passes a file that ends inside its last cluster. The size is read last, as a
    # running QEMU writes a cluster before it enters it in the tables.
    if _data_end(disk) > disk.stat().st_size:
        raise GuestFailure("The disk has been cut short.")


def _checked_info(path: Path, base: str) -> Any:
    """For a file that was made elsewhere, and may refer to no other but `base`."""
    found = _info(path)
    specific = found.get("format-specific", {}).get("data", {})
    if found.get("backing-filename") != base or "data-file" in specific:
        raise GuestFailure("The image refers to another file, which a guest may not read.")
    return found


def _whole_gb(info: Any) -> int:
    return math.ceil(int(info["virtual-size"]) / (1 << 30))


def _info(path: Path) -> Any:
    """The format is never guessed: a raw disk may begin with any header."""
    return json.loads(qemu_img("info", "--output=json", "--force-share", "-f", "qcow2", path))


def _data_end(disk: Path) -> int:
    """Where the last data that its tables name should end in the file."""

    def last_end(lines: Iterable[str]) -> str:
        """A guest can make millions of extents, and each has a line."""
        extents = (json.loads(text) for line in lines if (text := line.strip("[],\n")))
        own = (each for each in extents if each["data"] and "offset" in each)
        return str(max((each["offset"] + each["length"] for each in own), default=0))

    alone = {"driver": "qcow2", "backing": None, "file": {"driver": "file", "filename": str(disk)}}
    command = "map", "-U", "--output=json", f"json:{json.dumps(alone)}"
    return int(run_qemu_img(*command, passes=(0,), digest=last_end).stdout)


def _damage(disk: Path) -> set[str]:
    """Each error names its cluster. A check exits with 2 for those, and with 3 for mere leaks."""
    done = run_qemu_img("check", "-U", "-f", "qcow2", disk, passes=(0, 2, 3))
    if done.returncode != 2:
        return set()
    return {line for line in done.stderr.splitlines() if line.startswith("ERROR")} or {"unnamed"}
