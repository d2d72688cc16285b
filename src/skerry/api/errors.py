"""The one place where errors become HTTP."""

import re
from http import HTTPStatus

from skerry.api.messages import MAX_BODY_BYTES, Response, json_response
from skerry.runtime import errors

RETRY_AFTER_S = 1
NO_IMPORT = "Skerry has no import of images. Send the data with PUT /v2/images/ID/file."
_IMPORT = re.compile(r"/image/v2/images/[^/]+/stage\b")


class HttpRefusal(errors.Refused):
    """A refusal that only HTTP has a word for, such as 405, 406 or 501."""

    def __init__(self, status: int, message: str, headers: dict[str, str] | None = None) -> None:
        super().__init__(message)
        self.status, self.headers = status, headers or {}


_STATUSES: dict[type, int] = {
    errors.Invalid: 400,
    errors.Unauthenticated: 401,
    errors.Forbidden: 403,
    errors.OverQuota: 403,
    errors.NotFound: 404,
    errors.Conflict: 409,
    errors.NoCapacity: 409,
    errors.TooLarge: 413,
    errors.Overloaded: 429,
    errors.Refused: 503,
    errors.SkerryError: 504,
}
_NOVA_FAULTS = {
    400: "badRequest",
    401: "unauthorized",
    403: "forbidden",
    404: "itemNotFound",
    405: "badMethod",
    409: "conflictingRequest",
    413: "overLimit",
    415: "badMediaType",
    429: "overLimit",
    501: "notImplemented",
    503: "serviceUnavailable",
}


def too_large(path: str) -> HttpRefusal:
    """A smaller image would be refused too."""
    if _IMPORT.match(path):
        return HttpRefusal(400, NO_IMPORT)
    return HttpRefusal(413, f"A request body may have at most {MAX_BODY_BYTES} bytes.")


def error_response(error: errors.SkerryError, path: str, is_for_admin: bool = False) -> Response:
    """A message may reach any tenant, so a refusal names hosts only in its `for_admins`."""
    if isinstance(error, HttpRefusal):
        response = fault_response(error.status, error.message, path)
        response.headers |= error.headers
        return response
    status = next(_STATUSES[kind] for kind in type(error).__mro__ if kind in _STATUSES)
    more = is_for_admin and error.details.get("for_admins")
    return fault_response(status, f"{error.message} {more}" if more else error.message, path)


def fault_response(status: int, message: str, path: str) -> Response:
    """In Nova's shape, except where a stock client expects Keystone's or Placement's."""
    fault = {"code": status, "message": message.encode(errors="replace").decode()}
    body: dict[str, object]
    if path.startswith("/identity"):
        body = {"error": fault | {"title": HTTPStatus(status).phrase}}
    elif path.startswith("/placement"):
        error = {"status": status, "title": HTTPStatus(status).phrase, "detail": fault["message"]}
        body = {"errors": [error]}
    else:
        body = {_NOVA_FAULTS.get(status, "computeFault"): fault}
    return json_response(body, status, {"Retry-After": str(RETRY_AFTER_S)} if status == 429 else {})
