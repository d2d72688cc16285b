"""Sheds requests that a node has no room for, the busiest projects' first."""

from skerry.runtime.errors import Overloaded

MAX_REQUESTS = 2048


class Admission:
    """A project may hold no more places than are still free, so others always find some."""

    def __init__(self) -> None:
        self._held: dict[str, int] = {}
        self._free = MAX_REQUESTS

    def enter(self, project_id: str) -> None:
        held = self._held.get(project_id, 0)
        if held >= self._free:
            raise Overloaded("This node is overloaded. Nothing was done. Try again shortly.")
        self._held[project_id] = held + 1
        self._free -= 1

    def leave(self, project_id: str) -> None:
        self._free += 1
        if (held := self._held.pop(project_id)) > 1:
            self._held[project_id] = held - 1
