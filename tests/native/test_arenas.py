"""In a process of its own, as the allocator is the whole process's."""

import subprocess
import sys

SCRIPT = """
import skerry

def resident():
    return int(open("/proc/self/statm").read().split()[1]) * 4096

def fill():
    return [b"%400d" % number for number in range(100_000)]

def arenas_of(objects):
    return {id(each) >> 20 for each in objects}

objects = fill()
first, full = arenas_of(objects[20_000:]), resident()
assert max(first) - min(first) < len(first) + 4, "they lie apart"
del objects
assert resident() < full - (25 << 20), "their memory was kept"
objects = fill()
assert len(arenas_of(objects) & first) > 25, "their addresses were not used again"
assert all(int(each) == number for number, each in enumerate(objects))
"""


def test_arenas_lie_side_by_side_and_are_given_back_and_used_again():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
