"""A leader's work that must begin again when what it rests on has changed."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from skerry.mapper import Homes

Chore = Callable[[], Coroutine[Any, Any, None]]


async def restarting(
    homes: Homes, chore: Chore, news: asyncio.Event, basis: Callable[[], object] = object
) -> None:
    """Run it, and begin it afresh after any news, or only if that has changed its `basis`."""
    name = f"a leader's duty, {getattr(chore, 'func', chore).__qualname__}"
    while True:
        began_with, running = basis(), homes.runtime.keep(name, chore)
        try:
            news.clear()
            while await news.wait() and basis() == began_with:
                news.clear()
        finally:
            running.cancel()
