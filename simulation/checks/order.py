"""A call whose outcome is unknown never takes effect after a change that was sent later."""

import math
from collections import defaultdict

from simulation.checks import Violation
from simulation.world import World


class Order:
    """A call is known by any token that it leaves behind when it takes effect."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._abandoned: dict[object, tuple[str, float]] = {}
        # By home, when the newest of its acknowledged changes was sent.
        self._newest: dict[str, float] = defaultdict(lambda: -math.inf)

    def abandoned(self, token: object, home: str) -> None:
        """Its client has just been told that the outcome is unknown."""
        self._abandoned[token] = home, self._world.now

    def acknowledged(self, home: str, sent_at: float) -> None:
        self._newest[home] = max(self._newest[home], sent_at)

    def go_back(self, home: str) -> None:
        """An operator has accepted the loss of that home's latest changes."""
        self._newest.pop(home, None)

    def landed(self, token: object) -> None:
        if token in self._abandoned:
            home, told_at = self._abandoned.pop(token)
            if (sent_at := self._newest[home]) >= told_at:
                raise Violation(
                    "an abandoned call undoes nothing",
                    f"{token} was given up at {told_at:.3f} s, yet took effect at {home} "
                    f"after a change that was sent at {sent_at:.3f} s",
                )
