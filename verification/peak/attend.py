"""Copies one machine's hypervisors' records, and brings the machine back when it has lost power.

It keeps touching a file on a disk that loses nothing. If it finds that file when it starts, then
the file's time is when the power went.
"""

import asyncio
import os
import signal
import time
from pathlib import Path

from skerry.lab import launch
from skerry.lab.chaos.guests import GuestsCopy, copying
from skerry.lab.chaos.history import Episode, History, Outage
from skerry.lab.chaos.levers import Levers
from skerry.lab.control import Lab
from skerry.lab.plan import Plan
from skerry.runtime.errors import SkerryError
from verification.peak.inflict import Log

PULSE_EVERY_S = 0.02


async def attend_machine(lab: Lab, machine: int, out: Path, log_path: Path) -> None:
    pulse, stop = out / "pulse", asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    copies = [
        GuestsCopy(lab.folder.data_dir(p.name) / "guests.jsonl", History(out).guests_path(p.site))
        for p in Plan.load(lab.folder).on_machine(machine)
        if p.role == "agent"
    ]
    if pulse.exists():
        for copy in copies:
            copy.carry_on()
    else:
        pulse.write_text(" ".join(lab.cuts))
    async with copying(copies):
        if not lab.is_running:
            await _come_back(lab, machine, pulse, log_path)
        while not stop.is_set():
            os.utime(pulse)
            await asyncio.sleep(PULSE_EVERY_S)
    pulse.unlink()


async def _come_back(lab: Lab, machine: int, pulse: Path, log_path: Path) -> None:
    log, began = Log.load(log_path), pulse.stat().st_mtime
    try:
        await asyncio.to_thread(launch.after_power_loss, lab, machine, pulse.read_text().split())
        ended = time.time()
        log.power_losses += [Outage(p.name, "kill", began, ended) for p in lab.processes()]
        log.episodes.append(Episode("power_loss", f"machine-{machine}", began, ended))
        await Levers(lab, time.time).wait_until_healthy([])
    except SkerryError as error:
        log.failures.append(f"after a power loss: {error}")
    log.save(log_path)
