"""An operator at a lab: the real commands, each in a process of its own."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from skerry.lab.chaos.run import under_load
from skerry.lab.reservations import held_port
from tests.lab.real_fleet import RealFleet
from tests.lab.waiting import eventually

SKERRY = [sys.executable, "-P", "-m", "skerry"]


def free_address() -> str:
    return f"127.0.0.1:{held_port()}"


class Desk:
    def __init__(self, fleet: RealFleet, stack: contextlib.ExitStack) -> None:
        self.fleet, self.lab, self.folder = fleet, fleet.lab, fleet.lab.folder
        self._stack = stack
        self._environment = os.environ | {
            "SKERRY_FLEET": str(self.folder.fleet),
            "SKERRY_ENROL_ADDRESS": free_address(),
        }

    def attempt(self, *words: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
        command = [*SKERRY, *map(str, words)]
        done = subprocess.run(
            command, env=self._environment, input=stdin, text=True, capture_output=True
        )
        assert "Traceback" not in done.stderr, done.stderr
        return done

    def run(self, *words: object, status: int = 0) -> Any:
        done = self.attempt(*words, "--json")
        assert done.returncode == status, done.stdout + done.stderr
        return json.loads(done.stdout)

    def refusal(self, *words: object) -> str:
        done = self.attempt(*words)
        assert done.returncode != 0, done.stdout
        return done.stdout + done.stderr

    def spawn(self, *words: object, log: Path, **environment: str) -> subprocess.Popen[bytes]:
        environment = self._environment | environment
        with log.open("ab") as output:
            process = subprocess.Popen(
                [*SKERRY, *map(str, words)], env=environment, stdout=output, stderr=output
            )
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)
        return process

    @contextlib.contextmanager
    def token_for(self, name: str) -> Iterator[str]:
        log = self.folder.logs / "serve.log"
        log.write_text("")
        service = self.spawn("fleet", "serve", log=log)
        eventually(lambda: "listening" in log.read_text())
        yield self.run("fleet", "token", name)[name]
        service.kill()
        service.wait()

    def enrol(self, name: str) -> Path:
        """On a new machine, which takes the place of the lab's one of that name."""
        directory = self.folder.config(name).parent
        shutil.rmtree(directory, ignore_errors=True)
        with self.token_for(name) as token:
            done = self.attempt("enrol", directory, stdin=token)
        assert done.returncode == 0, done.stderr
        return self.folder.config(name)

    def rejoin(self, name: str) -> None:
        with self.token_for(name) as token:
            done = self.attempt("rejoin", self.folder.config(name), stdin=token)
        assert done.returncode == 0, done.stderr
        self.lab.kill(name)
        self.lab.start(name)

    def publish(self) -> None:
        eventually(lambda: self.attempt("fleet", "publish").returncode == 0)

    def until_well(self, group: str) -> None:
        eventually(lambda: self.attempt("group", "status", group).returncode == 0)

    def under_load(self, action: Callable[[], object], **options: Any) -> dict[str, int]:
        """Asserts that the clients' history is clean, and returns its counts."""
        verdict = under_load(self.folder.path, action, load=0.3, **options)
        print(verdict.findings.counts)
        assert verdict.is_clean, verdict
        return verdict.findings.counts
