"""What an agent needs of whatever keeps its hosts' volumes."""

from collections.abc import Callable
from typing import Protocol

from skerry.models.volumes import VolumeOrder, VolumeReport


class VolumeDriver(Protocol):
    def follow(self, orders: list[VolumeOrder], report: Callable[[VolumeReport], None]) -> None:
        """Begin to carry them out, and return at once. A volume with no order is left alone.

        A guest's instruction comes only after every order that its site had given by then. So a
        guest has the volumes that the latest orders give it, and must not start without them.
        Each session begins with all of its hosts' orders.
        """
