"""An amount of quota. Rights are handed out, spent and returned in all three units together."""

import msgspec
from msgspec.structs import asdict, astuple


class Size(msgspec.Struct, frozen=True, array_like=True, gc=False):
    instances: int = 0
    cores: int = 0
    ram_mb: int = 0

    def __add__(self, other: "Size") -> "Size":
        return Size(
            self.instances + other.instances, self.cores + other.cores, self.ram_mb + other.ram_mb
        )

    def __sub__(self, other: "Size") -> "Size":
        return Size(
            self.instances - other.instances, self.cores - other.cores, self.ram_mb - other.ram_mb
        )

    def __mul__(self, count: int) -> "Size":
        return Size(self.instances * count, self.cores * count, self.ram_mb * count)

    def __bool__(self) -> bool:
        return bool(self.instances or self.cores or self.ram_mb)

    def covers(self, other: "Size") -> bool:
        return (
            self.instances >= other.instances
            and self.cores >= other.cores
            and self.ram_mb >= other.ram_mb
        )

    def at_least(self, other: "Size") -> "Size":
        """The larger of each unit."""
        return Size(
            max(self.instances, other.instances),
            max(self.cores, other.cores),
            max(self.ram_mb, other.ram_mb),
        )

    def at_most(self, other: "Size") -> "Size":
        """The smaller of each unit."""
        return Size(
            min(self.instances, other.instances),
            min(self.cores, other.cores),
            min(self.ram_mb, other.ram_mb),
        )

    def beyond(self, other: "Size") -> "Size":
        """How far each unit exceeds the other's."""
        instances, cores = self.instances - other.instances, self.cores - other.cores
        ram_mb = self.ram_mb - other.ram_mb
        return Size(
            instances if instances > 0 else 0,
            cores if cores > 0 else 0,
            ram_mb if ram_mb > 0 else 0,
        )

    def part(self, share: float) -> "Size":
        """Rounded down."""
        return Size(int(self.instances * share), int(self.cores * share), int(self.ram_mb * share))

    def share_of(self, whole: "Size") -> float:
        """By the unit of which it takes the most."""
        return max(
            self.instances / (whole.instances or 0.5),
            self.cores / (whole.cores or 0.5),
            self.ram_mb / (whole.ram_mb or 0.5),
        )

    def times_in(self, whole: "Size", most: int) -> int:
        """How many of this fit in the whole."""
        units = zip(astuple(whole), astuple(self), strict=True)
        return max(0, min([most, *(held // each for held, each in units if each > 0)]))


def spelt_out(row: msgspec.Struct) -> dict[str, object]:
    """For JSON: its fields, with each size's units by name."""
    return {name: asdict(v) if isinstance(v, Size) else v for name, v in asdict(row).items()}
