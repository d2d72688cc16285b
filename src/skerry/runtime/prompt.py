"""A future for results that others are waiting behind. A busy loop's next turn is far away."""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")


class Prompt(asyncio.Future[T]):
    """Its callback runs as its result is set, and not in the next turn. A task waits as usual."""

    _then: Callable[[Any], object] | None = None

    def add_done_callback(self, then: Callable[[Any], object], /, *, context: Any = None) -> None:
        if context is None and self._then is None and not self.done():
            self._then = then
        else:
            super().add_done_callback(then, context=context)

    def set_result(self, result: T, /) -> None:
        super().set_result(result)
        if self._then:
            self._then(self)

    def set_exception(self, error: type | BaseException, /) -> None:
        super().set_exception(error)
        if self._then:
            self.get_loop().call_soon(self._then, self)
