"""The bytes that a process holds for its clients: requests not yet answered, replies not yet read.

A project may hold only as much as it leaves free, so others always find room.
"""

from collections import Counter

MAX_HELD_BYTES = 128 << 20


class Holdings:
    def __init__(self) -> None:
        self.total = 0
        self._of: Counter[str] = Counter()

    def has_room(self, project_id: str, size: int) -> bool:
        """A project's first holding may have any size, or the largest replies could never leave."""
        if own := self._of[project_id]:
            return own + size <= MAX_HELD_BYTES - self.total - size
        return self.total < MAX_HELD_BYTES

    def add(self, project_id: str, size: int) -> None:
        """A negative size gives bytes back."""
        self.total += size
        self._of[project_id] += size
        if not self._of[project_id]:
            del self._of[project_id]
