"""Network namespaces that last only as long as this process holds them."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager

_CLONE_NEWNET = 0x40000000
_OWN = "/proc/thread-self/ns/net"


class Namespace:
    """Raises OSError without CAP_SYS_ADMIN."""

    def __init__(self) -> None:
        with _returning():
            _call("unshare", _CLONE_NEWNET)
            self.descriptor = os.open(_OWN, os.O_RDONLY)

    def close(self) -> None:
        os.close(self.descriptor)

    @contextmanager
    def entered(self) -> Iterator[None]:
        """This thread's new sockets and processes belong to it meanwhile, and so does /proc/sys."""
        with _returning():
            _call("setns", self.descriptor, _CLONE_NEWNET)
            yield


@contextmanager
def _returning() -> Iterator[None]:
    with open(_OWN) as home:
        _call("setns", home.fileno(), _CLONE_NEWNET)  # It does not leave unless it can return.
        try:
            yield
        finally:
            _call("setns", home.fileno(), _CLONE_NEWNET)


def _call(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments):
        raise OSError(number := ctypes.get_errno(), f"{name}: {os.strerror(number)}")
