"""What flavors and images demand of a host, and the refusal of what no host can promise.

The scheduler counts vCPUs, memory and disk, knows aggregates, and pins what a flavor asks for. A
demand for anything else would be met only by luck, so it is refused. Specs that only tune a guest
go to the hypervisor's driver.
"""

import re

from skerry.compute.attachments.pins import wishes
from skerry.models.directory import Flavor, Image
from skerry.models.servers import ServerFlavor, Shape
from skerry.runtime.errors import Invalid

_NO = ("false", "no", "off", "0")
# Each key, what it asks for, and the values with which it asks for nothing. Flavors write
# hw:cpu_policy where images write hw_cpu_policy, so the first colon is read as an underscore.
_DEMANDS = tuple(
    (re.compile(key), what, harmless)
    for key, what, harmless in (
        ("pci_passthrough_.*", "PCI or SR-IOV devices", ()),
        ("accel_.*", "accelerators", ()),
        ("resources.*[:_](VCPU|MEMORY_MB|DISK_GB)", "sizes other than the flavor's", ()),
        ("resources.*[:_][A-Z0-9_]+", "vGPUs or other resource classes", ("0",)),
        ("trait.*[:_][A-Z0-9_]+", "host traits", ("forbidden",)),
        ("capabilities_.*", "host capabilities", ()),
        ("hw_cpu_policy", "dedicated CPUs", ("shared",)),
        ("hw_cpu_thread_policy", "dedicated CPUs", ("prefer",)),
        ("hw_emulator_threads_policy", "dedicated CPUs", ("share",)),
        ("hw_cpu_(realtime|realtime_mask|dedicated_mask)", "dedicated CPUs", _NO),
        ("hw_numa_.*", "NUMA placement", ()),
        ("hw_mem_page_size", "huge pages", ("small", "any")),
        ("hw_(mem_encryption|locked_memory|pmem)", "special memory", _NO),
        ("hw_(tpm_version|ephemeral_encryption)", "a TPM or encrypted disks", _NO),
        ("hw_maxphysaddr_bits", "a physical address width", ()),
        ("hw_firmware_type", "UEFI", ("bios",)),
        ("os_secure_boot", "secure boot", ("disabled", "optional")),
        ("(hw_|hw_emulation_)?architecture", "another processor", ("x86_64", "amd64", "i686")),
        ("img_hv_type|hypervisor_type", "another hypervisor", ("kvm", "qemu")),
        ("(hw_)?vm_mode", "another hypervisor", ("hvm",)),
        ("img_hv_requested_version|hypervisor_version_requires", "a hypervisor version", ()),
    )
)


def promised(f: Flavor) -> ServerFlavor:
    """What a server keeps of it. Raises Invalid if it demands what no host can promise."""
    sizes = f.vcpus, f.ram_mb, f.disk_gb, f.ephemeral_gb, f.swap_mb
    factor = None if f.rxtx_factor == 1 else f.rxtx_factor
    flavor = ServerFlavor(f.id, f.name, *sizes, f.extra_specs, factor)
    if f.extra_specs:
        others = {k: v for k, v in f.extra_specs.items() if not wishes.SPECS.fullmatch(k)}
        _check(f"Flavor {f.name}", others)
        wishes.check(flavor)
    return flavor


def check_image(image: Image) -> None:
    if image.shown_status != "active":
        raise Invalid(
            f"Image {image.id} is not active, but {image.shown_status}. Nothing was done."
        )
    _check(f"Image {image.id}", image.properties)


def _check(whose: str, items: dict[str, str]) -> None:
    for key, value in items.items():
        spelling = key.replace(":", "_", 1)
        for pattern, what, harmless in _DEMANDS:
            if pattern.fullmatch(spelling) and value.lower() not in harmless:
                if wishes.SPECS.fullmatch(spec := key.replace("_", ":", 1)):
                    raise Invalid(
                        f"{whose} asks for {what} ({key}={value}), which only a flavor's {spec} "
                        "can. Nothing was done."
                    )
                raise Invalid(
                    f"{whose} asks for {what} ({key}={value}), which Skerry cannot promise on any "
                    "host. Nothing was done. To choose special hosts, put them in an aggregate."
                )


def minimum_of(image: Image) -> Shape:
    disk_gb = -(-image.file.virtual_size >> 30) if image.file else 0
    return Shape(0, image.min_ram_mb, max(image.min_disk_gb, disk_gb))


def image_fits(flavor: ServerFlavor, minimum: Shape) -> bool:
    # As in Nova, a flavor with no disk meets any minimum.
    return flavor.ram_mb >= minimum.ram_mb and not 0 < flavor.disk_gb < minimum.disk_gb


def check_has_disk(flavor: ServerFlavor) -> None:
    """For an image with data, whose size no site knows before a host has fetched it."""
    if flavor.disk_gb == 0:
        raise Invalid(
            f"Flavor {flavor.name} has no root disk, which an image with data needs. "
            "Nothing was done. Choose a flavor with a disk."
        )


def check_image_fits(flavor: ServerFlavor, minimum: Shape) -> None:
    if not image_fits(flavor, minimum):
        raise Invalid(
            f"Flavor {flavor.name} is too small for the image, which needs {minimum.ram_mb} MB of "
            f"memory and {minimum.disk_gb} GB of disk. Nothing was done."
        )
