"""What the target of a live migration asks of its source. Any error ends the transfer."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from skerry.agent.libvirt.power import Key
from skerry.models.directory import Sha256
from skerry.net.rpc import Method

PIECE_BYTES = 1 << 20
HOLD_S = 2.0
# Of the other host, or of a QEMU.
SILENCE_S = 10.0

_Bytes = Annotated[int, Meta(ge=0, lt=1 << 50)]


class Hardware(Struct, frozen=True):
    """What a guest has seen of its machine, and its instruction does not say."""

    machine: Annotated[str, Meta(pattern=r"\Apc-i440fx-[0-9a-z.]{1,20}\Z")]
    # The PCI slot of each device, by its kind and name.
    slots: dict[str, Annotated[int, Meta(ge=2, le=31)]]
    # All that its host's CPUs offer.
    cpu: frozenset[str]


class Offer(Struct, frozen=True):
    hardware: Hardware
    image: Sha256
    image_format: Literal["raw", "qcow2"]
    # By their files' names, in the order of their lanes. A root that the guest lacks has no lane.
    disks: dict[Literal["disk.qcow2", "ephemeral.qcow2", "swap.qcow2"], _Bytes]
    config_drive: bytes


class Lane(Struct, frozen=True, array_like=True):
    ticket: int
    # The memory has 0, and the disks the next.
    number: Annotated[int, Meta(ge=0)]


OFFER = Method[Key, Offer]("live.offer", Key, Offer)
# It gives the transfer's ticket.
BEGIN = Method[Key, int]("live.begin", Key, int)
# Empty if there is nothing yet, and None at the lane's end.
PULL = Method[Lane, bytes | None]("live.pull", Lane, bytes | None)
PUSH = Method[tuple[Lane, bytes], None]("live.push", tuple[Lane, bytes], None)
# Whether the guest has stopped there, with all of it sent.
IS_SENT = Method[int, bool]("live.is_sent", int, bool)
