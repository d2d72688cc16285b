"""How many pages of an emulated guest's memory plain QEMU loses in a live migration.

    python benchmarks/emulated_migration.py

QEMU before 9.0 misses writes to memory whose size is a multiple of 256 KB, unless the guest is
stopped first (journal/bugs/emulated-guest-lost-memory.md).
"""

import argparse
import json
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

# A boot sector that counts in 16 pages for ever.
COUNTS = bytes.fromhex("fa b80010 8ed8 31db 66ff07 81c30010 ebf7").ljust(510, b"\0") + b"\x55\xaa"
PAGE = 4096


class Qemu:
    def __init__(self, held, folder, size, *more):
        own, theirs = map(held.enter_context, socket.socketpair())
        options = f"""-accel tcg -m {size} -display none -nic none -mon q,mode=control
            -chardev socket,id=q,fd={theirs.fileno()} -drive file=boot,format=raw,snapshot=on"""
        command = "qemu-system-x86_64", *options.split(), *more
        process = subprocess.Popen(command, cwd=folder, pass_fds=[theirs.fileno()])
        held.callback(held.enter_context(process).kill)
        self._folder, self._line = folder, held.enter_context(own.makefile("rwb"))
        self._line.readline()
        self("qmp_capabilities")

    def __call__(self, command, **arguments):
        named = {name.replace("_", "-"): value for name, value in arguments.items()}
        self._line.write(json.dumps({"execute": command, "arguments": named}).encode())
        self._line.flush()
        while "event" in (reply := json.loads(self._line.readline())):
            pass
        return reply["return"]

    def pages(self):
        self("pmemsave", val=16 * PAGE, size=16 * PAGE, filename="memory")
        memory = (self._folder / "memory").read_bytes()
        return [memory[at : at + PAGE] for at in range(0, len(memory), PAGE)]


def pages_lost(folder, size, stops_first):
    with ExitStack() as held:
        source = Qemu(held, folder, size)
        target = Qemu(held, folder, size, "-S", "-incoming", "unix:lane")
        while not any(source.pages()[0]):
            time.sleep(0.1)
        source("migrate-set-parameters", downtime_limit=1, max_bandwidth=1 << 20)
        if stops_first:
            source("stop")
        source("migrate", uri="unix:lane")
        time.sleep(2)
        # One whose writes are seen would never be caught up with.
        source("migrate-set-parameters", downtime_limit=1000)
        while any(each("query-migrate").get("status") != "completed" for each in (source, target)):
            time.sleep(0.01)
        return sum(a != b for a, b in zip(source.pages(), target.pages(), strict=True))


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--rounds", type=int, default=5)
    rounds = range(parser.parse_args().rounds)
    with tempfile.TemporaryDirectory() as name:
        (Path(name) / "boot").write_bytes(COUNTS.ljust(1 << 20, b"\0"))
        for size, stops_first in ("131072K", False), ("131080K", False), ("131072K", True):
            lost = [pages_lost(Path(name), size, stops_first) for _ in rounds]
            print(f"{size}, {'stopped' if stops_first else 'running'}: {lost} of 16 pages differ")


if __name__ == "__main__":
    main()
