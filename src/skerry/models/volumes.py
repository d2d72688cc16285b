"""Volumes, and what their hosts are told (docs/internals/volumes.md).

A volume's *front* is the one host that reads and writes it. It is the guest's host, or else one
that has a copy. It acknowledges a write only when every current copy has it.
"""

import random
from typing import Annotated, Literal

import msgspec

from skerry.mapper import Record, model
from skerry.models.plans import Counts
from skerry.models.servers import new_id

# Cinder's types, each with its number of copies.
TYPES = {"Default": 2, "single-copy": 1}
MAX_SIZE_GB = 16_384
# A guest's root, its config drive and its flavor's disks may have the four before these.
ROOT_DEVICE, DEVICES = "vda", tuple(f"vd{letter}" for letter in "efghijklmnopqrst")

Gigabytes = Annotated[int, msgspec.Meta(ge=1, le=MAX_SIZE_GB)]
Copies = Annotated[int, msgspec.Meta(ge=1, le=2)]
Task = Literal["creating", "attaching", "detaching", "extending"]


def new_volume_id(site_number: int, now_ms: int, source: random.Random) -> str:
    """A guest finds a disk by the first 20 characters of its id, so those hold only seconds of the
    time, and 28 random bits."""
    return new_id(site_number, now_ms // 1000 << 16 | source.getrandbits(16), source)


class VolumeOrder(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """All that one host is to do for a volume. It replaces any order of a lower generation."""

    host: str
    volume_id: str
    generation: int
    # It rises when the front, the size or the copies that get writes change. A host stores it
    # before it serves its copy, and from then on serves only `front`, and only under this turn.
    turn: int
    size_gb: int
    front: str
    # The hosts whose copies have every acknowledged write. Reads come from the first.
    current: tuple[str, ...]
    # The front copies the volume to this host, which makes a file if it has none.
    joining: str | None = None
    # It has no data yet, and only so may a current copy's host make its file.
    is_new: bool = False
    # While it is new, the front writes this image to it. No guest gets a new volume.
    image_id: str | None = None
    # The front gives it to this guest as that device, such as "vdb", whether that runs or not. A
    # guest with no image boots from "vda". With None, the front takes it from any that has it.
    server_id: str | None = None
    device: str = ""
    # That guest is coming here live. Its disk must open, but has no data until this is the front.
    standby: str | None = None
    # The host is to delete any copy of its own, and all the rest unless it is named above. Without
    # this, a copy that is not listed above stays idle.
    erases: bool = False
    # Of the other hosts above, as `Hypervisor.address`.
    addresses: dict[str, str] = {}
    # Those of `current` that are declared off. The front does not wait to hear how new they are.
    fenced: tuple[str, ...] = ()


class VolumeReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A host has carried that order out, but for any copying to `joining`, unless it says why not.

    It reports again when any of this changes, and whenever it is given the same order again.
    """

    host: str
    volume_id: str
    generation: int
    # Copies that cannot be used. The front names those that do not answer, and holds its writes
    # until a new turn leaves them out. Any host names itself if its own copy is missing or broken.
    failed: tuple[str, ...] = ()
    # From the front: it has reached the current copies, and an earlier front left them with writes
    # in flight, so they may differ. It serves no guest until an order has one current copy.
    is_torn: bool = False
    # From the front: `joining` has everything. For the rest of this turn, through any restart, the
    # front acknowledges no write that it lacks.
    has_joined: bool = False
    # From the front: why it cannot write the image, give the guest the disk or take that away.
    error: str | None = None
    # If the host has stored a higher turn than the order's, that turn. It then does nothing.
    later_turn: int = 0


class NewVolume(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    size_gb: Gigabytes
    copies: Copies = 2
    image_id: str | None = None
    name: str | None = None
    description: str | None = None
    metadata: dict[str, str] = {}


class DiskOrder(msgspec.Struct, frozen=True, omit_defaults=True):
    """A volume that a server is to have: one that exists, or else a new one."""

    volume_id: str = ""
    new: NewVolume | None = None
    is_root: bool = False
    ends_with_server: bool = False
    tag: str | None = None


@model(
    "volume",
    home="site",
    key=("id",),
    indexes=[("project_id", "id"), ("project_id", "name", "id"), ("goes_to",)],
)
class Volume(Record, kw_only=True, frozen=True):
    """One that was made with no zone has no copies, and no data, until it is first attached."""

    id: str
    project_id: str
    user_id: str
    site: str
    created_at: int
    updated_at: int
    size_gb: Gigabytes
    # How many it should have.
    copies: Copies
    image_id: str | None
    is_bootable: bool
    name: str | None
    description: str | None
    metadata: dict[str, str]
    # It ends when the front has carried out its order.
    task: Task | None = None
    # Why it cannot be used.
    fault: str | None = None
    # A host has a later turn than its site knows. No host then gets an order, until it is deleted.
    is_in_doubt: bool = False
    server_id: str | None = None
    device: str = ""
    attached_at: int = 0
    # Its server's host, and any to which that is moving.
    guest_host: str | None = None
    standby: str | None = None
    # These are as in its orders.
    is_new: bool = True
    turn: int = 0
    front: str = ""
    current: tuple[str, ...] = ()
    joining: str | None = None
    fenced: tuple[str, ...] = ()
    # It had no copies, and has been given to that site. This row is only its description.
    goes_to: str | None = None
    # How often it has been given.
    moves: int = 0

    @property
    def holders(self) -> tuple[str, ...]:
        return (*self.current, self.joining) if self.joining else self.current

    @property
    def charge(self) -> Counts:
        return {"volumes": 1, "gigabytes": self.size_gb}

    @property
    def status(self) -> str:
        return "error" if self.fault else self.task or ("in-use" if self.server_id else "available")


@model("volume_claim", home="site", key=("host", "volume_id"), indexes=[("volume_id",)])
class VolumeClaim(Record, kw_only=True, frozen=True):
    """A host's latest order, and the room of any copy that it has. That is part of `Host.used`."""

    host: str
    volume_id: str
    reserved_gb: int
    order: VolumeOrder
    # When its copy last failed, by the wall clock.
    failed_ms: int = 0


@model("volume_trail", home="site", key=("id",))
class VolumeTrail(Record, kw_only=True, frozen=True):
    """Both ends of a volume's move keep this, so that no late message can bring it back."""

    id: str
    project_id: str
    # Where that many moves had brought it.
    site: str
    moves: int
