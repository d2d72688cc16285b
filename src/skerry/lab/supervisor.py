"""The parent of a lab's processes on one machine.

It imports everything once and forks, so a thousand nodes start quickly and share their code's
memory. It therefore has no threads and no event loop of its own to hand down. It restarts nothing
unasked, and its children die with it, so nothing outlives a lab.
"""

import contextlib
import ctypes
import gc
import os
import select
import shutil
import signal
import socket
import sys
import time
import traceback
from collections.abc import Iterable
from pathlib import Path
from typing import NoReturn

import msgspec

from skerry.lab import real_guests, sockets, switches
from skerry.lab.cluster_file import write_cluster_file
from skerry.lab.folder import Folder
from skerry.lab.orders import Act, Answer, Down, Order, Process, ReadPlan, Reserve
from skerry.lab.plan import Plan
from skerry.lab.reservations import Reservations
from skerry.lab.wan.control import open_relay, relay_name
from skerry.node import process as node
from skerry.node.config import NodeConfig, load_config
from skerry.runtime.errors import Conflict, Invalid, PackedError, SkerryError

CHECK_OWNER_EVERY_S = 2.0
_PR_SET_PDEATHSIG, _PR_SET_NAME = 1, 15
_SIGNALS = (signal.SIGCHLD, signal.SIGTERM, signal.SIGINT)


class Supervisor:
    def __init__(self, folder: Folder, machine: int, owner: int) -> None:
        self._folder, self._machine, self._owner = folder, machine, owner
        self._pid = os.getpid()
        self._libc = ctypes.CDLL(None)
        self._reservations = Reservations()
        self._plan: Plan | None = None
        self._processes: dict[str, Process] = {}
        self._of_host: dict[str, tuple[str, ...]] = {}
        self._by_pid: dict[int, Process] = {}
        self._marks: dict[str, Path] = {}
        self._socket_inode = 0
        self._is_changed = self._is_down = False

    def run(self) -> None:
        notices = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        notices.bind("")
        notices.setblocking(False)
        os.environ["NOTIFY_SOCKET"] = "@" + notices.getsockname()[1:].decode()
        signals, wakeup = socket.socketpair()
        wakeup.setblocking(False)
        signal.set_wakeup_fd(wakeup.fileno(), warn_on_full_buffer=False)
        for number in _SIGNALS:
            signal.signal(number, lambda *_: None)
        listener = sockets.listen(self._folder.supervisor)
        self._socket_inode = self._folder.supervisor.stat().st_ino
        try:
            while not self._is_down and self._is_wanted():
                ready, _, _ = select.select(
                    [listener, notices, signals], [], [], CHECK_OWNER_EVERY_S
                )
                if signals in ready and set(signals.recv(4096)) - {signal.SIGCHLD}:
                    break
                self._read_notices(notices)
                self._reap()
                if listener in ready:
                    sockets.answer(listener, self._respond)
                self._record()
        finally:
            self._down()

    def _is_wanted(self) -> bool:
        """A lab ends with its directory, and with the program that asked to own it."""
        return self._has_directory() and Path(f"/proc/{self._owner}").exists()

    def _has_directory(self) -> bool:
        """False once it has been removed, even if a new lab now stands in its place."""
        try:
            return self._folder.supervisor.stat().st_ino == self._socket_inode
        except OSError:
            return False

    def _respond(self, request: bytes) -> bytes:
        answer = Answer(self._pid)
        try:
            match msgspec.json.decode(request, type=Order):
                case Reserve(block, ports):
                    held = self._reservations.block(block)
                    answer.reserved = Reserve(held, self._reservations.ports(ports))
                case ReadPlan():
                    self._read_plan()
                case Act() as order:
                    answer.processes = self._named(order.names)
                    self._act(order.action, answer.processes)
                case Down():
                    self._down()
        except SkerryError as error:
            answer.error = PackedError.of(error)
        except (OSError, msgspec.DecodeError) as error:
            answer.error = PackedError.of(Invalid(f"The lab's supervisor failed: {error}."))
        self._record()
        return msgspec.json.encode(answer)

    def _read_plan(self) -> None:
        self._plan = Plan.load(self._folder)
        relays = [Process(relay_name(shard), "relay", "") for shard in range(self._plan.relays)]
        here = [Process(p.name, p.role, p.site) for p in self._plan.on_machine(self._machine)]
        if self._plan.settings.driver == "libvirt":
            here.append(Process(real_guests.IMAGE_SERVER, "images", ""))
            for agent in (p for p in self._plan.on_machine(self._machine) if p.role == "agent"):
                if real_guests.is_plugged_in(self._folder, agent.name):
                    here.append(Process(switches.name_at(agent.site), "switch", agent.site))
                here.append(Process(daemon := real_guests.daemon_of(agent), "libvirt", agent.site))
                self._of_host |= {host.name: (daemon, agent.name) for host in agent.hosts}
        for machine in self._plan.on_machine(self._machine):
            if len(machine.hosts) == 1:
                self._of_host.setdefault(machine.hosts[0].name, (machine.name,))
        for process in relays + here:
            self._processes.setdefault(process.name, process)
        self._is_changed = True

    def _named(self, names: list[str]) -> list[Process]:
        found: dict[str, Process] = {} if names else self._processes
        for name in names:
            if name in self._processes:
                found[name] = self._processes[name]
            elif name in self._of_host:
                found |= {part: self._processes[part] for part in self._of_host[name]}
            elif several := {
                p.name: p
                for p in self._processes.values()
                if name and name in (p.site, p.name.partition("/")[0])
            }:
                found |= several
            elif self._plan and name in self._plan.machine_of:
                machine = self._plan.machine_of[name]
                raise Invalid(f"{name} runs on machine {machine}. Give the command there.")
            else:
                raise Invalid(
                    f"The lab has no {name!r}. Nothing was done. Names look like site-001/node-1, "
                    "region-01/node-1 or site-001/agent; `skerry lab status` lists them."
                )
        return list(found.values())

    def _act(self, action: str, processes: list[Process]) -> None:
        running = [process for process in processes if process.pid]
        stopped = [process for process in processes if not process.pid]
        match action:
            case "kill":
                self._kill(running)
            case "pause" | "resume" if stopped:
                raise Conflict(f"{stopped[0].name} is not running. Nothing was done.")
            case "pause" | "resume":
                for process in running:
                    self._set_paused(process, action == "pause")
            case "reboot" if running:
                raise Conflict(f"{running[0].name} is running. Kill it first. Nothing was done.")
            case "start" | "reboot":
                for process in stopped:
                    self._start(process, rebooted=action == "reboot")

    def _start(self, process: Process, *, rebooted: bool) -> None:
        if process.role in ("site", "region"):
            config = load_config(self._folder.config(process.name), NodeConfig)
            self._marks[process.name] = node.boot_memory_path(config)
            if rebooted:
                self._marks[process.name].unlink(missing_ok=True)
        # What is frozen is never written to by a child's collector, so its pages stay shared.
        gc.freeze()
        pid = os.fork()
        if pid == 0:
            self._become(process)
        process.pid, process.state, process.exit_code = pid, "starting", None
        self._by_pid[pid] = process
        self._is_changed = True

    def _become(self, process: Process) -> NoReturn:
        try:
            signal.set_wakeup_fd(-1)
            for number in _SIGNALS:
                signal.signal(number, signal.SIG_DFL)
            self._libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            self._libc.prctl(_PR_SET_NAME, process.name.replace("node-", "n").encode())
            flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
            log = os.open(self._folder.log(process.name), flags, 0o600)
            os.dup2(log, 1)
            os.dup2(log, 2)
            os.closerange(3, os.sysconf("SC_OPEN_MAX"))
            if os.getppid() == self._pid:
                self._run_child(process)
        except (SkerryError, OSError) as error:
            print(f"Error: {error}", file=sys.stderr, flush=True)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)

    def _run_child(self, process: Process) -> None:
        if process.role == "relay":
            relay = open_relay(self._folder, int(process.name.rpartition("-")[2]) - 1)
            node.notify(node.READY)
            relay.run()
        elif process.role == "images":
            assert self._plan is not None
            real_guests.serve_images(self._folder, self._plan.block)
        elif process.role == "libvirt":
            real_guests.run_libvirt(self._folder, process.name, process.site)
        elif process.role == "switch":
            switches.run_switch(self._folder, process.site)
        elif process.role == "agent":
            node.run_agent(self._folder.config(process.name))
        else:
            node.run_node(self._folder.config(process.name))

    def _read_notices(self, notices: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                state, _, pid = notices.recv(256).decode(errors="replace").partition("\nMAINPID=")
                if process := self._by_pid.get(int(pid) if pid.isdecimal() else 0):
                    process.state = "running"
                    process.attached |= state == node.ATTACHED

    def _set_paused(self, process: Process, paused: bool) -> None:
        assert process.pid is not None
        os.kill(process.pid, signal.SIGSTOP if paused else signal.SIGCONT)
        stat = Path(f"/proc/{process.pid}/stat")
        while paused and stat.read_text().rpartition(") ")[2][0] not in "TtZ":
            time.sleep(0.001)
        process.paused = paused

    def _kill(self, processes: Iterable[Process]) -> None:
        pids = [process.pid for process in processes if process.pid]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:
            self._note(*os.waitpid(pid, 0))

    def _reap(self) -> None:
        """Also notices signals that somebody sent to a pid from cluster.json."""
        while self._by_pid:
            pid, status = os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)
            if pid == 0:
                return
            self._note(pid, status)

    def _note(self, pid: int, status: int) -> None:
        process = self._by_pid[pid]
        process.paused = os.WIFSTOPPED(status)
        if os.WIFEXITED(status) or os.WIFSIGNALED(status):
            del self._by_pid[pid]
            process.pid, process.state, process.attached = None, "stopped", False
            process.exit_code = os.waitstatus_to_exitcode(status)
            self._is_changed = True

    def _record(self) -> None:
        if self._is_changed and self._plan and self._has_directory():
            supervisor_pid = None if self._is_down else self._pid
            write_cluster_file(self._folder, self._plan, self._processes, supervisor_pid)
        self._is_changed = False

    def _down(self) -> None:
        """SIGKILL: a fleet has to survive that anyway, and there is nobody to hand over to."""
        if self._is_down:
            return
        self._is_down = self._is_changed = True
        self._kill(self._processes.values())
        self._reservations.release()
        self._record()
        if self._has_directory():
            shutil.rmtree(self._folder.run, ignore_errors=True)
        if not self._folder.run.exists():
            for mark in self._marks.values():
                mark.unlink(missing_ok=True)


if __name__ == "__main__":
    os.umask(0o077)
    node.allow_many_files()
    Supervisor(Folder(Path(sys.argv[1])), int(sys.argv[2]), int(sys.argv[3]) or os.getpid()).run()
