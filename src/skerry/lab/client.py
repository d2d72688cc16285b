"""A small blocking client of the OpenStack API, for seeding a lab, the demo and tests."""

import contextlib
import http.client
import json
import ssl
from functools import cache
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from skerry.runtime.errors import OutcomeUnknown, Refused, Unavailable

TIMEOUT_S = 15.0
MICROVERSION = "2.79"
SERVERS = "/compute/v2.1/servers"


class Reply(NamedTuple):
    request: str
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self) -> Any:
        return json.loads(self.body)

    def expect(self, *statuses: int) -> "Reply":
        if self.status not in statuses:
            kind = Unavailable if self.status in (429, 503, 504) else Refused
            text = self.body[:500].decode(errors="replace")
            raise kind(f"{self.request} gave {self.status}: {text}")
        return self


class Client(NamedTuple):
    url: str
    cacert: str | None = None
    token: str = ""
    project_id: str = ""

    def at(self, url: str) -> "Client":
        return self._replace(url=url)

    def log_in(self, username: str, password: str, project: str) -> "Client":
        domain = {"id": "default"}
        user = {"name": username, "domain": domain, "password": password}
        auth = {
            "identity": {"methods": ["password"], "password": {"user": user}},
            "scope": {"project": {"name": project, "domain": domain}},
        }
        reply = self.send("POST", "/identity/v3/auth/tokens", {"auth": auth}).expect(201)
        project_id = reply.json["token"]["project"]["id"]
        return self._replace(token=reply.headers["X-Subject-Token"], project_id=project_id)

    def get(self, path: str) -> Reply:
        return self.send("GET", path)

    def launch(self, name: str, flavor: str, image: str, site: str | None = None) -> Reply:
        server = {"name": name, "flavorRef": flavor, "imageRef": image, "networks": "none"}
        zone = {"availability_zone": site} if site else {}
        return self.send("POST", SERVERS, {"server": server | zone})

    def send(self, method: str, path: str, body: object = None) -> Reply:
        """Unavailable if it was never sent, and OutcomeUnknown if it was not answered."""
        url, request = urlsplit(self.url), f"{method} {self.url}{path}"
        headers = {
            "Content-Type": "application/json",
            "OpenStack-API-Version": f"compute {MICROVERSION}",
        } | ({"X-Auth-Token": self.token} if self.token else {})
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_S, context=_trust(self.cacert))
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_S)
        )
        with contextlib.closing(connection):
            try:
                connection.connect()
            except OSError as error:
                raise Unavailable(f"{request} could not connect: {error}") from None
            try:
                connection.request(
                    method, path, None if body is None else json.dumps(body), headers
                )
                response = connection.getresponse()
                return Reply(request, response.status, response.headers, response.read())
            except (OSError, http.client.HTTPException) as error:
                raise OutcomeUnknown(f"{request} was not answered: {error}") from None


@cache
def _trust(cacert: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=cacert)
