"""Makes every node and worker of a lab write where its CPU went, each second. See `show.py`."""

import asyncio
import json
import os
import signal
import sys
import time
from collections import Counter
from mmap import mmap

from skerry.node import tuning
from skerry.runtime import charges, commons

start_charging = charges.start_sampling
stacks = Counter()
# Since the event loop last turned, and for the longest such time of this second.
turn, longest_turn = Counter(), Counter()


def stack_of(frame):
    # A signal is handled as a function begins, and that time was its caller's.
    if frame and frame.f_lineno == frame.f_code.co_firstlineno and frame.f_lasti < 12:
        frame = frame.f_back
    while frame and "runners" not in frame.f_code.co_filename:
        yield frame.f_code.co_qualname
        frame = frame.f_back


def end_turn():
    if turn.total() > longest_turn.total():
        longest_turn.clear()
        longest_turn.update(turn)
    turn.clear()


def write_span():
    with open(os.environ["LEADER_PROFILE"] + f"/{os.getpid()}-{os.getppid()}", "a") as file:
        print(json.dumps([round(time.monotonic()), stacks, longest_turn]), file=file)
    stacks.clear()
    longest_turn.clear()
    asyncio.get_running_loop().call_later(1.5 - (time.monotonic() + 0.5) % 1, write_span)


def start_sampling(charged):
    start_charging(charged)
    loop = asyncio.get_running_loop()
    charge, used_s = signal.getsignal(signal.SIGPROF), time.thread_time()

    def sample(_, frame):
        nonlocal used_s
        before_s, used_s = used_s, time.thread_time()
        stacks[stack := " ".join(stack_of(frame))] += used_s - before_s
        turn[stack] += used_s - before_s
        loop.call_soon_threadsafe(end_turn)
        charge()

    signal.signal(signal.SIGPROF, sample)
    signal.siginterrupt(signal.SIGPROF, False)
    write_span()


charges.start_sampling = start_sampling
without = os.environ.get("LEADER_PROFILE_WITHOUT", "").split()
if "huge-pages" in without:
    tuning.use_huge_pages = lambda: None
if "memos" in without:
    commons.Memo = lambda *_, memo=commons.Memo: memo(mmap(-1, 4096), 0)
if "board" in without and "skerry.node.workers" not in sys.orig_argv:
    from skerry.node.workers import pool

    pool.POSTING_WAITS_PER_S = float("inf")
