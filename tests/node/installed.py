"""A fleet of one site, installed on loopback with the manual's commands and served over HTTPS."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from skerry.lab.catalog import IMAGES, add_catalog
from skerry.lab.client import SERVERS, Client
from skerry.lab.reservations import held_port
from skerry.node.config import NodeConfig, load_config
from skerry.node.process import boot_memory_path
from skerry.runtime.errors import Unavailable
from tests.lab.waiting import eventually

NODES = [f"oslo/node-{n}" for n in (1, 2, 3)]
MACHINES = [*NODES, *(f"north/node-{n}" for n in (1, 2, 3)), "oslo-host-01"]
MAIN = "from skerry.cli import main; main()"


class Installed:
    """Each program runs `prelude` first, with `environment` added to its own.

    A `{}` in the host is replaced by a number, which gives each address a name of its own.
    """

    def __init__(self, path: Path, stack: ExitStack, host: str = "127.0.0.1") -> None:
        self.path, self._stack = path, stack
        self.prelude, self.environment = "pass", {}
        self.processes: dict[str, subprocess.Popen] = {}
        self._free = [f"{host.format(number)}:{held_port()}" for number in range(10)]
        self.apis = [f"https://{self._free.pop()}" for _ in NODES]
        stack.callback(self.power_off)

    def install(self) -> None:
        rows = ["site,region,kind,name,address,api,vcpus,ram_mb,disk_gb"]
        for n, api in enumerate(self.apis, start=1):
            rows.append(f"oslo,north,node,node-{n},{self._free.pop()},{api},,,")
            rows.append(f"oslo,north,region node,node-{n},{self._free.pop()},,,,")
        rows.append("oslo,north,host,oslo-host-01,,,64,262144,2000")
        (self.path / "inventory.csv").write_text("\n".join(rows))
        self.environment["SKERRY_ENROL_ADDRESS"] = self._free.pop()
        self.skerry("fleet", "create", "inventory.csv")
        self.start("serve", "fleet", "serve")
        for name, token in json.loads(self.skerry("fleet", "token", "--all", "--json")).items():
            command = "enrol", name, "--driver", "fake"
            eventually(lambda command=command, token=token: self.skerry(*command, typed=token))
            if "/" in name:
                config = load_config(self.path / name / "skerry.toml", NodeConfig)
                self._stack.callback(boot_memory_path(config).unlink)
        self.power_on()
        eventually((self.path / "fleet" / "admin-created").exists)
        _kill(self.processes.pop("serve"))

    def power_on(self) -> None:
        for name in MACHINES:
            self.start(name, "node" if "/" in name else "agent", "run", f"{name}/skerry.toml")
        eventually(lambda: self.skerry("fleet", "status"))

    def power_off(self) -> None:
        while self.processes:
            _kill(self.processes.popitem()[1])

    def skerry(self, *words: str, typed: str = "") -> str:
        return self.python(MAIN, *words, typed=typed)

    def boot(self, api: str, authority: str = "fleet/api-authority.crt") -> str:
        """By a client with the fleet's own clock. Returns the URL that the catalog gave it."""
        code = "from tests.node.installed import boot; boot(*sys.argv[1:])"
        root = str(Path(__file__).parents[2])
        return self.python(f"import sys; sys.path.append({root!r}); {code}", api, authority).strip()

    def log(self, name: str) -> Path:
        return self.path / f"{name.replace('/', '.')}.log"

    def python(self, code: str, *words: str, typed: str = "") -> str:
        done = subprocess.run(
            **self._program(code, words), input=typed, capture_output=True, text=True
        )
        if done.returncode:
            raise Unavailable(done.stdout + done.stderr)
        return done.stdout

    def start(self, name: str, *words: str) -> None:
        with self.log(name).open("ab") as log:
            self.processes[name] = subprocess.Popen(**self._program(MAIN, words), stderr=log)

    def _program(self, code: str, words: tuple[str, ...]) -> dict:
        command = [sys.executable, "-c", f"{self.prelude}\n{code}", *words]
        return {"args": command, "cwd": self.path, "env": os.environ | self.environment}


def boot(api: str, authority: str) -> None:
    password = Path("fleet/admin-password").read_text().strip()
    admin = eventually(lambda: Client(api, authority).log_in("admin", password, "admin"))
    add_catalog(admin, "a password")

    def launch():
        """Refused until the site has the catalog, and its host has registered."""
        reply = admin.launch("vm", "c1", IMAGES["cirros"], "oslo").expect(202, 400, 409, 503)
        return reply if reply.status == 202 else None

    path = f"{SERVERS}/{eventually(launch).json['server']['id']}"
    eventually(lambda: admin.get(path).expect(200).json["server"]["status"] == "ACTIVE")
    services = admin.get("/identity/v3/auth/catalog").expect(200).json["catalog"]
    print(next(s for s in services if s["type"] == "compute")["endpoints"][0]["url"])


def _kill(process: subprocess.Popen) -> None:
    process.kill()
    process.wait()
