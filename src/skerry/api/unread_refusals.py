"""Refusals that openstacksdk would take for success.

It never looks at the status of a change of roles, or of an image's deactivation, so `openstack role
remove` would exit with 0 while the access stays. It reads a refused check of a role as "absent",
Ansible sets tags through it unchecked, and `image save` writes a refusal into its file. It does
follow a redirect, and raises an error that quotes the address if it cannot. So that client alone is
sent to one that spells the refusal.
"""

import re
from urllib.parse import quote_plus

import msgspec

from skerry.api.errors import fault_response
from skerry.api.messages import Request, Response

# Each call, with the statuses that the client is right to pass over. The first match counts.
_UNREAD = {
    # With ids and not mistyped names, a 404 here means that the role is gone, as was asked.
    r"DELETE /identity/v3/projects/[0-9a-f]{32}/users/[0-9a-f]{32}/roles/.+": (404,),
    r"(PUT|DELETE) /identity/v3/.+/(users|groups)/[^/]+/roles/.+": (),
    r"HEAD /identity/v3/.+/(users|groups)/[^/]+/roles/.+": (404,),
    r"POST /image/v2/images/[^/]+/actions/[^/]+": (),
    r"PUT .*/servers/[^/]+/tags": (404,),
    r"(GET|PUT) /image/v2/images/[^/]+/file": (),
    r"POST /image/v2/images/[^/]+/import": (),
}
# Ansible sends this when it has no tags to change.
_NO_TAGS = re.compile(rb'{"tags": ?null}')
_UPLOAD_AGAIN = "Nothing was stored. Upload the whole file with a new token."


def made_plain(request: Request, refusal: Response) -> Response:
    """A 401 stays, as the client then logs in again, unless it would send only a file's rest."""
    sends_the_rest = request.may_be_a_tail and request.never_rewinds
    if refusal.status == 401 and sends_the_rest and request.headers.get("x-auth-token"):
        ended = fault_response(403, f"{_message_of(refusal)} {_UPLOAD_AGAIN}", request.path)
        refusal = Response(403, ended.body, refusal.headers)
    call, status = f"{request.method} {request.path}", refusal.status
    # It can be set to repeat a request after these.
    if request.is_status_read and not (request.may_be_a_tail and (status == 429 or status >= 500)):
        return refusal
    if status == 401 or "openstacksdk/" not in request.headers.get("user-agent", ""):
        return refusal
    kept = next((kept for pattern, kept in _UNREAD.items() if re.fullmatch(pattern, call)), None)
    if kept is None or status in kept or _NO_TAGS.fullmatch(request.body):
        return refusal
    location = f"skerry:{status}+{quote_plus(_message_of(refusal), safe=',:')}"
    return Response(303, refusal.body, refusal.headers | {"Location": location})


def _message_of(refusal: Response) -> str:
    (fault,) = msgspec.json.decode(refusal.body).values()
    return str(fault["message"])
