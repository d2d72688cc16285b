"""What tests of real guests share: a web server on loopback, and a look at what really runs."""

import hashlib
import http.server
import os
import threading
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest

from skerry.compute.agents.protocol import ImageSource
from skerry.lab.real_guests import socket_in, why_no_real_guests
from skerry.lab.switches import why_no_switches
from tests.lab.waiting import eventually


def need_real_guests():
    skip_for(why_no_real_guests())


def need_networks():
    skip_for(why_no_switches())


def skip_for(lack):
    if lack:
        (pytest.fail if os.environ.get("SKERRY_NEED_LIBVIRT") else pytest.skip)(lack)


def qemus(ancestor_pid, server_id=""):
    """The emulators below that process, whatever libvirt believes."""
    found = []
    for process in psutil.Process(ancestor_pid).children(recursive=True):
        try:
            words = process.cmdline()
        except psutil.NoSuchProcess:
            continue
        if "-uuid" in words and server_id in words[words.index("-uuid") + 1]:
            found.append(process)
    return found


@contextmanager
def daemon_dead(machine_pid):
    """Kill libvirtd, and keep the shell that restarts it from doing so meanwhile."""
    (shell,) = psutil.Process(machine_pid).children()
    (daemon,) = (child for child in shell.children() if child.name() == "libvirtd")
    socket = socket_in(Path(shell.cwd()))
    shell.suspend()
    daemon.kill()
    eventually(lambda: daemon.status() == psutil.STATUS_ZOMBIE)
    socket.unlink()
    try:
        yield
    finally:
        shell.resume()
        eventually(socket.exists)


def domains_at(socket: Path):
    """For looking at libvirt, and for changing it behind the driver's back."""
    from skerry.agent.libvirt.domains import Domains
    from skerry.agent.libvirt.settings import LibvirtSettings

    return Domains(LibvirtSettings(socket=socket))


class ImageServer(http.server.ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.replies, self.asked, self.bytes_sent = {}, [], 0
        # It sends at most so many bytes in a reply, and then waits for `go_on` before it hangs up.
        self.most_bytes, self.go_on, self.resumes = None, threading.Event(), False
        self.go_on.set()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def offer(self, data, disk_format="raw", status=200, headers=None):
        digest = hashlib.sha256(data).hexdigest()
        headers = {"Content-Length": len(data)} if headers is None else headers
        self.replies[f"/{digest}"] = status, headers, data
        return ImageSource(f"http://127.0.0.1:{self.server_port}/{digest}", digest, disk_format)


class _Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.asked.append(self.path)
        status, headers, data = self.server.replies[self.path]
        if self.server.resumes and (asked := self.headers.get("Range")):
            data = data[int(asked.removeprefix("bytes=").rstrip("-")) :]
            status, headers = (206 if data else 416), {"Content-Length": len(data)}
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(sent := data[: self.server.most_bytes])
        self.server.bytes_sent += len(sent)
        if sent != data:
            self.server.go_on.wait()

    def log_message(self, *_):
        pass
