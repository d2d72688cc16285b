"""The lab's bootable image: this machine's Debian cloud kernel and busybox, behind SYSLINUX."""

import shutil
import stat
import subprocess
import tempfile
from collections.abc import Iterator
from importlib import resources
from pathlib import Path

from skerry.runtime.errors import Invalid

SIZE_BYTES = 32 << 20
MODULES = ("virtio_pci", "virtio_blk", "virtio_net", "isofs", "button", "evdev", "pvpanic-mmio")
BOOT_MENU = "DEFAULT linux\nLABEL linux\nKERNEL linux\nAPPEND initrd=initrd console=ttyS0 quiet\n"


def build_image(path: Path) -> None:
    """Write a raw disk there."""
    kernel = max(Path("/boot").glob("vmlinuz-*-cloud-amd64"), default=None)
    if kernel is None:
        raise Invalid(
            "The lab's image needs Debian's linux-image-cloud-amd64. See docs/reference/guests.md."
        )
    with tempfile.TemporaryDirectory(dir=path.parent) as scratch:
        disk, linux, initrd, menu = (
            Path(scratch, name) for name in ("disk", "linux", "initrd", "syslinux.cfg")
        )
        shutil.copyfile(kernel, linux)
        initrd.write_bytes(b"".join(_initramfs(kernel.name.removeprefix("vmlinuz-"))))
        menu.write_text(BOOT_MENU)
        with disk.open("wb") as file:
            file.truncate(SIZE_BYTES)
        _run("mformat", "-i", disk, "-T", str(SIZE_BYTES // 512), "-h", "16", "-s", "32", "::")
        _run("mcopy", "-i", disk, linux, initrd, menu, "::")
        _run("syslinux", "--install", disk)
        disk.replace(path)


def _initramfs(release: str) -> Iterator[bytes]:
    program, folder = stat.S_IFREG | 0o755, stat.S_IFDIR | 0o755
    for name in ("bin", "config", "dev", "modules", "proc", "sys"):
        yield _cpio_entry(name, folder)
    init = resources.files(__package__).joinpath("guest_init.sh")
    yield _cpio_entry("init", program, init.read_bytes())
    yield _cpio_entry("bin/busybox", program, Path("/bin/busybox").read_bytes())
    needed = _run("/sbin/modprobe", "--show-depends", "--all", "--set-version", release, *MODULES)
    paths = (line.split()[1] for line in needed.splitlines() if line.startswith("insmod"))
    for number, module in enumerate(map(Path, dict.fromkeys(paths))):
        yield _cpio_entry(f"modules/{number:02}-{module.name}", program, module.read_bytes())
    yield _cpio_entry("TRAILER!!!", 0)


def _cpio_entry(name: str, mode: int, data: bytes = b"") -> bytes:
    """In the "newc" format, the only one that the kernel unpacks."""
    fields = (0, mode, 0, 0, 1, 0, len(data), 0, 0, 0, 0, len(name) + 1, 0)
    header = ("070701" + "".join(f"{field:08x}" for field in fields) + name + "\0").encode()
    return b"".join(part + bytes(-len(part) % 4) for part in (header, data))


def _run(*command: str | Path) -> str:
    try:
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout
    except FileNotFoundError:
        raise Invalid(
            f"The lab's image needs {command[0]}. See docs/reference/guests.md."
        ) from None
    except subprocess.CalledProcessError as error:
        raise Invalid(f"Cannot build the lab's image: {error.stderr.strip()}") from None
