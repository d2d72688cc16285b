"""Telling a whole file from the rest of one.

A client that repeats an upload by itself may send only what it had yet to read. If nothing states
the file's size, that looks like a whole file. So an image remembers how the first such upload
began, and takes another only if it begins in the same way.
"""

import hashlib

from skerry.images.formats import HEAD_BYTES
from skerry.mapper import replace
from skerry.models.directory import Image
from skerry.runtime.errors import Conflict

# Stands for a beginning that no later upload can be shown to share.
_UNKNOWN = "?"


def tried(image: Image, head: bytes) -> Image:
    """For an upload that may lack its beginning. `head` is empty if none has been seen."""
    head = head[:HEAD_BYTES]
    # Zeros, or any other pattern, could as well be from the middle of a disk.
    is_pattern = head[: len(head) // 2] in head[1:]
    mark = _UNKNOWN if is_pattern else hashlib.sha256(head).hexdigest()
    if image.first_try and (is_pattern or mark != image.first_try):
        raise second_try()
    return replace(image, first_try=mark)


def second_try() -> Conflict:
    return Conflict(
        "Another upload to this image may have been begun, and this one be only the rest of its "
        "file. Nothing was stored. Upload the whole file to a new image, or state its size in "
        "X-OpenStack-Image-Size."
    )
