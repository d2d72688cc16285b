"""Refusals that openstacksdk would take for success.

It never looks at the status of a change of roles, or of an image's deactivation, so `openstack role
remove` would exit with 0 while the access stays. It does follow a redirect, and raises an error
that quotes the address if it cannot. So that client alone is sent to one that spells the refusal.
"""

import re
from urllib.parse import quote_plus

import msgspec

from skerry.api.messages import Request, Response

_UNREAD = re.compile(
    r"(PUT|DELETE) /identity/v3/.+/(users|groups)/[^/]+/roles/.+"
    r"|POST /image/v2/images/[^/]+/actions/[^/]+"
)
# With ids and not mistyped names, a 404 here means that the role is gone, as was asked.
_REMOVAL = re.compile(r"DELETE /identity/v3/projects/[0-9a-f]{32}/users/[0-9a-f]{32}/roles/.+")


def made_plain(request: Request, refusal: Response) -> Response:
    """A 401 stays, as the client then logs in again."""
    call, status = f"{request.method} {request.path}", refusal.status
    is_unread = "openstacksdk/" in request.headers.get("user-agent", "") and _UNREAD.fullmatch(call)
    if not is_unread or status == 401 or (status == 404 and _REMOVAL.fullmatch(call)):
        return refusal
    (fault,) = msgspec.json.decode(refusal.body).values()
    location = f"skerry:{status}+{quote_plus(fault['message'], safe=',:')}"
    return Response(303, refusal.body, {"Location": location})
