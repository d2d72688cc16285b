"""Work that is in no hurry waits for more of its kind, as the writes of one turn share a commit."""

import asyncio


class Company:
    def __init__(self) -> None:
        self._waiting: list[asyncio.Future[None]] = []

    async def wait(self, seconds: float) -> None:
        """The first waits so long, and all who have come by then go on with it."""
        loop = asyncio.get_running_loop()
        if not self._waiting:
            loop.call_later(seconds, self._leave)
        self._waiting.append(turn := loop.create_future())
        await turn

    def _leave(self) -> None:
        waiting, self._waiting = self._waiting, []
        for turn in waiting:
            if not turn.done():
                turn.set_result(None)
