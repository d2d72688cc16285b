"""A change that ends access, taken by another region because its record's home was silent."""

from typing import Literal

from skerry.mapper import model
from skerry.models.directory import DirectoryRecord, Name, Role, Text


@model("ending", home="any", key=("id",), indexes=[("kind", "subject_id", "second_id")])
class Ending(DirectoryRecord, kw_only=True, frozen=True):
    id: Name
    # The kind of the record that it ends or adds, and the one or two fields of that record's key.
    kind: Name
    subject_id: Name
    second_id: Text = ""
    effect: Literal["revoke", "end tokens", "disable", "withdraw", "delete"]
    # Those that are withdrawn.
    roles: tuple[Role, ...] = ()
    # As in a Revocation.
    expires_at: int = 0
    tick: int = 0
    tick_id: Text = ""
    # Not 0 while it is in the log of that region, which had closed its slot (`left_endings.py`).
    origin: int = 0
