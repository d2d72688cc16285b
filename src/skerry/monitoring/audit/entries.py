"""An audit entry, and the little of a request that goes into one.

A value is kept only if its field is named here, so a secret in a field that is added later, or
that a client invents, stays out.
"""

from datetime import UTC, datetime
from itertools import islice
from typing import Any

import msgspec

from skerry.directory import Caller
from skerry.runtime.errands import Asker

HIDDEN = "*"
MAX_FIELDS = 24
MAX_TEXT = 255
MAX_DEPTH = 5
MAX_OUTLINE_BYTES, MAX_GIST_TEXT = 4096, 36
# fmt: off
_SHOWN = frozenset({
    "availability_zone", "cores", "disk", "enabled", "flavorRef", "force", "forced_down", "host",
    "id", "imageRef", "instances", "key_name", "max_count", "min_count", "name", "policy", "ram",
    "state", "status", "tenant", "type", "vcpus", "visibility",
})
# fmt: on
# Users choose the keys inside these, so a name from the list above proves nothing there.
_FREE_FORM = frozenset({"meta", "metadata", "extra_specs"})


class Entry(msgspec.Struct, kw_only=True, omit_defaults=True, gc=False):
    time: str
    node: str
    request_id: str | None = None
    user_id: str | None = None
    user: str | None = None
    project_id: str | None = None
    # The certificate that asked, when the request did not come through this node's API.
    peer: str | None = None
    action: str
    # An HTTP status, or "done", "refused", "unknown" or "receipt".
    outcome: str
    created: str | None = None
    detail: Any = None
    # A launch's Server-Timing header.
    timing: str | None = None
    # Only a receipt has it: that of its write.
    revision: int = 0
    # The rest of a batch.
    also_created: tuple[str, ...] = ()
    # Only in the receipt of a launch or a delete: what its entry has as `outcome` and `detail`.
    status: int = 0
    body: Any = None


class ApiChange(msgspec.Struct, gc=False):
    """What the gateway hands over."""

    at: float
    request_id: str
    caller: Caller | Asker | None
    method: str
    path: str
    status: int
    outline: bytes
    reply: bytes
    timing: str | None = None
    # From a handler whose reply may not have them all.
    made: tuple[str, ...] = ()


class PeerChange(msgspec.Struct, gc=False):
    at: float
    request_id: str | None
    peer: str
    action: str
    outcome: str
    argument: Any


class _Made(msgspec.Struct):
    id: str | int | None = None


_decode_made = msgspec.json.Decoder(dict[str, _Made]).decode
_decode_flat = msgspec.json.Decoder(_Made).decode


def timestamp(at: float) -> str:
    """These sort as text."""
    return datetime.fromtimestamp(at, UTC).isoformat("T", "microseconds")


def api_entry(node: str, change: ApiChange, user: str | None) -> Entry:
    caller = change.caller
    is_creation = change.method == "POST" and change.status < 300 and change.reply
    created = change.made[0] if change.made else _created(change.reply) if is_creation else None
    return Entry(
        time=timestamp(change.at),
        node=node,
        request_id=change.request_id,
        user_id=caller.user_id if caller else None,
        user=user,
        project_id=(caller.project_id or None) if caller else None,
        action=f"{change.method} {change.path[: 2 * MAX_TEXT]}",
        outcome=str(change.status),
        created=created,
        also_created=change.made[1:],
        detail=msgspec.Raw(change.outline) if change.outline else None,
        timing=change.timing,
    )


def peer_entry(node: str, change: PeerChange) -> Entry:
    return Entry(
        time=timestamp(change.at),
        node=node,
        request_id=change.request_id,
        peer=change.peer,
        action=change.action[:MAX_TEXT],
        outcome=change.outcome,
        detail=change.argument,
    )


def argument_outline(value: Any, depth: int = 0) -> Any:
    """An operator's argument has no token, and holds keys, hashes and records only as bytes."""
    if isinstance(value, list | tuple) and depth < MAX_DEPTH:
        return [argument_outline(item, depth + 1) for item in value[:MAX_FIELDS]]
    if isinstance(value, dict) and depth < MAX_DEPTH:
        fields = islice(value.items(), MAX_FIELDS)
        return {str(key)[:MAX_TEXT]: argument_outline(item, depth + 1) for key, item in fields}
    return _plain(value)


def body_outline(body: bytes) -> bytes:
    """As JSON. It is empty unless the body is an object."""
    try:
        fields = msgspec.json.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return b""
    if not isinstance(fields, dict):
        return b""
    text = msgspec.json.encode(outline := _outline(fields, is_top=True))
    return text if len(text) <= MAX_OUTLINE_BYTES else msgspec.json.encode(_gist(outline))


def _gist(outline: dict[str, Any]) -> dict[str, Any]:
    """Only the fields that are shown, so padding a body neither hides them nor fills the trail."""
    levels = (outline, *(inner for inner in outline.values() if isinstance(inner, dict)))
    return {
        key: value[:MAX_GIST_TEXT] if isinstance(value, str) else value
        for level in levels
        for key, value in level.items()
        if key in _SHOWN and not isinstance(value, dict)
    }


def _outline(fields: dict[str, Any], is_top: bool) -> dict[str, Any]:
    outline: dict[str, Any] = {}
    for key, value in islice(fields.items(), MAX_FIELDS):
        if is_top and isinstance(value, dict) and key not in _FREE_FORM:
            outline[key[:MAX_TEXT]] = _outline(value, is_top=False)
        else:
            outline[key[:MAX_TEXT]] = _plain(value) if key in _SHOWN or value is None else HIDDEN
    return outline


def _plain(value: Any) -> Any:
    if isinstance(value, str):
        return value[:MAX_TEXT]
    is_number = isinstance(value, int | float) and abs(value) < 2**63
    return value if value is None or is_number else HIDDEN


def _created(reply: bytes) -> str | None:
    try:
        made = next(iter(_decode_made(reply).values()), _Made())
    except msgspec.DecodeError:
        try:
            made = _decode_flat(reply)
        except msgspec.DecodeError:
            return None
    return None if made.id is None else str(made.id)
