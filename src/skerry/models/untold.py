"""Up to 0.8.0, sites stored which index nodes may not have been told what polls leave out."""

from skerry.mapper import Record, model


@model("untold", home="site", key=("site",))
class Untold(Record, kw_only=True, frozen=True):
    site: str
    restored_at: int
    until: dict[str, int]
