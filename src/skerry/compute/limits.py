"""How much one server, or one request for servers, may carry."""

import base64

import msgspec

from skerry.compute.orders import LaunchOrder
from skerry.runtime.errors import Invalid, OverQuota

MAX_METADATA_ITEMS = 128
MAX_TAGS = 50
MAX_USER_DATA_LENGTH = 65_535
MAX_KEY_LENGTH = 255
MAX_NAME_LENGTH = 255
MAX_COUNT = 500
MAX_NICS = 16
MAX_VOLUMES = 64
# An order's data is stored for each of its servers, and all in one log entry.
MAX_BATCH_BYTES = 4 << 20


def check_labels(metadata: dict[str, str], tags: tuple[str, ...]) -> None:
    if len(metadata) > MAX_METADATA_ITEMS:
        raise OverQuota(
            f"Quota exceeded: a server has at most {MAX_METADATA_ITEMS} metadata items. "
            "Nothing was done."
        )
    if len(tags) > MAX_TAGS:
        raise Invalid(f"A server has at most {MAX_TAGS} tags. Nothing was done.")


def check_user_data(text: str) -> None:
    if len(text) > MAX_USER_DATA_LENGTH:
        raise Invalid(f"User data is at most {MAX_USER_DATA_LENGTH} characters of base64.")
    try:
        base64.b64decode("".join(text.split()), validate=True)
        text.encode("ascii")  # A host decodes it with its spaces, and takes no others.
    except ValueError:
        raise Invalid("User data is not valid base64. Nothing was done.") from None


def check_order(order: LaunchOrder) -> None:
    check_labels(order.metadata, order.tags)
    if order.user_data is not None:
        check_user_data(order.user_data)
    if order.idempotency_key is not None and not 0 < len(order.idempotency_key) <= MAX_KEY_LENGTH:
        raise Invalid(f"An idempotency key has from 1 to {MAX_KEY_LENGTH} characters.")
    if order.host is not None and order.site is None:
        raise Invalid("A host can be named only together with its site, as SITE:HOST.")
    if not 1 <= order.min_count <= order.max_count:
        raise Invalid("min_count must be at least 1, and no more than max_count.")
    chosen = order.nics and [nic for nic in order.nics if nic.port_id or nic.address]
    if len(order.nics) > MAX_NICS or (chosen and len(set(chosen)) < len(chosen)):
        raise Invalid(f"A server has at most {MAX_NICS} NICs, each with its own port and address.")
    if order.max_count == 1:
        return
    if chosen or order.fixed_address is not None:
        raise Invalid("Several servers cannot share one fixed address or port.")
    if order.max_count * len(order.disks) > MAX_VOLUMES:
        raise Invalid(f"One request may make at most {MAX_VOLUMES} volumes. Send several.")
    if len(order.name) > (room := MAX_NAME_LENGTH - len(f"-{order.max_count}")):
        raise Invalid(
            f"Each server's number is added to its name, so this name can have at most {room} "
            "characters. Nothing was done."
        )
    most = min(
        MAX_COUNT // (len(order.nics) or 1), MAX_BATCH_BYTES // len(msgspec.msgpack.encode(order))
    )
    if order.max_count > most:
        raise Invalid(f"One request may create at most {most} such servers. Send several.")
