"""HTTP requests and responses, apart from any socket."""

import re
from collections.abc import AsyncIterator, Callable
from functools import cached_property
from typing import Any, TypeVar
from urllib.parse import parse_qsl

import msgspec

from skerry.directory import Caller
from skerry.models.labels import AGE_PARAMETERS
from skerry.runtime.errands import Asker
from skerry.runtime.errors import Invalid

T = TypeVar("T")

MAX_BODY_BYTES = 1 << 20
MAX_QUERY_FIELDS = 200
JSON = "application/json"

_encode_json = msgspec.json.Encoder().encode
# By a part of each pattern that a request's text must match.
_RULES = {
    "x00-": "It cannot hold a control character, such as a tab or a line break",
    "[^,/]": "It cannot hold a comma or a slash",
    " .@-]": "It can hold only letters, digits, spaces and the signs . _ @ -",
    ". _-]": "It can hold only a to z, digits, inner spaces and the signs . _ -",
    "https?:": "It must be an http or https URL with a path",
}


def explained(error: Exception) -> str:
    """The decoder's message, with words in place of any regular expression."""

    def rule(found: re.Match[str]) -> str:
        return next((words for part, words in _RULES.items() if part in found[0]), found[0])

    return re.sub(r"\AExpected `str` matching regex '.*?'(?= - at |\Z)", rule, str(error))


class Request(msgspec.Struct, dict=True):
    """`path` and `query` are still percent-encoded, and header names are in lower case.

    Requests may share their `headers`, so those must not be changed.
    """

    method: str
    path: str
    query: str = ""
    headers: dict[str, str] = {}
    body: bytes = b""
    base_url: str = ""
    # The router fills these in.
    id: str = ""
    params: dict[str, str] = {}
    authenticated: Caller | None = None
    # Sent with the response, whether that is the handler's or an error.
    reply_headers: dict[str, str] = {}
    # Unread, or behind earlier requests on its connection. That counts against its deadline.
    waited_s: float = 0.0
    # An upload's data comes here, and not in `body`.
    inflow: AsyncIterator[bytes] | None = None
    # Its handler knows that the client looks at the status. See `unread_refusals.py`.
    is_status_read: bool = False
    # For the audit trail: the ids of all that it made, and whose password a public route checked.
    made: tuple[str, ...] = ()
    proven: Asker | None = None

    @property
    def caller(self) -> Caller:
        assert self.authenticated is not None, "a public route has no caller"
        return self.authenticated

    @property
    def never_rewinds(self) -> bool:
        """Whether its client is known to repeat a request with only the rest of its body."""
        agent = self.headers.get("user-agent", "")
        return any(name in agent for name in ("keystoneauth1/", "openstacksdk/", "glanceclient"))

    @property
    def may_be_a_tail(self) -> bool:
        """Whether it is an upload whose headers do not show that it has the whole file."""
        if self.inflow is None or "x-openstack-image-size" in self.headers:
            return False
        return "content-length" not in self.headers or self.never_rewinds

    @cached_property
    def query_pairs(self) -> list[tuple[str, str]]:
        try:
            return parse_qsl(
                self.query, keep_blank_values=True, errors="strict", max_num_fields=MAX_QUERY_FIELDS
            )
        except ValueError as error:
            raise Invalid(f"Cannot read the query string: {error}.") from None

    @property
    def args(self) -> dict[str, str]:
        """The query's fields; the last value of a repeated one."""
        return dict(self.query_pairs) if self.query else {}

    @cached_property
    def age_args(self) -> dict[str, str]:
        return {name: value for name, value in self.args.items() if name in AGE_PARAMETERS}

    def set_ages_aside(self) -> None:
        """Only `age_args` then has them, so that no handler takes one for a filter."""
        aside = self.age_args
        self.query_pairs[:] = [pair for pair in self.query_pairs if pair[0] not in aside]

    def take_only(self, *accepted: str) -> None:
        """Refuse other query parameters. "name=value" accepts a name with only that value.

        Stock clients spell an absent parameter as None.
        """
        for name, value in self.query_pairs if self.query else ():
            if not (name in accepted or f"{name}={value}" in accepted or value == "None"):
                raise Invalid(
                    f"This request does not take the query parameter {name[:50]!r} with that "
                    f"value. It takes: {', '.join(accepted) or 'none'}. Nothing was done."
                )

    def json(self, shape: type[T]) -> T:
        try:
            return msgspec.json.decode(self.body, type=shape)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Invalid(f"Invalid request body: {explained(error)}") from None
        except RecursionError:
            raise Invalid("Invalid request body: it is nested too deeply.") from None


class Response(msgspec.Struct, gc=False):
    status: int
    body: bytes = b""
    headers: dict[str, str] = {}
    content_type: str = JSON


Respond = Callable[[Response], None]


def json_response(body: Any, status: int = 200, headers: dict[str, str] | None = None) -> Response:
    return Response(status, _encode_json(body), headers or {})
