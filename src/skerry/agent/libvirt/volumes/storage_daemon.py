"""One `qemu-storage-daemon`. It outlives its agent, so all that is known of it is in its directory.

Its monitor reads a pipe and writes to a file, so an agent that was away misses none of its events.
"""

import asyncio
import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

from skerry.agent.driver import GuestFailure

PROGRAM = "qemu-storage-daemon"
ANSWER_WITHIN_S, LOOK_EVERY_S = 3.0, 0.001
_SCRIPT = f'echo $$ >pid; exec {PROGRAM} --chardev pipe,id=q,path=qmp --monitor q "$@" >errors 2>&1'
# GnuTLS would choose ChaCha20, which is several times slower on a server's CPU.
_SERVER_TLS = (
    "tls-creds-psk,id=tls,dir=.,endpoint=server,"
    "priority=NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM"
)
# RFC 7919's ffdhe2048. QEMU would spend seconds on making a group of its own.
_DH_GROUP = """-----BEGIN DH PARAMETERS-----
MIIBCAKCAQEA//////////+t+FRYortKmq/cViAnPTzx2LnFg84tNpWp4TZBFGQz
+8yTnc4kmz75fS/jY2MMddj2gbICrsRhetPfHtXV/WVhJDP1H18GbtCFY2VVPe0a
87VXE15/V8k1mE8McODmi3fipona8+/och3xWKE2rec1MKzKT0g6eXq8CrGCsyT7
YdEIqUuyyOP7uWrat2DX9GgdT0Kj3jlN9K5W7edjcrsZCwenyO4KbXCeAvzhzffi
7MA0BM0oNC9hkXL+nOmFg/+OTxIy7vKBg8P+OxtMb61zO7X8vC7CIAXFjvGDfRaD
ssbzSibBsu/6iGtCOGEoXJf//////////wIBAg==
-----END DH PARAMETERS-----
"""


class StorageDaemon:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._pid, self._said = directory / "pid", directory / "qmp.out"

    async def start(self, listener: socket.socket, keys: dict[str, str]) -> None:
        """In place of any that runs. It serves NBD there, and over TCP only to holders of a key."""
        await self.kill()
        self.directory.mkdir(0o700)
        lines = (f"{name}:{key}\n" for name, key in keys.items())
        (self.directory / "keys.psk").write_text("".join(lines))
        (self.directory / "dh-params.pem").write_text(_DH_GROUP)
        os.mkfifo(self.directory / "qmp.in")
        self._said.touch()
        options = ["--nbd-server", f"addr.type=fd,addr.str={listener.fileno()}"]
        if listener.family != socket.AF_UNIX:
            options = ["--object", _SERVER_TLS, *options]
            options[-1] += ",tls-creds=tls"
        with self._pid.open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # The daemon inherits it, and holds it until it ends.
            command = "setsid", "--fork", "sh", "-c", _SCRIPT, "sh", *options
            inherited = lock.fileno(), listener.fileno()
            subprocess.run(command, cwd=self.directory, pass_fds=inherited, input=b"")
        await self.ask("qmp_capabilities")

    async def export(self, node: str, name: str, **options: bool) -> None:
        await self.ask(
            "block-export-add", type="nbd", id=node, node_name=node, name=name, **options
        )

    @property
    def is_running(self) -> bool:
        try:
            with self._pid.open() as lock:
                fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    async def kill(self) -> None:
        """Once this has returned, no write of that daemon's can reach a file."""
        while self.is_running:
            with suppress(ValueError, OSError):
                os.kill(int(self._pid.read_text()), signal.SIGKILL)
            await asyncio.sleep(2 * LOOK_EVERY_S)
        shutil.rmtree(self.directory, ignore_errors=True)

    async def ask(self, command: str, **arguments: Any) -> None:
        named = {name.replace("_", "-"): value for name, value in arguments.items()}
        number = len(self._messages())
        with (self.directory / "qmp.in").open("r+b", buffering=0) as pipe:
            pipe.write(json.dumps({"execute": command, "arguments": named, "id": number}).encode())
            reply = await self.await_message("id", number)
        if "error" in reply:
            raise GuestFailure(f"{PROGRAM} refuses {command}: {reply['error'].get('desc')}")

    async def await_message(self, field: str, value: object) -> Any:
        deadline = (now := asyncio.get_running_loop().time)() + ANSWER_WITHIN_S
        while not (found := [each for each in self._messages() if each.get(field) == value]):
            if not self.is_running:
                cause = (self.directory / "errors").read_text(errors="replace").strip()[-200:]
                raise GuestFailure(f"{PROGRAM} has ended. {cause}")
            if now() > deadline:
                raise GuestFailure(f"{PROGRAM} does not answer.")
            await asyncio.sleep(LOOK_EVERY_S)
        return found[0]

    def events(self, name: str) -> list[Any]:
        return [each["data"] for each in self._messages() if each.get("event") == name]

    def _messages(self) -> list[Any]:
        return [json.loads(line) for line in self._said.read_bytes().split(b"\n")[:-1]]
