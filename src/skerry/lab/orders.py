"""What a lab's commands ask of its supervisor."""

from typing import Literal

from msgspec import Struct

from skerry.lab.reservations import AddressBlock
from skerry.runtime.errors import PackedError


class Reserve(Struct, tag=True):
    block: AddressBlock | None
    ports: list[int]


class Act(Struct, tag=True):
    """A site's name stands for every process at it, a region's for its nodes, and none for all."""

    action: Literal["look", "start", "reboot", "kill", "pause", "resume"]
    names: list[str]


class ReadPlan(Struct, tag=True):
    pass


class Down(Struct, tag=True):
    pass


Order = Reserve | Act | ReadPlan | Down


class Process(Struct):
    name: str
    role: Literal["site", "region", "agent", "relay", "libvirt", "images", "switch"]
    site: str
    pid: int | None = None
    state: Literal["stopped", "starting", "running"] = "stopped"
    paused: bool = False
    attached: bool = False
    exit_code: int | None = None


class Answer(Struct):
    supervisor_pid: int
    error: PackedError | None = None
    processes: list[Process] = []
    reserved: Reserve | None = None
