"""What is kept of each request: a count, an audit entry for a change, and rarely a log line."""

import asyncio
import logging

from skerry.api.messages import Request, Response
from skerry.api.routing import Access, Route
from skerry.identity import Tokens
from skerry.mapper import Homes
from skerry.models.formats import V0_9, group_uses
from skerry.models.servers import site_number_of
from skerry.monitoring.audit.entries import ApiChange, body_outline
from skerry.monitoring.audit.shelves import Series
from skerry.monitoring.metrics import MAX_UNCOUNTED
from skerry.monitoring.service import Monitoring
from skerry.runtime.errands import MAX_ACTION, Asker
from skerry.runtime.errors import SkerryError

SLOW_S = 2.0
MAX_LOGGED_BYTES = 512
# A launch and a delete, and the status of each when it is done. Their receipts have that too.
_DONE = {("POST", "/compute/v2.1/servers"): 202, ("DELETE", "/compute/v2.1/servers/{id}"): 204}


def asker_of(request: Request, route: Route) -> Asker:
    action = f"{request.method} {request.path}"[:MAX_ACTION]
    if (caller := request.authenticated) is None:
        return Asker(action)
    status = _DONE.get((route.method, route.pattern), 0)
    outline = body_outline(request.body) if status and request.body else b""
    return Asker(action, caller.user_id, caller.project_id, caller.is_admin, status, outline)


class Recorder:
    def __init__(self, homes: Homes, tokens: Tokens, monitoring: Monitoring) -> None:
        self._homes, self._wall, self._tokens = homes, homes.runtime.clock.wall, tokens
        self._site_number = homes.topology.group(homes.site).number
        self._has_whole_receipts = False
        self._meter, self._uncounted = monitoring.meter, monitoring.meter.uncounted
        self._trail, self._log = monitoring.trail, monitoring.request_log
        self._log_after_s = -1.0 if self._log.is_verbose else SLOW_S

    def record(
        self,
        request: Request,
        route: Route | None,
        asker: Asker | None,
        response: Response,
        took_s: float,
    ) -> asyncio.Future[None] | None:
        """Returns what the reply must wait for, if anything."""
        status, recorded = response.status, None
        if route is None:
            # What a client invents must not become a label.
            self._uncounted.append(("other", "none", status, False, took_s))
        else:
            waited = "Skerry-Waited-For-Rights" in request.reply_headers
            self._uncounted.append((route.method, route.pattern, status, waited, took_s))
            # Shed requests did nothing, and a flood of them would push out the entries that matter.
            if route.method != "GET" and status != 429:
                recorded = self._audit(request, route, asker, response)
        if len(self._uncounted) >= MAX_UNCOUNTED:
            self._meter.add_up()
        if status >= 500 or took_s > self._log_after_s:
            self._write_log(request, response, took_s)
        return recorded

    def _audit(
        self, request: Request, route: Route, asker: Asker | None, response: Response
    ) -> asyncio.Future[None] | None:
        caller, body, reply = request.authenticated, request.body, response.body
        if caller is None:
            # A stranger's refused requests are only counted, so they cannot push out entries.
            if route.access is not Access.PUBLIC or 400 <= response.status < 500:
                return None
            # A login, or a change of password.
            body = reply = b""
            if token := response.headers.get("X-Subject-Token"):
                try:
                    caller = self._tokens.check(token)
                except SkerryError:
                    caller = None
        method, path, status = request.method, request.path, response.status
        who, timing = caller or request.proven, request.reply_headers.get("Server-Timing")
        outline = asker.outline if asker and asker.status else body and body_outline(body)
        change = ApiChange(
            self._wall(),
            request.id,
            who,
            method,
            path,
            status,
            outline,
            reply,
            timing,
            request.made,
        )
        if asker and asker.status == status and not asker.is_admin and self._is_receipted(request):
            self._trail.add_later(change)
            return None
        series: Series = "admins" if who and who.is_admin else "tenants"
        self._trail.add(series, change)
        # A login writes to no store, so it has no receipt.
        if "X-Subject-Token" in response.headers:
            return self._trail.synced(series)
        return self._trail.written()

    def _is_receipted(self, request: Request) -> bool:
        """At this site, so that its trail is whole without any other's. 0.8.0 stores less."""
        if not self._has_whole_receipts:
            self._has_whole_receipts = group_uses(self._homes.local, V0_9)
        server_id = request.made[0] if request.made else request.params["id"]
        return self._has_whole_receipts and site_number_of(server_id) == self._site_number

    def _write_log(self, request: Request, response: Response, took_s: float) -> None:
        status, caller = response.status, request.authenticated
        fields = {
            "method": request.method,
            "path": request.path[:MAX_LOGGED_BYTES],
            "status": status,
            "took_ms": round(took_s * 1000, 1),
            "project_id": caller.project_id if caller else None,
        }
        if status >= 500:
            # Only the server's own failures are quoted: a refusal may repeat a user's input.
            fields["reply"] = response.body[:MAX_LOGGED_BYTES].decode(errors="replace")
            self._log.write(logging.WARNING, request.id, "a request failed", fields)
        elif took_s > SLOW_S:
            self._log.write(logging.INFO, request.id, "a request was slow", fields)
        else:
            self._log.write(logging.DEBUG, request.id, "a request was answered", fields)
