"""A lab, driven by the `skerry` command, and a plain HTTP client to set it up with."""

import http.client
import json
import subprocess
import urllib.parse
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple


class CouldNotRun(Exception):
    """The set-up failed, so there is no verdict."""


class Reply(NamedTuple):
    status: int
    body: Any
    headers: Any


def need(is_met: bool, why: str) -> None:
    if not is_met:
        raise CouldNotRun(" ".join(why.split())[:400])


def run_command(*args: object, **options: Any) -> str:
    words = [str(arg) for arg in args]
    done = subprocess.run(words, capture_output=True, text=True, **options)
    need(
        done.returncode == 0, f"{' '.join(words[:3])} failed: {(done.stdout + done.stderr)[-160:]}"
    )
    return done.stdout


def at_once(work: Callable, items: Sequence) -> list:
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(work, items))


def request(url: str, method: str, body: Any = None, headers: dict | None = None) -> Reply:
    parts = urllib.parse.urlsplit(url)
    need(
        parts.hostname == "localhost" or parts.hostname.startswith("127."),
        f"{url} is not on this machine",
    )
    link = http.client.HTTPConnection(parts.netloc, timeout=12)
    try:
        data = None if body is None else json.dumps(body).encode()
        target = f"{parts.path}?{parts.query}" if parts.query else parts.path
        link.request(method, target, data, {"Content-Type": "application/json", **(headers or {})})
        reply = link.getresponse()
        text = reply.read()
        is_json = text and "json" in reply.headers.get("Content-Type", "")
        return Reply(reply.status, json.loads(text) if is_json else text.decode(), reply.headers)
    except (OSError, http.client.HTTPException) as error:
        return Reply(0, repr(error), {})
    finally:
        link.close()


class Lab:
    def __init__(self, skerry: Path, folder: Path) -> None:
        self.skerry, self.dir = skerry, folder / "lab"

    def start(self, *flags: object) -> None:
        self.do("up", *flags)
        self.read_sites()
        admin = self.cluster()["admin"]
        self.admin = User(self, admin["username"], admin["password"], admin["project"])
        self.image = self.admin("GET", "/image/v2/images", want=200).body["images"][0]["id"]

    def stop(self) -> None:
        """Ends whatever runs, also of a lab that did not come up."""
        subprocess.run([self.skerry, "lab", "down", "--dir", self.dir], capture_output=True)

    def read_sites(self) -> None:
        self.sites = self.cluster()["sites"]

    def cluster(self) -> dict:
        return json.loads((self.dir / "cluster.json").read_text())

    def do(self, *args: object) -> str:
        return run_command(self.skerry, "lab", *args, "--dir", self.dir, cwd=self.dir.parent)

    def url(self, site: int) -> str:
        return self.sites[site]["api"][0].rstrip("/")


class User:
    def __init__(self, lab: Lab, name: str, password: str, project: str, site: int = 0) -> None:
        self.lab, self.login = lab, (name, password, project)
        domain = {"domain": {"id": "default"}}
        user = {"name": name, "password": password, **domain}
        auth = {
            "identity": {"methods": ["password"], "password": {"user": user}},
            "scope": {"project": {"name": project, **domain}},
        }
        reply = request(lab.url(site) + "/identity/v3/auth/tokens", "POST", {"auth": auth})
        need(reply.status == 201, f"login gave {reply.status} {reply.body}")
        self.token = reply.headers["X-Subject-Token"]

    def __call__(
        self, method: str, path: str, body: Any = None, at: int = 0, want: int | None = None
    ) -> Reply:
        """`at` is a site's number. A path is the compute API's unless it names another service."""
        is_whole = path.startswith(("/identity", "/image/", "/network", "/volume/", "/fleet"))
        url = self.lab.url(at) + ("" if is_whole else "/compute/v2.1") + path
        headers = {"X-Auth-Token": self.token, "OpenStack-API-Version": "compute 2.79"}
        reply = request(url, method, body, headers)
        need(
            want in (None, reply.status),
            f"{method} {path} gave {reply.status}, not {want}: {reply.body}",
        )
        return reply

    def launch(self, flavor: str, site: int, at: int, want: int) -> Reply:
        server = {
            "name": "vm",
            "flavorRef": flavor,
            "imageRef": self.lab.image,
            "networks": "none",
            "availability_zone": self.lab.sites[site]["name"],
        }
        return self("POST", "/servers", {"server": server}, at, want)
