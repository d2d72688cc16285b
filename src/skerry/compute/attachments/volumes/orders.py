"""What endpoints ask of a volume's site."""

from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

from skerry.mapper import Procedure
from skerry.models.servers import Server
from skerry.models.volumes import DiskOrder, Gigabytes, NewVolume, Volume
from skerry.net.rpc import Method


class Edit(Struct, frozen=True, tag=True):
    name: str | UnsetType | None = UNSET
    description: str | UnsetType | None = UNSET
    is_bootable: bool | UnsetType = UNSET
    metadata: dict[str, str] | UnsetType = UNSET
    merge_metadata: dict[str, str] = {}
    remove_metadata: str | None = None


class Extend(Struct, frozen=True, tag=True):
    size_gb: Gigabytes


class Attach(Struct, frozen=True, tag=True):
    server_id: str
    disk: DiskOrder


class Detach(Struct, frozen=True, tag=True):
    server_id: str


class Delete(Struct, frozen=True, tag=True):
    pass


Action = Edit | Extend | Attach | Detach | Delete


class About(Struct, frozen=True):
    """A site that has given the volume away refuses, with its `goes_to` and any `arrival`."""

    token: str
    volume_id: str
    # As its giver has it. It counts only if this one knows of no later move.
    arrival: Volume | None = None


class Change(About, frozen=True, kw_only=True):
    action: Action


class Give(About, frozen=True, kw_only=True):
    goes_to: str


class Make(Struct, frozen=True):
    token: str
    new: NewVolume
    # If not, it gets no copies yet.
    is_placed: bool


class Scan(Struct, frozen=True):
    token: str
    # None for every project.
    project_id: str | None
    # Each is a field of a Volume, with the value that it must have.
    fields: dict[str, str | bool | int] = {}
    metadata: dict[str, str] = {}
    after: str | None = None
    is_descending: bool = True
    limit: Annotated[int, Meta(ge=1, le=1001)] = 1000
    # The one id that it seeks.
    only: str | None = None

    def finds(self, volume: Volume) -> bool:
        is_meant = all(getattr(volume, name, None) == value for name, value in self.fields.items())
        return is_meant and self.metadata.items() <= volume.metadata.items()


# With its server, if that has changed.
Done = tuple[Volume, Server | None]
# With the last id that was read, if more rows follow it.
Found = tuple[list[Volume], str | None]

MAKE = Procedure[Make, Volume]("compute.make_volume", Make, Volume)
CHANGE = Procedure[Change, Done]("compute.change_volume", Change, Done)
SHOW = Procedure[About, Volume]("compute.show_volume", About, Volume)
SCAN = Procedure[Scan, Found]("compute.volumes", Scan, Found)
# At a site's leader: give a volume with no copies to that site.
GIVE = Method[Give, Volume]("compute.give_volume", Give, Volume)
# Which of these volumes have ended their move of that number, which was to the asked site.
ARRIVED = Procedure[dict[str, int], list[str]]("compute.arrived_volumes", dict[str, int], list[str])
