"""Idempotency keys: what makes two requests the same.

A key belongs to a project and a site, and that site's launch transaction decides it. A request
that names no site is led to the same one each time.
"""

import hashlib

import msgspec

from skerry.compute.orders import LaunchOrder
from skerry.mapper import Reader, replace
from skerry.models.servers import LaunchKey, LaunchRoute
from skerry.runtime.errors import Conflict

_encode_sorted = msgspec.msgpack.Encoder(order="sorted").encode


def fingerprint(order: LaunchOrder) -> bytes:
    """It is stored, so it leaves out the password, which could be guessed from it."""
    if order.admin_password is not None:
        order = replace(order, admin_password="")
    if order.known is not None:
        order = replace(order, known=None)
    return hashlib.blake2b(_encode_sorted(order), digest_size=16).digest()


def reused() -> Conflict:
    return Conflict("That idempotency key was used with a different request. Nothing was done.")


def homes_tried(reader: Reader, project_id: str, key: str, here: str) -> list[str]:
    """The sites to which this entry site has sent a key, and where it may have landed."""
    route, seen = reader.get(LaunchRoute, project_id, key), reader.get(LaunchKey, project_id, key)
    sent_to = dict.fromkeys(row.sent_to for row in (route, seen) if row and row.sent_to)
    return list(sent_to) or ([here] if seen else [])
