"""Which release this process runs."""

from importlib import metadata

VERSION = metadata.version("skerry")

# What a release stores and sends. One that changes either adds a number here, and makes it FORMAT.
# Zero stands for 0.6.0, and for any release that has not said. See docs/internals/store.md.
V0_7, V0_8, V0_9 = 7, 8, 9
FORMAT = V0_9
