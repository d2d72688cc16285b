"""Reads that may take too long for one step of the event loop."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from skerry.mapper.homes import Homes, Procedure
from skerry.mapper.transaction import Reader
from skerry.net.rpc import Allow
from skerry.runtime.errands import time_left
from skerry.runtime.errors import Unavailable
from skerry.store.interface import Lagging

Argument = TypeVar("Argument")
Result = TypeVar("Result")

_TOO_LONG = "The answer takes too long to work out. Try again shortly."


def serve_long_read(
    homes: Homes,
    procedure: Procedure[Argument, Result],
    query: Callable[[Reader, Argument], Result | Awaitable[Result]],
    allow: Allow,
) -> None:
    """The query may return the rest of its work, which sees that state or later ones."""
    results: dict[object, Result] = {}

    async def finish(rest: Awaitable[Result]) -> None:
        try:
            async with asyncio.timeout(time_left(homes.runtime.clock)):
                result = await rest
        except TimeoutError:
            raise Unavailable(_TOO_LONG) from None
        results[asyncio.current_task()] = result

    def answer(reader: Reader, argument: Argument) -> Result:
        """The store runs a lagging read again as soon as its wait ends, in the same task."""
        if (task := asyncio.current_task()) in results:
            return results.pop(task)
        if isinstance(begun := query(reader, argument), Awaitable):
            raise Lagging(_TOO_LONG, lambda: finish(begun))
        return begun

    homes.serve_read(procedure, answer, allow)
