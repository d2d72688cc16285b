"""An affinity group that is leaving its host as one."""

from typing import Literal

from skerry.mapper import Record, model
from skerry.models.servers import PastAction


@model("group_move", home="site", key=("group_id",))
class GroupMove(Record, kw_only=True, frozen=True):
    group_id: str
    source: str
    target: str
    members: tuple[str, ...]
    # Those for which no transaction has had room yet.
    unstarted: tuple[str, ...]
    # For each member's history.
    action: PastAction
    failed_hosts: tuple[str, ...] = ()
    # Empty until every member's disk has arrived, or one has failed to.
    verdict: Literal["", "on", "back"] = ""
