"""Makes a lab's nodes and its load note when each step of a launch begins and ends.

See `show.py`. It works with 0.6.0 too, and skips the steps that a version lacks.
"""

import atexit
import inspect
import json
import os
import sys
from functools import wraps
from importlib import import_module
from pathlib import Path
from time import monotonic, thread_time

STEPS = """
api.server:_Connection.data_received api.gateway:Gateway.handle api.gateway:Gateway._serve
identity.tokens:Tokens._verify identity.tokens:Tokens._check_afresh
directory.standing:Standing.ask
directory.acceptance:Acceptance.require compute.service:Compute.launch
store.routing:RoutingStore.write store.routing:RoutingStore._serve_forwarded
store.routing:RoutingStore._serve_batch compute.launch:Launches.launch_once
compute.launching.placement:Scheduler.choose store.leadership:Leadership.propose
store.transactions:Transactions._ring_for_riders store.replica:Replica._woken
store.replica:Replica._receive store.writer:LogWriter.start store.writer:LogWriter._finish
store.replica:Replica._apply store.replica:Replica._review store.feeds:Feeds.notify
net.server:Server._send_reply net.dialer:Dialer.adopt api.gateway:Gateway._finish
api.server:_Connection._respond lab.bench.calls:Calls.launch lab.bench.client:Endpoint._call
lab.bench.calls:Calls._time_by_company
"""
DETAILS = {
    "Gateway.handle": lambda _, request, *__: request.method,
    "Gateway._finish": lambda _, visit, *__: visit.request.method,
    "Replica._receive": lambda _, peer, message: type(message).__name__,
    "Server._send_reply": lambda _, channel, envelope, *__: envelope.method,
    "Calls.launch": lambda _, books, site, size, entry, due, *__: [site, entry, due],
    "Calls._time_by_company": lambda _, burst, due, ms, outcome: [burst.size, due, ms, outcome],
    "Endpoint._call": lambda _, method, *__: method,
}
WRITE_EVERY_S = 3.0
events, written_at = [], monotonic()


def write():
    global written_at
    name = Path("/proc/self/comm").read_text().strip()
    with open(f"{os.environ['LAUNCH_PATH']}/{os.getpid()}", "a") as file:
        print(json.dumps([name, events]), file=file)
    events.clear()
    written_at = monotonic()


def noting(step, function):
    detail = DETAILS.get(step, lambda *_: "")

    @wraps(function)
    def plain(*given, **named):
        began, used = monotonic(), thread_time()
        try:
            return function(*given, **named)
        finally:
            events.append((began, monotonic(), thread_time() - used, step, detail(*given)))
            if began > written_at + WRITE_EVERY_S:
                write()

    @wraps(function)
    async def waiting(*given, **named):
        began = monotonic()
        try:
            return await function(*given, **named)
        finally:
            events.append((began, monotonic(), 0, step, detail(*given)))

    return waiting if inspect.iscoroutinefunction(function) else plain


if "-m" not in sys.orig_argv or "skerry" in " ".join(sys.orig_argv):
    atexit.register(write)
    for each in STEPS.split():
        module, step = each.split(":")
        owner, method = step.split(".")
        try:
            found = getattr(import_module(f"skerry.{module}"), owner)
            setattr(found, method, noting(step, getattr(found, method)))
        except (ImportError, AttributeError):
            pass
