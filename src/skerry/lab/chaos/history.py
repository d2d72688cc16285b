"""What a run records, and the directory of files that holds it.

Times are seconds since the run began, on the one monotonic clock that all its processes share.
Each process writes its own part. The parts that share a large tenant are checked as one, and all
others side by side.
"""

import heapq
import io
import sys
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Generic, Literal, NamedTuple, TypeVar

import msgspec
import zstandard
from msgspec import Struct

from skerry.lab.bench.client import BROKEN
from skerry.lab.bench.traces import Amount
from skerry.runtime.errors import Invalid

T = TypeVar("T")

FORMAT = 1
NEVER = float("inf")
NO_SITE = -1
TIMED_OUT = 504
IDLE_SPAN_S = 10.0
DELETED = "DELETED"

Action = Literal[
    "stop", "start", "reboot", "rebuild", "resize", "confirm", "revert", "rename", "mark", "delete"
]


class Call(Struct, kw_only=True, omit_defaults=True, gc=False):
    tenant: int
    site: int  # Where it entered.
    node: int = 0
    sent: float
    answered: float
    status: int
    message: str = ""
    server: str = ""
    home: int = NO_SITE

    @property
    def is_done(self) -> bool:
        return 200 <= self.status < 300

    @property
    def is_unknown(self) -> bool:
        return self.status in (BROKEN, 500, TIMED_OUT)

    @property
    def may_act(self) -> bool:
        return self.is_done or self.is_unknown


class Launch(Call, kw_only=True, tag=True):
    """The label is stored on each VM. Two attempts share one only if they share a key and body."""

    label: str
    cores: int
    key: str = ""
    min_count: int = 1
    max_count: int = 1
    ram_mb: int = 0  # Only if it does not follow from the cores.


class Change(Call, kw_only=True, tag=True):
    action: Action
    text: str = ""
    cores: int = 0


class Limit(Call, kw_only=True, tag=True):
    instances: int
    cores: int
    ram_mb: int = 0


class Login(Call, kw_only=True, tag=True):
    pass


class Census(Call, kw_only=True, tag=True):
    """An admin's linearizable page of one site: the cores and RAM on each host."""

    hosts: dict[str, tuple[int, int]] = {}
    shared_addresses: list[str] = []


class Read(Call, kw_only=True):
    """A show if it names a server, and otherwise a page of a listing. Rows are by number."""

    rows: list[int] = []
    row_ages_ms: list[int] = []
    age_ms: int = 0
    bound_ms: int = 0
    unavailable: list[int] = []
    after: str = ""
    has_more: bool = False
    label: str = ""  # A filter.
    wants_complete: bool = False
    # The sites that it names besides those of the run.
    others_named: list[str] = []
    # For a page of a poll: its client, whose polls follow each other, and the time asked for.
    poller: str = ""
    since: float = 0.0


class Row(NamedTuple):
    """A VM as some answer showed it. The name and the image are "" while they are the first."""

    id: str
    label: str
    site: int
    status: str
    task: str
    cores: int
    name: str = ""
    image: str = ""
    mark: str = ""


class Tally(Struct, tag=True):
    """A count taken once the faults had ended, beside what it has to be."""

    promise: str
    what: str
    wanted: int
    found: int


Event = Launch | Change | Limit | Login | Census | Tally


class Outage(Struct):
    """A process that was stopped or frozen, or a site that was cut off."""

    name: str
    how: Literal["kill", "pause", "cut"]
    began: float
    ended: float = NEVER


def workers_name(node: str) -> str:
    """The name of an outage of some of a node's API workers."""
    return f"workers of {node}"


class Episode(Struct):
    kind: str
    target: str
    began: float
    ended: float
    # From the leader's end to the first write that the site acknowledged after it.
    resumed_s: float | None = None
    # How the leader ended, if the kind does not say.
    deposed_by: str = ""

    def resumed_after(self, how: Literal["kill", "pause"]) -> float | None:
        return self.resumed_s if how in (self.deposed_by or self.kind) else None


class Host(Struct):
    name: str
    vcpus: int
    ram_mb: int
    disk_gb: int


class Site(Struct):
    name: str
    nodes: list[str]
    hosts: list[Host]


class Run(Struct, kw_only=True):
    format: int = FORMAT
    seed: int
    began_wall_s: float
    sites: list[Site]
    regions: dict[str, list[str]]
    index_nodes: list[str] = []
    # Where each region's node stands.
    site_of: dict[str, str] = {}
    # A further site, which was cut throughout and which no tenant used.
    cut_throughout: str = ""
    parts: int
    # The parts that each sent a slice of the same tenant.
    sharing_parts: list[list[int]] = []
    projects: dict[str, int] = {}
    # By tenant and site. They are in force from before the first launch to the end.
    reserves: dict[int, dict[int, Amount]] = {}
    # False when faults came from outside: who should have answered is then not known.
    knows_faults: bool = True
    has_one_clock: bool = True
    admin_moves: bool = False
    outages: list[Outage] = []
    episodes: list[Episode] = []
    # When a node was sent more than it could serve on purpose, by the name of the node.
    crowds: dict[str, list[tuple[float, float]]] = {}
    # When the load held its rate. The fill and the ending send as fast as they are answered.
    paced: tuple[float, float] = (0.0, sys.float_info.max)
    # A machine with no idle core makes its processes late, which is a fault that nobody recorded.
    relays_late_p99_ms: float = 0.0
    load_late_p99_ms: float = 0.0
    # So is a relay that has no descriptor left.
    turned_away: int = 0
    # Of the run's cores, for each IDLE_SPAN_S under the load.
    idle_percents: list[float] = []

    def found_no_room(self, launch: Launch) -> bool:
        """A search for room cannot rule out the site that is cut throughout, so it gives 503."""
        if launch.status == 503 and self.cut_throughout:
            return launch.home == NO_SITE and f"but {self.cut_throughout} might" in launch.message
        return launch.status == 409 and "idempotency key" not in launch.message

    def parts_by_tenants(self) -> list[list[int]]:
        """Every part, in groups that have no tenant in common."""
        sharing = {part for group in self.sharing_parts for part in group}
        return self.sharing_parts + [[part] for part in range(self.parts) if part not in sharing]


@dataclass
class Part:
    """Reads are in the order of their answers, and so are the events of any one process."""

    events: list[Event]
    rows: list[Row]
    reads: Iterable[Read]


class Stream(Generic[T]):
    """Compressed JSON lines, which `zstdcat` shows."""

    def __init__(self, path: Path) -> None:
        self._file = zstandard.open(path, "wb", cctx=zstandard.ZstdCompressor(level=1))
        self._encode = msgspec.json.Encoder().encode

    def add(self, record: T) -> None:
        self._file.write(self._encode(record) + b"\n")

    def close(self) -> None:
        self._file.close()


class History:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.began = time.monotonic()

    def stream_path(self, kind: str, part: int) -> Path:
        return self.path / f"{kind}-{part}.jsonl.zst"

    def guests_path(self, site: str, agent: int = 0) -> Path:
        """A copy of the record that one of the site's fake agents keeps."""
        return self.path / "guests" / (f"{site}.{agent}.jsonl" if agent else f"{site}.jsonl")

    def save_run(self, run: Run) -> None:
        (self.path / "run.json").write_bytes(msgspec.json.encode(run))

    def load_run(self) -> Run:
        try:
            run = msgspec.json.decode((self.path / "run.json").read_bytes(), type=Run)
        except (OSError, msgspec.DecodeError) as error:
            raise Invalid(f"{self.path} holds no finished history ({error}).") from None
        if run.format != FORMAT:
            raise Invalid(f"{self.path} has format {run.format}; this version reads {FORMAT}.")
        return run

    def load_parts(self, parts: list[int]) -> Part:
        """As one part. Each has numbered its own rows, so they are numbered again."""
        events: list[Event] = []
        numbers: dict[Row, int] = {}
        reads = []
        for part in parts:
            events += self._records("events", part, msgspec.json.Decoder(Event))
            rows = self._records("rows", part, msgspec.json.Decoder(Row))
            renumbered = [numbers.setdefault(row, len(numbers)) for row in rows]
            reads.append(self._reads(part, renumbered))
        return Part(events, list(numbers), heapq.merge(*reads, key=lambda read: read.answered))

    def _reads(self, part: int, renumbered: list[int]) -> Iterator[Read]:
        for read in self._records("reads", part, msgspec.json.Decoder(Read)):
            read.rows = [renumbered[number] for number in read.rows]
            yield read

    def _records(self, kind: str, part: int, decoder: msgspec.json.Decoder[T]) -> Iterator[T]:
        path = self.stream_path(kind, part)
        try:
            with zstandard.open(path, "rb") as file:
                yield from map(decoder.decode, io.BufferedReader(file))
        except (OSError, zstandard.ZstdError, msgspec.DecodeError) as error:
            raise Invalid(f"Cannot read {path}: {error}.") from None
