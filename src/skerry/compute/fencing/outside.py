"""What fencing does outside Skerry: it runs a fence agent, and knocks at a machine."""

import asyncio
import errno
import os
import shutil
import signal
from asyncio.subprocess import PIPE, STDOUT
from contextlib import suppress
from typing import Literal

import psutil

from skerry.models.fencing import Bmc
from skerry.runtime.errors import Unavailable

# The agents' own time-outs are shorter, except against a BMC that connects and says nothing.
AGENT_TIMEOUT_S = 45.0
KNOCK_TIMEOUT_S = 3.0
MAX_CAUSE_LENGTH = 300
_STATUS_IS_OFF = 2

Action = Literal["status", "off"]


class BmcFailure(Exception):
    """The host's power is not known."""


async def is_on_after(bmc: Bmc, password: str, action: Action) -> bool:
    program = shutil.which(bmc.agent) or shutil.which(bmc.agent, path="/usr/sbin")
    if program is None:
        raise BmcFailure(f"{bmc.agent} is not installed. Install fence-agents on the site's nodes.")
    # Not as arguments, which any user can read. The agent takes one pair of quotes off.
    options = bmc.options | {"password": password, "action": action}
    text = "".join(f'{name}="{value}"\n' for name, value in options.items())
    direct = os.environ | {"no_proxy": "*"}
    try:
        process = await asyncio.create_subprocess_exec(
            program, stdin=PIPE, stdout=PIPE, stderr=STDOUT, env=direct, start_new_session=True
        )
    except OSError as error:
        raise BmcFailure(f"Cannot run {bmc.agent}: {error.strerror}.") from None
    try:
        output, _ = await asyncio.wait_for(process.communicate(text.encode()), AGENT_TIMEOUT_S)
    except TimeoutError:
        raise BmcFailure(f"{bmc.agent} got no answer in {AGENT_TIMEOUT_S:.0f} s.") from None
    finally:
        if process.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    if process.returncode == 0:
        return action == "status"
    lines = [line for line in output.decode(errors="replace").splitlines() if line.strip()]
    # Wrong arguments give the same exit code.
    if (action, process.returncode) == ("status", _STATUS_IS_OFF) and "Status: OFF" in lines:
        return False
    errors = [line.partition("ERROR: ")[2] for line in lines if "ERROR: " in line]
    cause = next(iter(errors or lines[-1:]), f"exit code {process.returncode}")
    raise BmcFailure(f"{bmc.agent} says: {cause.replace(password, '*')[:MAX_CAUSE_LENGTH]}")


async def is_alive(address: str, port: int) -> bool:
    """A refusal counts, as only a running kernel sends one. So does being this very machine.

    It raises Unavailable if this node could not try, which shows neither life nor death.
    """
    if any(own.address == address for nic in psutil.net_if_addrs().values() for own in nic):
        return True
    try:
        _, writer = await asyncio.wait_for(asyncio.open_connection(address, port), KNOCK_TIMEOUT_S)
    except ConnectionError:
        return True
    except OSError as error:
        if isinstance(error, TimeoutError) or error.errno == errno.EHOSTUNREACH:
            return False
        raise Unavailable(f"This node cannot try {address}: {error.strerror}.") from None
    writer.close()
    return True
