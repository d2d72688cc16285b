"""Shared memory gives a reader exactly what was written or nothing, whatever its writers do."""

import multiprocessing
import time
from contextlib import contextmanager
from itertools import count
from mmap import mmap
from random import Random

import pytest

from skerry.native import Memo, Ring


@contextmanager
def running(*works):
    processes = [multiprocessing.get_context("fork").Process(target=work) for work in works]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.join()


def record(number):
    return number.to_bytes(4) * (1 + number % 200)


def test_a_ring_gives_each_reader_every_record_since_it_began_or_says_that_some_are_lost():
    memory = memoryview(mmap(-1, 1000))
    writer, prompt, slow = Ring(memory), Ring(memory), Ring(memory)
    for number in range(300):
        writer.append(b"")
        writer.append(record(number))
        assert prompt.read() == [b"", record(number)]
    assert (slow.read(), slow.read(), Ring(memory).read()) == (None, [], [])
    writer.append(bytes(1000))
    assert slow.read() is None
    writer.append(b"next")
    assert slow.read() == [b"next"]


def test_a_reader_that_a_writer_keeps_overtaking_gets_no_torn_record():
    memory = memoryview(mmap(-1, 8192))

    def write():
        ring = Ring(memory)
        for number in count():
            ring.append(record(number))
            if number % 1000 < 2:
                time.sleep(0.0001)

    reader, last, whole, losses = Ring(memory), None, 0, 0
    with running(write):
        while whole < 300 or losses < 100:
            if (found := reader.read()) is None:
                last, losses = None, losses + 1
            for each in found or ():
                last = int.from_bytes(each[:4]) if last is None else last + 1
                assert each == record(last)
            whole += bool(found)


def test_a_memo_keeps_what_is_read_and_nothing_that_is_too_large():
    memo = Memo(memoryview(mmap(-1, 1 << 16)), 100)
    memo.put(b"large", bytes(96))
    memo.put(b"read", bytes(96))
    memo.put(b"unread", b"")
    assert [memo.get(key) for key in (b"large", b"rea", b"", b"unread")] == [None, None, None, b""]
    for number in range(50_000):
        assert memo.get(b"read") == bytes(96)
        memo.put(b"%d" % number, b"")
    assert memo.get(b"unread") is None


def test_writers_that_fight_over_a_memos_slots_never_show_a_mixed_value():
    memo = Memo(memoryview(mmap(-1, 4096)), 1000)

    def write():
        chance = Random()
        while True:
            number = chance.randrange(1 << 20)
            memo.put(b"%d" % (number % 6), record(number))

    hits = 0
    with running(write, write):
        for key in count():
            if value := memo.get(b"%d" % (key % 6)):
                number = int.from_bytes(value[:4])
                assert (value, number % 6) == (record(number), key % 6)
                if (hits := hits + 1) == 50_000:
                    break


@pytest.mark.parametrize("memory", [bytes(4096), bytearray(8), memoryview(bytearray(4096))[1:]])
def test_memory_that_cannot_serve_is_refused(memory):
    for make in (Ring, lambda memory: Memo(memory, 100)):
        with pytest.raises(TypeError):
            make(memory)
