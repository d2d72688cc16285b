"""This release, and which others it can work with."""

import re

from skerry.runtime.release import VERSION as VERSION

# Links carry no version, so the operator's commands keep anything older out of the fleet.
OLDEST_BESIDE = "0.8.0"


def is_older(version: str, than: str) -> bool:
    """By the first three numbers. No version at all is older than any."""
    return _numbers(version) < _numbers(than)


def _numbers(version: str) -> list[int]:
    return [int(number) for number in re.findall(r"[0-9]{1,9}", version)[:3]]
