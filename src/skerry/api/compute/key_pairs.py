"""Key pairs, which belong to users."""

from operator import attrgetter
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, UnsetType

from skerry.api.compute import public_keys
from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Fields, Key, given, query, show_exact_time
from skerry.api.compute.paging import Paged, page_of
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.models.directory import KeyPair

MAX_PUBLIC_KEY_CHARS = 16384


class _New(Fields):
    name: Annotated[str, Meta(max_length=255, pattern=r"\A[\w .@-]+\Z")]
    public_key: Annotated[str, Meta(max_length=MAX_PUBLIC_KEY_CHARS)] | None = None
    type: Literal["ssh", "x509"] | UnsetType = UNSET
    user_id: Key | UnsetType = UNSET


class _Create(Fields):
    keypair: _New


class _Filters(Paged):
    user_id: Key | None = None


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/os-keypairs", list_key_pairs, Access.READER, takes=None)
    routes.add("POST", "/os-keypairs", create, Access.MEMBER)
    routes.add("GET", "/os-keypairs/{name}", show, Access.READER, takes=("user_id",))
    routes.add("DELETE", "/os-keypairs/{name}", delete, Access.MEMBER, takes=("user_id",))


async def list_key_pairs(call: Call) -> Response:
    filters = query(call.request, _Filters)
    key_pairs = call.services.directory.key_pairs.all(call.request.caller, _user_id(call))
    # Nova pages from 2.35, but openstacksdk sends its limit at 2.10, and then a marker.
    page, links = page_of(call.request, filters, key_pairs, attrgetter("name"), "keypairs_links")
    return json_response({"keypairs": [{"keypair": _render(call, each)} for each in page]} | links)


async def create(call: Call) -> Response:
    sent, caller = call.request.json(_Create).keypair, call.request.caller
    call.check_fields(sent, type=2, user_id=10)
    key_type: Literal["ssh", "x509"] = "x509" if sent.type == "x509" else "ssh"
    public_key, secret = sent.public_key, {}
    if public_key is None:
        runtime = call.services.homes.runtime
        public_key, secret["private_key"] = public_keys.generate(runtime, key_type, caller.user_id)
    key_pair = KeyPair(
        user_id=given(sent.user_id, caller.user_id),
        name=sent.name,
        type=key_type,
        public_key=public_key,
        fingerprint=public_keys.fingerprint(key_type, public_key),
    )
    await call.services.directory.key_pairs.create(caller, key_pair)
    row = _render(call, key_pair) | {"user_id": key_pair.user_id} | secret
    return json_response({"keypair": row}, 201 if call.version >= 2 else 200)


async def show(call: Call) -> Response:
    caller, name = call.request.caller, call.request.params["name"]
    key_pair = await call.services.directory.key_pairs.get(caller, _user_id(call), name)
    row = _render(call, key_pair) | {
        "id": key_pair.number or key_pair.sequence,
        "user_id": key_pair.user_id,
        "created_at": show_exact_time(key_pair.created_at),
        "updated_at": None,
        "deleted": False,
        "deleted_at": None,
    }
    return json_response({"keypair": row})


async def delete(call: Call) -> Response:
    caller, name = call.request.caller, call.request.params["name"]
    await call.services.directory.key_pairs.delete(caller, _user_id(call), name)
    return Response(204 if call.version >= 2 else 202)


def _user_id(call: Call) -> str:
    if user_id := call.request.args.get("user_id"):
        call.needs(10, "user_id")
        return user_id
    return call.request.caller.user_id


def _render(call: Call, key_pair: KeyPair) -> dict[str, Any]:
    return {
        "name": key_pair.name,
        "public_key": key_pair.public_key,
        "fingerprint": key_pair.fingerprint,
    } | ({"type": key_pair.type} if call.version >= 2 else {})
