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

    def kind_of(self, flavor: ServerFlavor) -> int | None:
        return next((n for n, (each, _) in enumerate(self.wanted) if is_same(each, flavor)), None)

    @property
    def lacking(self) -> int:
        return sum(not (place.server_id or place.host) for place in self.places)


@model("counted_server", home="site", key=("project_id", "flavor_id", "server_id"))
class CountedServer(Record, kw_only=True, frozen=True):
    """An index of the servers that count towards a reserve, as those beyond it have no place.

    0.7.0 does not keep it. So readers check each row, and each new leader mends it.
    """

    project_id: str
    flavor_id: str
    server_id: str


def is_same(one: ServerFlavor, other: ServerFlavor) -> bool:
    return (one.id, one.shape) == (other.id, other.shape)
