"""Which index nodes of 0.8.0 may not have been told what polls leave out."""

from skerry.mapper import Record, model


@model("untold", home="site", key=("site",))
class Untold(Record, kw_only=True, frozen=True):
    site: str
    # The store's `restored_at` when this was begun. An earlier one may have forgotten some marks.
    restored_at: int
    # By a node's name, the Unix time up to which it is marked.
    until: dict[str, int]
