"""Room on hosts that a reserve keeps for one project at one site."""

from msgspec import Struct

from skerry.mapper import Record, model
from skerry.models.directory import DirectoryRecord, Name
from skerry.models.servers import ServerFlavor

MAX_PLACES, MAX_FLAVORS = 100, 8

# How many servers of each flavor, as that flavor was when the reserve was set.
RoomWanted = tuple[tuple[ServerFlavor, int], ...]


@model("room_reserve", home="any", key=("project_id", "site"), indexes=[("site",)])
class RoomReserve(DirectoryRecord, kw_only=True, frozen=True):
    """It is in the directory, so that a restored site gets it back."""

    project_id: Name
    site: Name
    wanted: RoomWanted


class Place(Struct, frozen=True, array_like=True):
    """Room for one server. That server has it, or a host keeps it, or it is still to be found."""

    # Its flavor's position in `KeptRoom.wanted`.
    kind: int
    server_id: str | None = None
    host: str | None = None


@model("kept_room", home="site", key=("project_id",))
class KeptRoom(Record, kw_only=True, frozen=True):
    project_id: str
    wanted: RoomWanted = ()
    places: tuple[Place, ...] = ()

    def flavor_of(self, place: Place) -> ServerFlavor:
        return self.wanted[place.kind][0]

    @property
    def lacking(self) -> int:
        return sum(not (place.server_id or place.host) for place in self.places)
