"""What it costs a mostly idle event loop to get one kilobyte synced, by four routes.

The routes run at the same time, each in its own process. CPU that the kernel's own workers spend on
a process's behalf is not counted, which flatters the direct route.
"""

import asyncio
import ctypes
import mmap
import os
import resource
import struct
import tempfile
import time
from multiprocessing import Pool

import uvloop

from skerry.runtime.disk import DirectoryDisk

WRITES, PAUSE_S, PAGE = 500, 0.02, 4096
IO_URING_SETUP, IO_URING_ENTER, OP_WRITE, ALWAYS_IN_A_WORKER = 425, 426, 23, 16
SUBMISSIONS_OFFSET = 0x10000000


class Ring:
    """Just enough of io_uring for one write at a time."""

    def __init__(self) -> None:
        self._libc, parameters = ctypes.CDLL(None), ctypes.create_string_buffer(120)
        self._fd = self._libc.syscall(IO_URING_SETUP, 1, parameters)
        self._submit_tail = struct.unpack_from("I", parameters, 44)[0] // 4
        head, *_, self._completions = struct.unpack_from("6I", parameters, 80)
        self._complete_head = head // 4
        self._words = memoryview(mmap.mmap(self._fd, PAGE)).cast("I")
        self._submission = mmap.mmap(self._fd, 64, offset=SUBMISSIONS_OFFSET)
        self._page = mmap.mmap(-1, PAGE)
        self._address = ctypes.addressof(ctypes.c_char.from_buffer(self._page))
        asyncio.get_running_loop().add_reader(self._fd, self._complete)

    def write(self, fd: int, offset: int, length: int, flags: int) -> asyncio.Future[None]:
        fields = (OP_WRITE, flags, 0, fd, offset, self._address, length)
        struct.pack_into("BBHiQQI", self._submission, 0, *fields)
        self._words[self._submit_tail] += 1
        assert self._libc.syscall(IO_URING_ENTER, self._fd, 1, 0, 0, 0, 0) == 1
        self._done = asyncio.get_running_loop().create_future()
        return self._done

    def _complete(self) -> None:
        slot = self._completions + 16 * (self._words[self._complete_head] % 2)
        assert struct.unpack_from("i", self._words, slot + 8)[0] > 0
        self._words[self._complete_head] += 1
        self._done.set_result(None)


async def measure(route: str, home: str) -> str:
    disk, ring, data = DirectoryDisk(home), Ring(), bytes(1000)
    await disk.replace("log", [bytes(1 << 20)])
    direct = os.O_DIRECT if route == "io_uring, direct" else 0
    fd = os.open(f"{home}/log", os.O_WRONLY | os.O_DSYNC | direct)
    cpu, switches, took = time.process_time(), resource.getrusage(0).ru_nvcsw, []
    for offset in range(0, WRITES * len(data), len(data)):
        await asyncio.sleep(PAUSE_S)
        start = time.perf_counter()
        if route == "blocking the loop":
            os.pwrite(fd, data, offset)
        elif route == "thread":
            await disk.write_synced("log", offset, data)
        elif route == "io_uring":
            await ring.write(fd, offset, len(data), ALWAYS_IN_A_WORKER)
        elif direct:
            await ring.write(fd, offset // PAGE * PAGE, PAGE, 0)
        took.append(time.perf_counter() - start)
    cpu, switches = time.process_time() - cpu, resource.getrusage(0).ru_nvcsw - switches
    median_ms = sorted(took)[WRITES // 2] * 1e3
    return f"| {route} | {cpu / WRITES * 1e6:.0f} | {switches / WRITES:.1f} | {median_ms:.2f} |"


def run(route: str) -> str:
    with tempfile.TemporaryDirectory() as home:
        return uvloop.run(measure(route, home))


if __name__ == "__main__":
    routes = ["no write", "blocking the loop", "thread", "io_uring", "io_uring, direct"]
    print("| route | CPU, µs | sleeps | p50, ms |\n|---|---|---|---|")
    with Pool(len(routes)) as pool:
        print(*pool.map(run, routes, chunksize=1), sep="\n")
