"""Puts the gateway on a socket."""

import asyncio
import ssl
from collections.abc import Awaitable, Callable

from aiohttp import web

from skerry.api.errors import fault_response
from skerry.api.messages import MAX_BODY_BYTES, Request, Response
from skerry.net.tls import split_address

BODY_TIMEOUT_S = 10.0


async def serve_http(
    handle: Callable[[Request], Awaitable[Response]],
    address: str,
    base_url: str,
    tls: ssl.SSLContext | None = None,
) -> asyncio.AbstractServer:
    async def answer(raw: web.BaseRequest) -> Response:
        path, _, query = raw.raw_path.partition("?")
        try:
            async with asyncio.timeout(BODY_TIMEOUT_S):
                body = await raw.read()
        except web.HTTPRequestEntityTooLarge:
            return fault_response(413, f"A body may have at most {MAX_BODY_BYTES} bytes.", path)
        except TimeoutError:
            return fault_response(408, "The request's body did not arrive in time.", path)
        headers = {name.lower(): value for name, value in raw.headers.items()}
        return await handle(Request(raw.method, path, query, headers, body, base_url))

    async def respond(raw: web.BaseRequest) -> web.StreamResponse:
        response = await answer(raw)
        headers = response.headers | {"Content-Type": response.content_type}
        return web.Response(status=response.status, body=response.body, headers=headers)

    return await asyncio.get_running_loop().create_server(
        web.Server(respond, access_log=None),
        *split_address(address),
        ssl=tls,
        backlog=1024,
        reuse_address=True,
    )
