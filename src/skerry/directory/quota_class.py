"""The limits that a new project begins with (journal/design/default-quota-class.md).

A site's copy may lack the class because none was ever set, or because the site ran a release that
did not store it when it came. A region has it either way, as its log keeps entries of every kind.
"""

from collections.abc import Callable
from typing import TYPE_CHECKING

from skerry.directory import log
from skerry.directory.caller import Caller
from skerry.directory.editor import Editor
from skerry.mapper import Reader, decode_record
from skerry.models.directory import QuotaClass
from skerry.models.quota import DEFAULT_LIMIT
from skerry.models.size import Size

if TYPE_CHECKING:
    from skerry.directory.copy import Copy

NAME = "default"


def copied_limit(reader: Reader) -> Size | None:
    held = reader.get(QuotaClass, NAME)
    return held.limit if held else None


def logged_limit(reader: Reader) -> Size:
    """At a region."""
    entry = log.logged(reader, QuotaClass, (NAME,))
    return decode_record(QuotaClass, entry.body).limit if entry and entry.body else DEFAULT_LIMIT


class DefaultLimit:
    def __init__(self, copy: "Copy", editor: Editor) -> None:
        self._copy, self._editor = copy, editor

    @property
    def copied(self) -> Size | None:
        return copied_limit(self._copy.local)

    async def get(self) -> Size:
        """From this site's copy, or if that has none, from the home."""
        if (limit := self.copied) is not None:
            return limit
        held, _ = await self._editor.fetch(QuotaClass, (NAME,))
        return (await self._copy.find(QuotaClass, NAME) or held).limit if held else DEFAULT_LIMIT

    async def change(self, caller: Caller, change: Callable[[Size], Size]) -> Size:
        """`change` may run again."""

        def edit(old: QuotaClass | None) -> QuotaClass:
            return QuotaClass(id=NAME, limit=change(old.limit if old else DEFAULT_LIMIT))

        stored = await self._editor.edit(caller.token, QuotaClass, (NAME,), edit)
        assert stored is not None
        return stored.limit
