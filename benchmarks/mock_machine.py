"""What a site sees of a real machine, on loopback: a port that answers, and a BMC.

The BMC is pyghmi's IPMI server or sushy-tools' Redfish emulator, in a process of its own.
"""

import shutil
import socket
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from importlib.util import find_spec
from pathlib import Path
from uuid import UUID

import psutil

USER, PASSWORD = "lab", '"lab only" #1'
SYSTEM = "00000000-0000-4000-8000-000000000001"


def lacking():
    programs = ("fence_ipmilan", "fence_redfish", "ipmitool", "openssl")
    return [name for name in programs if not shutil.which(name, path="/usr/sbin:/usr/bin")] + [
        name for name in ("pyghmi", "sushy_tools") if not find_spec(name)
    ]


class MockMachine(ExitStack):
    def __init__(self, folder, kind):
        """`kind` is "ipmi", "redfish", or "stuck" for an IPMI BMC that obeys and stays on. A
        "nameless" one gives no UUID."""
        super().__init__()
        folder.mkdir(parents=True)
        self._folder, self._is_hung = folder, False
        # Not 127.0.0.1, which a node takes for its own machine.
        self._door = self.enter_context(socket.create_server(("127.0.0.2", 0), backlog=8))
        self._door.settimeout(0.05)
        self._doorman = threading.Thread(target=self._answer, daemon=True)
        self._doorman.start()
        self.callback(setattr, self, "_is_hung", True)
        (folder / "password").write_text(PASSWORD + "\n")
        command, agent, options = self._redfish() if kind == "redfish" else self._ipmi(kind)
        with (folder / "bmc.log").open("wb") as log:
            self.bmc = self.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.callback(self.bmc.kill)
        options |= {"ip": "127.0.0.1", "ipport": self._port_of_bmc(), "username": USER}
        self.words = [
            *("--agent", agent, "--password-file", str(folder / "password")),
            *("--probe", "{}:{}".format(*self._door.getsockname())),
            *(f"--option={name}={value}" for name, value in options.items()),
        ]

    @property
    def was_told_off(self):
        told = ("told to power off", "ComputerSystem.Reset")
        return any(words in (self._folder / "bmc.log").read_text() for words in told)

    def hang(self):
        """A port whose queue is full ignores new connections, as a dead machine does."""
        self._is_hung = True
        self._doorman.join()
        with suppress(TimeoutError):
            while True:
                self.enter_context(socket.create_connection(self._door.getsockname(), 0.2))

    def _answer(self):
        while not self._is_hung:
            with suppress(OSError):
                self._door.accept()[0].close()

    def _port_of_bmc(self):
        while self.bmc.poll() is None:
            for bound in psutil.Process(self.bmc.pid).net_connections():
                if bound.laddr and bound.laddr.ip.endswith("127.0.0.1") and bound.laddr.port:
                    return bound.laddr.port
            time.sleep(0.05)
        raise RuntimeError((self._folder / "bmc.log").read_text())

    def _ipmi(self, kind):
        return [sys.executable, __file__, kind], "fence_ipmilan", {"lanplus": 1, "cipher": 3}

    def _redfish(self):
        import bcrypt

        key, certificate, users, config = (
            self._folder / n for n in ("key", "crt", "users", "conf")
        )
        request = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=bmc"]
        subprocess.run(
            [*request, "-keyout", key, "-out", certificate], capture_output=True, check=True
        )
        users.write_text(f"{USER}:{bcrypt.hashpw(PASSWORD.encode(), bcrypt.gensalt(4)).decode()}\n")
        settings = {
            "STATE_DIR": str(self._folder / "state"),
            "AUTH_FILE": str(users),
            "FAKE_SYSTEMS": [{"uuid": SYSTEM, "name": "host", "power_state": "On", "nics": []}],
            "LISTEN_IP": "127.0.0.1",
            "LISTEN_PORT": 0,
            "SSL_CERT": str(certificate),
            "SSL_KEY": str(key),
        }
        config.write_text("".join(f"SUSHY_EMULATOR_{k} = {v!r}\n" for k, v in settings.items()))
        command = [Path(sys.executable).with_name("sushy-emulator"), "--fake", "--config", config]
        options = {"systems_uri": f"/redfish/v1/Systems/{SYSTEM}", "ssl_insecure": 1}
        return command, "fence_redfish", options


def serve_ipmi(kind):
    from pyghmi.ipmi.bmc import Bmc

    class Switch(Bmc):
        power = "on"

        def get_power_state(self):
            return self.power

        def get_system_guid(self):
            return super().get_system_guid() if kind == "nameless" else UUID(SYSTEM)

        def power_off(self):
            print("told to power off", flush=True)
            self.power = "on" if kind == "stuck" else "off"

    switch = Switch({USER: PASSWORD}, port=0, address="::ffff:127.0.0.1")
    switch.port = switch.serversocket.getsockname()[1]  # It finds its sessions by this.
    switch.listen()


if __name__ == "__main__":
    serve_ipmi(sys.argv[1])
