"""A VM as one sequential object, after docs/reference/lifecycle.md.

A client's change starts a task, and the host finishes it at a moment that no client sees.
"""

from collections.abc import Iterator
from typing import NamedTuple

from skerry.lab.chaos.history import Change, Row


class State(NamedTuple):
    phase: str  # unborn, building, active, stopped, resized, failed or gone
    task: str = ""  # An action, or "move" for an admin's.
    cores: int = 0
    other_cores: int = 0  # The size on the other side of a resize.
    returns_to: str = ""  # The phase before a resize.
    name: str = ""
    image: str = ""
    mark: str = ""

    @property
    def exists(self) -> bool:
        return self.phase not in ("unborn", "gone")

    @property
    def held_cores(self) -> int:
        """The least that it can be charged. A resize reserves the larger size until it is over."""
        return max(self.cores, self.other_cores)


UNBORN, GONE = State("unborn"), State("gone")

_STARTS_FROM = {
    "stop": ("active",),
    "start": ("stopped",),
    "reboot": ("active",),
    "rebuild": ("active", "stopped"),
    "resize": ("active", "stopped"),
    "confirm": ("resized",),
    "revert": ("resized",),
}
_PHASE_STATUS = {
    "building": "BUILD",
    "active": "ACTIVE",
    "stopped": "SHUTOFF",
    "resized": "VERIFY_RESIZE",
    "failed": "ERROR",
}
_TASK_STATUS = {
    "reboot": "REBOOT",
    "rebuild": "REBUILD",
    "resize": "RESIZE",
    "revert": "REVERT_RESIZE",
}


def born(cores: int) -> State:
    return State("building", "launch", cores)


def allows(state: State, change: Change) -> bool:
    if change.action not in _STARTS_FROM:
        return state.exists
    return not state.task and state.phase in _STARTS_FROM[change.action]


def after(state: State, change: Change) -> State | None:
    """None if the change is not allowed in that state."""
    if not allows(state, change):
        return None
    match change.action:
        case "rename":
            return state._replace(name=change.text)
        case "mark":
            return state._replace(mark=change.text)
        case "rebuild":
            return state._replace(task="rebuild", image=change.text)
        case "resize" if change.cores == state.cores:
            return None
        case "resize":
            return state._replace(task="resize", other_cores=change.cores, returns_to=state.phase)
    return state._replace(task=change.action)


def by_itself(state: State, admin_moves: bool) -> Iterator[State]:
    idle = state._replace(task="") if state.task else state
    match state.task:
        case "launch" | "start":
            yield idle._replace(phase="active")
        case "stop":
            yield idle._replace(phase="stopped")
        case "reboot" | "rebuild":
            yield idle
        case "resize":
            yield idle._replace(phase="resized", cores=state.other_cores, other_cores=state.cores)
        case "confirm" | "revert":
            cores = state.cores if state.task == "confirm" else state.other_cores
            yield idle._replace(phase=state.returns_to, cores=cores, other_cores=0, returns_to="")
        case "delete":
            yield GONE
    if admin_moves:
        yield from _moves(state)


def by_failing(state: State) -> State:
    """How a launch or a resize ends if no host carries it out."""
    if state.task == "launch":
        return state._replace(task="", phase="failed")
    return state._replace(task="", other_cores=0, returns_to="")


def _moves(state: State) -> Iterator[State]:
    """A move keeps a VM's name, size, image and metadata. It may overtake a task."""
    if state.task == "move":
        yield state._replace(task="")
        if state.other_cores:
            yield state._replace(task="confirm")
            yield state._replace(task="revert")
        else:
            yield state._replace(task="", phase="active")
            yield state._replace(task="", phase="stopped")
            yield state._replace(
                task="", phase="resized", other_cores=state.cores, returns_to=state.phase
            )
    elif state.exists and state.task != "delete":
        yield state._replace(task="move")


def shows_as(state: State, row: Row) -> bool:
    if not state.exists or (row.name, row.image, row.mark) != state[5:]:
        return False
    if state.task == "delete":
        # The host may have finished a resize in the meantime.
        is_sized = row.cores in (state.cores, state.other_cores)
        return is_sized and (row.task == "deleting" or row.status == "UNKNOWN")
    if row.cores != state.cores:
        return False
    if row.status == "UNKNOWN" or (state.task == "move" and row.task != "deleting"):
        return True
    status = _TASK_STATUS.get(state.task) or _PHASE_STATUS[state.phase]
    return row.status == status and bool(row.task) == bool(state.task) and row.task != "deleting"
