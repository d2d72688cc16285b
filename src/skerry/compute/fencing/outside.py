"""Outside Skerry, fencing runs a fence agent, asks a BMC whose it is, and knocks at a machine."""

import asyncio
import errno
import http.client
import os
import re
import shutil
import signal
import ssl
import urllib.request
from asyncio.subprocess import PIPE, STDOUT
from contextlib import suppress
from typing import Literal
from uuid import UUID

import msgspec
import psutil

from skerry.models.fencing import Bmc
from skerry.runtime.errors import Unavailable

# The agents' own time-outs are shorter, except against a BMC that connects and says nothing.
AGENT_TIMEOUT_S = 45.0
KNOCK_TIMEOUT_S = 3.0
MAX_CAUSE_LENGTH = 300
_STATUS_IS_OFF = 2
REDFISH_TIMEOUT_S = 15.0
MAX_REDFISH_BYTES = 1 << 20
_GET_SYSTEM_GUID = "raw", "0x06", "0x37"
_IPMITOOL_FLAGS = {
    "ip": "H",
    "ipport": "p",
    "username": "U",
    "auth": "A",
    "cipher": "C",
    "privlvl": "L",
}
# What a fence agent takes for yes.
_YES = "1", "yes", "on", "true"

Action = Literal["status", "off"]


class BmcFailure(Exception):
    """The host's power is not known."""


class _System(msgspec.Struct):
    uuid: UUID | None = msgspec.field(name="UUID", default=None)


async def is_on_after(bmc: Bmc, password: str, action: Action) -> bool:
    # Not as arguments, which any user can read. The agent takes one pair of quotes off.
    options = bmc.options | {"password": password, "action": action}
    text = "".join(f'{name}="{value}"\n' for name, value in options.items())
    code, lines = await _run(bmc.agent, [], text, {"no_proxy": "*"})
    if code == 0:
        return action == "status"
    # Wrong arguments give the same exit code.
    if (action, code) == ("status", _STATUS_IS_OFF) and "Status: OFF" in lines:
        return False
    raise _failure(bmc.agent, code, lines, password)


async def system_uuid(bmc: Bmc, password: str) -> UUID | None:
    """Of the machine behind that BMC, in whichever order of bytes. None if it gives none."""
    if bmc.agent == "fence_redfish":
        return await asyncio.to_thread(_ask_redfish, bmc.options, password)
    given = bmc.options.items()
    flags = [f"-{_IPMITOOL_FLAGS[name]}{value}" for name, value in given if name != "lanplus"]
    interface = "lanplus" if bmc.options.get("lanplus", "").lower() in _YES else "lan"
    words = ["-I", interface, *flags, "-E", *_GET_SYSTEM_GUID]
    code, lines = await _run("ipmitool", words, "", {"IPMITOOL_PASSWORD": password})
    if code == 0:
        found = (line for line in lines if re.fullmatch(r"( [0-9a-f]{2}){16}", line))
        return next((UUID(bytes=bytes.fromhex(line)) for line in found), None)
    if any("cmd=0x37 rsp=0xc1" in line for line in lines):  # The command is optional.
        return None
    raise _failure("ipmitool", code, lines, password)


def _ask_redfish(options: dict[str, str], password: str) -> UUID | None:
    root = f"https://{options['ip']}:{options.get('ipport', 443)}"
    context = ssl.create_default_context()
    if options.get("ssl_insecure", "").lower() in _YES:
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    try:
        passwords = urllib.request.HTTPPasswordMgrWithPriorAuth()
        passwords.add_password(None, root, options["username"], password, is_authenticated=True)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=context),
            urllib.request.HTTPBasicAuthHandler(passwords),
        )
        with opener.open(root + options["systems_uri"], timeout=REDFISH_TIMEOUT_S) as reply:
            return msgspec.json.decode(reply.read(MAX_REDFISH_BYTES), type=_System).uuid
    except msgspec.ValidationError:
        return None
    except (OSError, ValueError, http.client.HTTPException, msgspec.DecodeError) as error:
        cause = str(error)[:MAX_CAUSE_LENGTH]
        raise BmcFailure(f"Cannot read the system's UUID from its BMC: {cause}") from None


async def _run(
    name: str, words: list[str], text: str, variables: dict[str, str]
) -> tuple[int | None, list[str]]:
    program = shutil.which(name) or shutil.which(name, path="/usr/sbin")
    if program is None:
        raise BmcFailure(
            f"{name} is not installed. Install fence-agents and ipmitool on the site's nodes."
        )
    try:
        process = await asyncio.create_subprocess_exec(
            program,
            *words,
            stdin=PIPE,
            stdout=PIPE,
            stderr=STDOUT,
            env=os.environ | variables,
            start_new_session=True,
        )
    except OSError as error:
        raise BmcFailure(f"Cannot run {name}: {error.strerror}.") from None
    try:
        output, _ = await asyncio.wait_for(process.communicate(text.encode()), AGENT_TIMEOUT_S)
    except TimeoutError:
        raise BmcFailure(f"{name} got no answer in {AGENT_TIMEOUT_S:.0f} s.") from None
    finally:
        if process.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    lines = output.decode(errors="replace").splitlines()
    return process.returncode, [line for line in lines if line.strip()]


def _failure(name: str, code: int | None, lines: list[str], password: str) -> BmcFailure:
    errors = [line.partition("ERROR: ")[2] for line in lines if "ERROR: " in line]
    cause = next(iter(errors or lines[-1:]), f"exit code {code}")
    return BmcFailure(f"{name} says: {cause.replace(password, '*')[:MAX_CAUSE_LENGTH]}")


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
