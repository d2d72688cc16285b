"""Which release this process runs."""

from importlib import metadata

VERSION = metadata.version("skerry")
