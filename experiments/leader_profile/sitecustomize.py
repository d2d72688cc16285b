"""Makes every node of a lab write where its CPU went, each five seconds. See `show.py`."""

import asyncio
import json
import os
import signal
import time
from collections import Counter

from skerry.runtime import charges
from skerry.store.transactions import Transactions

SPAN_S = 5.0
start_charging, submit = charges.start_sampling, Transactions.submit
stacks, writes = Counter(), Counter()


def count_and_submit(*arguments):
    writes["led"] += 1
    return submit(*arguments)


def stack_of(frame):
    # A signal is handled as a function begins, and that time was its caller's.
    if frame and frame.f_lineno == frame.f_code.co_firstlineno and frame.f_lasti < 12:
        frame = frame.f_back
    while frame and "runners" not in frame.f_code.co_filename:
        yield frame.f_code.co_qualname
        frame = frame.f_back


def write_span():
    if writes["led"]:
        with open(os.environ["LEADER_PROFILE"] + f"/{os.getpid()}", "a") as file:
            print(json.dumps([writes["led"], stacks]), file=file)
    stacks.clear()
    writes.clear()
    asyncio.get_running_loop().call_later(SPAN_S, write_span)


def start_sampling(charged):
    start_charging(charged)
    charge, used_s = signal.getsignal(signal.SIGPROF), time.thread_time()

    def sample(_, frame):
        nonlocal used_s
        before_s, used_s = used_s, time.thread_time()
        stacks[" ".join(stack_of(frame))] += used_s - before_s
        charge()

    signal.signal(signal.SIGPROF, sample)
    signal.siginterrupt(signal.SIGPROF, False)
    write_span()


charges.start_sampling, Transactions.submit = start_sampling, count_and_submit
