"""Enrolment over the network: the token, the operator's HTTPS service, and a machine's call.

A token carries the fleet's authority, so the machine knows whom it is talking to before it sends
the secret. Every node has a certificate from that authority, so only an operator's will do.
"""

import base64
import contextlib
import http.client
import ssl
from collections.abc import AsyncIterator, Callable

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec import Struct

from skerry.api.messages import Request, Response, json_response
from skerry.api.server import serve_http
from skerry.net.certificates import identity_in, ignore_dates
from skerry.net.topology import Group
from skerry.node.config import parse_address
from skerry.node.private_files import require_private
from skerry.operator.install.enrolment import Application, Grant, redeem
from skerry.operator.install.register import Register
from skerry.runtime.errors import Forbidden, Invalid, OutcomeUnknown, Refused, Unavailable

TOKEN_PREFIX = "skerry1-"
PATH = "/enrol/v1"
TIMEOUT_S = 30.0
MAX_REPLY_BYTES = 64 << 20


class Token(Struct, frozen=True, array_like=True):
    address: str
    authority_der: bytes
    secret: bytes


class Welcome(Struct, frozen=True):
    grant: Grant
    fleet_map: list[Group]


def token_text(register: Register, address: str, secret: bytes) -> str:
    authority = x509.load_pem_x509_certificate(register.authority.certificate_pem)
    token = Token(address, authority.public_bytes(Encoding.DER), secret)
    return TOKEN_PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(token)).decode()


def parse_token(text: str) -> Token:
    """Whatever precedes the token, such as the machine's name, is ignored, as are line breaks."""
    try:
        packed = base64.urlsafe_b64decode(text.partition(TOKEN_PREFIX)[2])
        token = msgspec.msgpack.decode(packed, type=Token)
        parse_address(token.address)
        x509.load_der_x509_certificate(token.authority_der)
    except ValueError:
        raise Invalid(
            f"That is not a whole enrolment token. One starts with {TOKEN_PREFIX} "
            "and comes from `skerry fleet token`."
        ) from None
    return token


@contextlib.asynccontextmanager
async def enrolment_service(
    register: Register,
    address: str,
    on_enrolled: Callable[[Grant], None],
    may_found: Callable[[], bool] = lambda: True,
) -> AsyncIterator[None]:
    def enrol(request: Request) -> Response:
        try:
            if (request.method, request.path) != ("POST", PATH):
                raise Invalid(f"This service takes only POST {PATH}, from `skerry enrol`.")
            grant = redeem(register, request.json(Application), may_found=may_found())
        except Refused as error:
            status = 400 if isinstance(error, Invalid) else 403
            return Response(status, error.message.encode(), content_type="text/plain")
        machine = grant.machine
        groups = register.groups() if machine.group else [register.group(machine.site)]
        on_enrolled(grant)
        return json_response(Welcome(grant, groups))

    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(register.tls.certificate, require_private(register.tls.key))
    url = f"https://{address}"
    server = await serve_http(lambda sent, respond: respond(enrol(sent)), address, url, context)
    with contextlib.closing(server):
        yield


def apply(token: Token, application: Application) -> Welcome:
    context = ssl.create_default_context(cadata=token.authority_der)
    context.check_hostname = False
    ignore_dates(context)
    host, port = parse_address(token.address)
    connection = http.client.HTTPSConnection(host, port, timeout=TIMEOUT_S, context=context)
    with contextlib.closing(connection):
        try:
            connection.connect()
        except OSError as error:
            raise Unavailable(
                f"Cannot reach the fleet's enrolment service at {token.address}: {error}. "
                "The token was not used. Is `skerry fleet serve` running there?"
            ) from None
        certificate = connection.sock.getpeercert(True) or b""
        peer = identity_in(x509.load_der_x509_certificate(certificate))
        if peer.role != "operator":
            raise Forbidden(f"{peer.name} answered at {token.address}. The token was not sent.")
        try:
            connection.request("POST", PATH, msgspec.json.encode(application))
            response = connection.getresponse()
            body = response.read(MAX_REPLY_BYTES)
        except (OSError, http.client.HTTPException) as error:
            raise OutcomeUnknown(
                f"The enrolment service did not answer: {error}. The token may have been used. "
                "Try again, and make another if it is refused."
            ) from None
    if response.status != 200:
        raise Forbidden(body.decode(errors="replace"))
    return msgspec.json.decode(body, type=Welcome)
