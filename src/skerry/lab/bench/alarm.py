"""Wakes at a set moment. The event loop's own timers count in whole milliseconds."""

import asyncio
import ctypes
import os
import time

_ABSOLUTE = 1  # TFD_TIMER_ABSTIME
# struct itimerspec: the seconds and nanoseconds of an interval, then of the first expiry.
_Setting = ctypes.c_long * 4


class Alarm:
    """A Linux timerfd, for one task. Python has `os.timerfd_create` only from 3.13."""

    def __init__(self) -> None:
        self._libc, self._loop = ctypes.CDLL(None, use_errno=True), asyncio.get_running_loop()
        self._file = self._libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
        if self._file < 0:
            raise OSError(ctypes.get_errno(), "Cannot create a timer")
        self._setting, self._rung = _Setting(), self._loop.create_future()
        self._loop.add_reader(self._file, self._ring)

    def at(self, moment: float) -> "asyncio.Future[None]":
        """Done when `time.monotonic()` has reached that moment."""
        self._setting[2], self._setting[3] = divmod(int(moment * 1e9) + 1, 1_000_000_000)
        if self._libc.timerfd_settime(self._file, _ABSOLUTE, self._setting, None):
            raise OSError(ctypes.get_errno(), "Cannot set a timer")
        self._rung = self._loop.create_future()
        return self._rung

    def close(self) -> None:
        self._loop.remove_reader(self._file)
        os.close(self._file)

    def _ring(self) -> None:
        try:
            os.read(self._file, 8)
        except BlockingIOError:
            return  # It was set again since it rang.
        if not self._rung.done():
            self._rung.set_result(None)
