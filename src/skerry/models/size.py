"""An amount of quota. Rights are handed out, spent and returned in all three units together."""

import msgspec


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
