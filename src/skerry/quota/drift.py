"""When a holder whose idle rights have left their band should say so.

Most launches are soon undone by a delete, so a holder usually waits, and says nothing if its rights
come back into the band meanwhile. Only a project that is out of its band has a timer.
"""


class Drifts:
    def __init__(self) -> None:
        self._due: dict[str, float] = {}

    def due(self, project_id: str) -> float | None:
        return self._due.get(project_id)

    def note(self, project_id: str, patience_s: float | None, now: float) -> bool:
        """Record how long the present drift, if any, may last. True if `due` has changed."""
        before = self._due.get(project_id)
        if patience_s is None:
            return self._due.pop(project_id, None) is not None
        if before is None or now + patience_s < before:
            self._due[project_id] = now + patience_s
            return True
        return False

    def take_if_due(self, project_id: str, now: float) -> bool:
        is_due = self._due.get(project_id, now + 1) <= now
        if is_due:
            del self._due[project_id]
        return is_due
