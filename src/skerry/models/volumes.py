"""Volumes, and what their hosts are told (docs/internals/volumes.md).

A volume's *front* is the one host that reads and writes it. It is the guest's host, or else one
that has a copy. It acknowledges a write only when every current copy has it.
"""

import msgspec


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
    # While it is new, the front writes this image to it before any guest has it.
    image_id: str | None = None
    # The front gives it to this guest as that device, such as "vdb", whether that runs or not. A
    # guest with no image boots from "vda". With None, the front takes it from any that has it.
    server_id: str | None = None
    device: str = ""
    # That guest is coming here live. Its disk must open, but has no data until this is the front.
    standby: str | None = None
    # The host is to keep nothing of it. Without this, a copy that is not listed above stays idle.
    erases: bool = False
    # Of the other hosts above, as `Hypervisor.address`. It is filled in when the order is sent.
    addresses: dict[str, str] = {}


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
    # The host stopped being the front with writes in flight, so the current copies may differ. It
    # says so, and serves no guest, until an order has one current copy.
    is_torn: bool = False
    # From the front: `joining` has everything. For the rest of this turn, through any restart, the
    # front acknowledges no write that it lacks.
    has_joined: bool = False
    # From the front: why it cannot write the image, give the guest the disk or take that away.
    error: str | None = None
    # If the host has stored a higher turn than the order's, that turn. It then does nothing.
    later_turn: int = 0
