"""Each project's latest graves of those that its sites' copies have had to drop.

A small project polls seldom and deletes little, so these serve it for long after the busy projects
have filled the room for graves. They stay on the shelves, and are not passed on to other nodes.
"""

from collections import OrderedDict, deque
from collections.abc import Iterator

from skerry.listing.rows import ID_BYTES, Row, project_of, site_of


class Relics:
    def __init__(self) -> None:
        # By id and oldest first, each with the time by which it had arrived.
        self.by_id: OrderedDict[bytes, tuple[Row, float]] = OrderedDict()
        self._by_project: dict[bytes, deque[bytes]] = {}
        self._size_bytes = 0

    def add(
        self, row: Row, heard_at: float, most: int, most_bytes: int
    ) -> Iterator[tuple[Row, float]]:
        """Yields those that it displaces. `most` is of one project."""
        ids = self._by_project.setdefault(project_of(row), deque())
        ids.append(server_id := row[:ID_BYTES])
        self.by_id[server_id] = row, heard_at
        self._size_bytes += len(row)
        if len(ids) > most:
            yield self.remove(ids[0])
        while self._size_bytes > most_bytes:
            yield self.remove(next(iter(self.by_id)))

    def remove(self, server_id: bytes) -> tuple[Row, float]:
        row, heard_at = self.by_id.pop(server_id)
        self._size_bytes -= len(row)
        (ids := self._by_project[project := project_of(row)]).remove(server_id)
        if not ids:
            del self._by_project[project]
        return row, heard_at

    def ids_at(self, site: int) -> list[bytes]:
        return [server_id for server_id in self.by_id if site_of(server_id) == site]
