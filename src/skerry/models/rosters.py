"""What a region keeps of its sites' hosts."""

from skerry.mapper import Record, model
from skerry.models.hosts import Host


@model("roster", home="region", key=("site",))
class Roster(Record, kw_only=True, frozen=True):
    """As its site last told its region."""

    site: str
    hosts: tuple[Host, ...]
