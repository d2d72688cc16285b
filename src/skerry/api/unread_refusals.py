"""Refusals that openstacksdk would take for success.

It never looks at the status of a change of roles, or of an image's deactivation, so `openstack role
remove` would exit with 0 while the access stays. It reads a refused check of a role as "absent",
and Ansible sets tags through it unchecked. It does follow a redirect, and raises an error that
quotes the address if it cannot. So that client alone is sent to one that spells the refusal.
"""

import re
from urllib.parse import quote_plus

import msgspec

from skerry.api.messages import Request, Response

# Each call, with the statuses that the client is right to pass over. The first match counts.
_UNREAD = {
    # With ids and not mistyped names, a 404 here means that the role is gone, as was asked.
    r"DELETE /identity/v3/projects/[0-9a-f]{32}/users/[0-9a-f]{32}/roles/.+": (404,),
    r"(PUT|DELETE) /identity/v3/.+/(users|groups)/[^/]+/roles/.+": (),
    r"HEAD /identity/v3/.+/(users|groups)/[^/]+/roles/.+": (404,),
    r"POST /image/v2/images/[^/]+/actions/[^/]+": (),
    r"PUT .*/servers/[^/]+/tags": (404,),
}
# Ansible sends this when it has no tags to change.
_NO_TAGS = re.compile(rb'{"tags": ?null}')


def made_plain(request: Request, refusal: Response) -> Response:
    """A 401 stays, as the client then logs in again."""
    call, status = f"{request.method} {request.path}", refusal.status
    if status == 401 or "openstacksdk/" not in request.headers.get("user-agent", ""):
        return refusal
    kept = next((kept for pattern, kept in _UNREAD.items() if re.fullmatch(pattern, call)), None)
    if kept is None or status in kept or _NO_TAGS.fullmatch(request.body):
        return refusal
    (fault,) = msgspec.json.decode(refusal.body).values()
    location = f"skerry:{status}+{quote_plus(fault['message'], safe=',:')}"
    return Response(303, refusal.body, refusal.headers | {"Location": location})
