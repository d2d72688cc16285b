"""Turns the bytes of one connection into requests, by the rules of RFC 9112."""

import re
import uuid
from collections import deque
from contextlib import suppress
from typing import Any, cast

import httptools
import msgspec

from skerry.api.errors import HttpRefusal, error_response, too_large
from skerry.api.messages import MAX_BODY_BYTES, Request, Response
from skerry.api.streams import Inflow

MAX_HEAD_BYTES = 64 << 10
MAX_HEADERS = 200
MAX_PIPELINED = 16
# Each chunk and trailer costs a call, before anybody can be charged for it.
MAX_SMALL_PARTS, SMALL_PART_BYTES = 2048, 64
MAX_KNOWN_HEADS, MAX_KNOWN_HEAD_BYTES = 2048, 2048
OFFERED_UPGRADE = "offered-upgrade"

# What a reply's head says of its connection. HTTP/1.0 closes one unless it is told otherwise.
STAYS_OPEN, KEPT_ALIVE, CLOSES = "", "Connection: keep-alive\r\n", "Connection: close\r\n"

_SCHEME_AND_HOST = re.compile(r"https?://[^/?]*", re.IGNORECASE)
# RFC 3986, 3.2.2. Two Host lines are joined by a comma and a space, and so do not match.
_HOST = re.compile(r"(\[[\w.:%~-]+\]|[\w.~%!$&'()*+,;=-]*)(:\d*)?", re.ASCII)

IMAGE_FILE = re.compile(r"/image/v2/images/[^/?]+/file/?(\?|\Z)")
_PLAIN_LINE = re.compile(
    r"(GET|POST|PUT|DELETE) (/[\w./%-]*)(?:\?([\w.:/%=&+-]*))? HTTP/1\.1", re.ASCII
).fullmatch

# A client sends the same header lines with most of its requests. These are lines that the parser
# has accepted, with what it made of them and the length of the body that they announce.
KnownHeads = dict[bytes, tuple[dict[str, str], int]]
_KEY = "idempotency-key"
# The one line that differs from launch to launch.
_KEY_LINE = re.compile(rb"\r\nidempotency-key: ([!-~]+)(?=\r\n|\Z)", re.IGNORECASE).split


def with_key(known: KnownHeads, lines: bytes) -> tuple[dict[str, str], int] | None:
    """What these lines say, if they are known but for an idempotency key."""
    parts = _KEY_LINE(lines)
    if len(parts) == 3 and (rest := known.get(parts[0] + parts[2])):
        return rest[0] | {_KEY: parts[1].decode()}, rest[1]
    return None


class Arrival(msgspec.Struct, gc=False):
    request: Request
    size: int
    persistence: str
    # It is answered with this, and nothing after it is read.
    refusal: Response | None = None
    # By the event loop's clock, if it had to wait for its turn.
    queued_at: float | None = None


class RequestReader:
    def __init__(self, base_url: str, known: KnownHeads) -> None:
        self.arrivals: deque[Arrival] = deque()
        self.is_open = True
        # Of the request that is still arriving.
        self.size, self.wants_continue = 0, False
        self.headers: dict[str, str] = {}
        # An upload arrives with its head, and this then takes its body.
        self.inflow: Inflow | None = None
        self._base_url, self._known, self._host = base_url, known, ""
        self._parser = httptools.HttpRequestParser(cast(Any, self))
        self._has_begun = self._has_head = False
        self._url, self._body = b"", bytearray()
        self._lines = self._parts = 0

    def feed(self, data: bytes) -> None:
        """The parser is spared a read that is one whole plain request with known header lines."""
        if self.size or self.arrivals:
            return self._read(data)
        head, end, body = data.partition(b"\r\n\r\n")
        line, _, lines = head.partition(b"\r\n")
        plain = end and len(head) <= MAX_KNOWN_HEAD_BYTES and _PLAIN_LINE(line.decode("latin-1"))
        known = plain and (self._known.get(lines) or with_key(self._known, lines))
        if plain and known and known[1] == len(body):
            method, path, query = plain.groups("")
            request = Request(method, path, query, known[0], body, self._base_url)
            return self.arrivals.append(Arrival(request, len(data), STAYS_OPEN))
        self._read(data)
        if plain and self.arrivals and self.arrivals[0].persistence is STAYS_OPEN:
            self._learn(lines, self.arrivals[0].request)

    def _learn(self, lines: bytes, request: Request) -> None:
        # An older parser lets a bare CR or LF end a line, and so may have ended the head sooner.
        is_regular = lines.count(b"\r") == lines.count(b"\n") == lines.count(b"\r\n")
        headers = request.headers
        if _KEY in headers:
            parts, headers = _KEY_LINE(lines), headers.copy()
            if len(parts) != 3 or headers.pop(_KEY) != parts[1].decode():
                return
            lines = parts[0] + parts[2]
        if is_regular and "transfer-encoding" not in headers and not request.inflow:
            if len(self._known) >= MAX_KNOWN_HEADS:
                self._known.clear()
            self._known[lines] = headers, len(request.body)

    def _read(self, data: bytes) -> None:
        self.size += len(data)
        try:
            while data := self._parse(data):
                self._parser = httptools.HttpRequestParser(cast(Any, self))
        except httptools.HttpParserError as error:
            if isinstance(refusal := error.__context__, HttpRefusal):
                return self.refuse(refusal)
            return self.refuse(HttpRefusal(400, f"Malformed HTTP request: {error}."))
        if self.size > MAX_HEAD_BYTES + (2 * MAX_BODY_BYTES if self._has_head else 0):
            self.refuse(_head_too_large())
        elif not self._has_begun:
            self.size = 0  # Empty lines between requests begin none (2.2).
        elif not self.size:
            self.size = 1 + len(self._body)  # It began in the read that ended the one before.

    def refuse(self, refusal: HttpRefusal) -> None:
        """Answer the request that is arriving with this, and read no more."""
        if self.inflow:
            return self.end_input(refusal)
        method = self._parser.get_method().decode() if self._url else ""
        request = Request(method, self._target())
        response = error_response(refusal, request.path)
        response.headers["X-OpenStack-Request-Id"] = f"req-{uuid.uuid4()}"
        self.arrivals.append(Arrival(request, 0, CLOSES, response))
        self.is_open = False
        self._start_afresh()

    def end_input(self, refusal: HttpRefusal | None = None) -> None:
        self.is_open = False
        if self.inflow:
            self.inflow.end(
                refusal or HttpRefusal(400, "The body ended early. Nothing was stored.")
            )
            self._start_afresh()

    def close(self) -> None:
        self.arrivals.clear()
        self.end_input()
        self._start_afresh()
        with suppress(AttributeError):
            del self._parser  # It refers back to this, and cycles cost the collector's pauses.

    def _parse(self, data: bytes) -> bytes:
        """Returns what a new parser must read.

        The parser stops at the head of an offer to upgrade. Most routes decline those, so the
        request is read again with the offer under another name (RFC 9110, 7.8).
        """
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade as stop:
            self.headers[OFFERED_UPGRADE] = self.headers.pop("upgrade")
            method, version = self._parser.get_method(), self._parser.get_http_version().encode()
            lines = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
            head = b"%b %b HTTP/%b\r\n%b\r\n" % (method, self._url, version, lines.encode("latin1"))
            self._has_head, self._url, self.headers, self._lines = False, b"", {}, 0
            return head + data[stop.args[0] :]
        return b""

    def on_message_begin(self) -> None:
        self._has_begun = True

    def on_url(self, part: bytes) -> None:
        self._url += part

    def on_header(self, name: bytes, value: bytes) -> None:
        if self._has_head:
            self._count_part()
        else:
            headers, key = self.headers, name.lower().decode("latin-1")
            text = value.strip(b" \t").decode("latin-1")
            # Repeated lines are one list (RFC 9110, 5.3).
            headers[key] = f"{headers[key]}, {text}" if key in headers else text
            self._lines += 1
            if self._lines > MAX_HEADERS:
                raise HttpRefusal(431, f"A request may have at most {MAX_HEADERS} headers.")

    def on_headers_complete(self) -> None:
        self._has_head = True
        headers, version = self.headers, self._parser.get_http_version()
        if self.size > MAX_HEAD_BYTES:
            size = len(self._url) + sum(map(len, headers)) + sum(map(len, headers.values()))
            if size > MAX_HEAD_BYTES:
                raise _head_too_large()
        if version not in ("1.1", "1.0"):
            raise HttpRefusal(505, f"This API speaks HTTP/1.1, not {version}.")
        if self._parser.get_method() == b"CONNECT":
            raise HttpRefusal(501, "This API is no proxy.")
        if (host := headers.get("host")) != self._host and (host is not None or version == "1.1"):
            if host is None or not _HOST.fullmatch(host):
                raise HttpRefusal(400, "A request needs one Host header, with a host and its port.")
            self._host = host
        is_upload = self._parser.get_method() == b"PUT" and IMAGE_FILE.match(self._target())
        if "content-length" in headers and not is_upload:
            self._check_body_size(int(headers["content-length"]))
        if (coding := headers.get("transfer-encoding")) is not None:
            _check_coding(coding, version)
        if "expect" in headers and version == "1.1":
            self.wants_continue = "100-continue" in headers["expect"].lower()
        if is_upload and not self._parser.should_upgrade():
            self._arrive(inflow := Inflow())
            self.inflow = inflow

    def on_body(self, part: bytes) -> None:
        if self.inflow:
            self.inflow.put(part)
            self.size = 1
        else:
            self._check_body_size(len(self._body) + len(part))
            self._body += part
        if "transfer-encoding" in self.headers:
            self._count_part()

    def _check_body_size(self, size: int) -> None:
        if size > MAX_BODY_BYTES:
            raise too_large(self._target())

    def _count_part(self) -> None:
        self._parts += 1
        received = self.inflow.received if self.inflow else len(self._body)
        if self._parts > MAX_SMALL_PARTS + received // SMALL_PART_BYTES:
            raise HttpRefusal(
                413,
                f"A body of over {MAX_SMALL_PARTS} chunks needs {SMALL_PART_BYTES} bytes in each.",
            )

    def on_message_complete(self) -> None:
        if not self._parser.should_upgrade():
            if self.inflow:
                self.inflow.end()
            else:
                self._arrive()
            self._start_afresh()

    def _arrive(self, inflow: Inflow | None = None) -> None:
        parser = self._parser
        if len(self.arrivals) >= MAX_PIPELINED:
            raise HttpRefusal(429, f"At most {MAX_PIPELINED} requests may wait on one connection.")
        path, _, query = self._target().partition("?")
        method, body = parser.get_method().decode(), bytes(self._body)
        request = Request(method, path, query, self.headers, body, self._base_url, inflow=inflow)
        persistence = STAYS_OPEN if parser.get_http_version() == "1.1" else KEPT_ALIVE
        if not parser.should_keep_alive():
            persistence = CLOSES
        self.arrivals.append(Arrival(request, max(self.size, len(body)), persistence))

    def _start_afresh(self) -> None:
        self.size, self._url, self.headers, self.inflow = 0, b"", {}, None
        self._has_begun = self._has_head = self.wants_continue = False
        self._lines = self._parts = 0
        self._body.clear()

    def _target(self) -> str:
        """The path and query, also of a target in absolute form (3.2.2)."""
        target = self._url.decode(errors="replace")
        if not target.startswith("/") and (origin := _SCHEME_AND_HOST.match(target)):
            return "/" + target[origin.end() :].removeprefix("/")
        return target


def _head_too_large() -> HttpRefusal:
    return HttpRefusal(431, f"A request's head may have at most {MAX_HEAD_BYTES} bytes.")


def _check_coding(coding: str, version: str) -> None:
    """As 6.1 and 6.3 ask."""
    *others, last = coding.lower().split(",")
    if version == "1.0" or last.strip() != "chunked":
        raise HttpRefusal(400, "Transfer-Encoding needs HTTP/1.1, and must end with chunked.")
    if others:
        raise HttpRefusal(501, "The only Transfer-Encoding that this API reads is chunked.")
