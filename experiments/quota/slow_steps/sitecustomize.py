"""Makes a lab's quota steps slow, as on a busy machine, without using the machine's cores.

While the file that SLOW_STEPS names exists, each step takes as many times its own CPU time as the
file says. The node's event loop stands still meanwhile. WITHOUT_POOLS keeps any project unpooled.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

from skerry.quota.turn import Turn

_close = Turn.close


def close(turn: Turn) -> None:
    began = time.thread_time()
    _close(turn)
    with suppress(FileNotFoundError):
        took_s = time.thread_time() - began
        time.sleep(took_s * (float(Path(os.environ["SLOW_STEPS"]).read_text()) - 1))


Turn.close = close
if "WITHOUT_POOLS" in os.environ:
    from skerry.quota.pools.choice import Choice

    Choice.wants_change = lambda *_: False
