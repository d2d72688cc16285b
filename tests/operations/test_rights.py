"""What each kind of certificate may ask, checked against every handler of a running fleet."""

import importlib
import pkgutil
from types import SimpleNamespace

import msgspec
import pytest
from msgspec import inspect

import skerry
from simulation.fleet import Fleet, Layout
from simulation.world import World
from skerry.directory import claims
from skerry.mapper import Procedure, replace
from skerry.net.rpc import Method
from skerry.node.care.agents import AgentMailbox
from skerry.node.care.caretaker import NodeCaretaker
from skerry.runtime.errors import Forbidden, SkerryError, Unauthenticated
from tests.operations.rights import RIGHTS
from tests.operations.rights.callers import ADMIN, OPERATOR, PEER, USER

SITE, REGION, ROGUE = "site-001/node-1", "region-01/node-1", "site-004/node-1"
# ROGUE is a node of its parent.
HUB = "site-005/node-1"
CALLERS = {
    SITE: {
        "operator": "operator",
        "peer": "site-001/node-2",
        "other site": ROGUE,
        "own region": "region-01/node-2",
        "other region": "region-02/node-1",
        "own agent": "site-001/agent",
        "other agent": "site-004/agent",
    },
    REGION: {
        "operator": "operator",
        "peer": "region-01/node-2",
        "other site": ROGUE,
        "other region": "region-02/node-1",
        "other agent": "site-001/agent",
    },
}


@pytest.fixture(scope="module")
def fleet():
    with World(1) as world:
        fleet = Fleet(world, Layout(sites=4, regions=2, hubs=(1,))).start()
        # A real process adds these two, as they need files. No order is carried out here.
        config, path = SimpleNamespace(token_key=None), SimpleNamespace(absolute=str)
        for node in (fleet[SITE], fleet[REGION]):
            node.call(NodeCaretaker, node.program, None, config, path, None, None)
        fleet[SITE].call(AgentMailbox, fleet[SITE].program.homes)
        group = {"server_group": {"name": "together", "policy": "affinity"}}
        made = fleet.tenant.post("/compute/v2.1/os-server-groups", group).expect(200)
        group_id = made.json["server_group"]["id"]
        fleet.ids = {"project_id": fleet.tenant.project_id, "group_id": group_id}
        world.run_for(5)
        yield fleet


@pytest.fixture(scope="module")
def methods():
    found = {}
    for module in pkgutil.walk_packages(skerry.__path__, "skerry."):
        needs_an_extra = module.name.startswith("skerry.agent.libvirt.")
        if module.name.split(".")[1] not in ("__main__", "cli", "lab") and not needs_an_extra:
            values = vars(importlib.import_module(module.name)).values()
            found |= {value.name: value for value in values if isinstance(value, Method)}
    return found


def handlers(node):
    rpc, store = node.program.homes.rpc, node.program.store
    return rpc._calls | rpc._messages | store._reads | store._writes


def test_the_table_has_every_call_and_no_other(fleet, methods):
    served = handlers(fleet[SITE]) | handlers(fleet[REGION]) | handlers(fleet[HUB])
    assert sorted(RIGHTS) == sorted(served) == sorted(methods)


@pytest.mark.parametrize("node", CALLERS)
def test_each_call_admits_exactly_the_certificates_in_its_row(fleet, node):
    found, wanted = {}, {}
    for name, handler in handlers(fleet[node]).items():
        callers = {kind: fleet[caller].identity for kind, caller in CALLERS[node].items()}
        found[name] = {kind for kind, identity in callers.items() if handler.allow(identity)}
        wanted[name] = RIGHTS[name] & callers.keys()
        if node == REGION and "own region" in RIGHTS[name] and name != "store.witness":
            wanted[name].add("peer")
    assert found == wanted


def example(kind, token, ids, field=""):
    """The plainest value of a type, with that token wherever the type has a place for one."""
    match kind:
        case _ if field == "token":
            return token
        case inspect.StrType() | inspect.UnionType() if field == "request":
            return token
        case inspect.StructType():
            fields = [f for f in kind.fields if f.required or f.name == "token"]
            return kind.cls(**{f.name: example(f.type, token, ids, f.name) for f in fields})
        case inspect.TupleType():
            first, *rest = (example(item, token, ids) for item in kind.item_types)
            return (token if field == "request" else first, *rest)
        case inspect.UnionType():
            return example(kind.types[0], token, ids, field)
        case inspect.LiteralType():
            return kind.values[0]
        case inspect.StrType():
            return ids.get(field, "x")
        case inspect.ListType() | inspect.VarTupleType():
            return ()
    plain = {inspect.IntType: 1, inspect.FloatType: 1.0, inspect.BoolType: False}
    return (plain | {inspect.BytesType: b"", inspect.DictType: {}}).get(type(kind))


def refusal_of(fleet, method, token):
    """How a node answers another site's node that makes this call with that token."""
    kind = inspect.type_info(method.decode_request.__self__.type)
    request = example(kind, token, fleet.ids, "request")
    method.decode_request(msgspec.msgpack.encode(request))
    rogue, homes = fleet[ROGUE], fleet[ROGUE].program.homes
    node = fleet[SITE if method.name in handlers(fleet[SITE]) else REGION]
    group = node.program.homes.group
    if not isinstance(method, Procedure):
        call = homes.rpc.call_group(group, method, request, 5)
    elif method.name in node.program.store._reads:
        call = homes.read(group, method, request)
    else:
        call = homes.write(group, method, request)
    try:
        rogue.run(call)
    except (Forbidden, Unauthenticated) as error:
        return error
    except SkerryError:
        pass
    return None


def signed_by_rogue(fleet, **changes):
    real = claims.parse(fleet.admin.token).claims
    return fleet[ROGUE].program.tokens.sign(replace(real, signer=ROGUE, **changes))


@pytest.mark.parametrize("name", [name for name, row in RIGHTS.items() if row & ADMIN])
def test_a_sites_keys_do_not_pass_for_an_admin_elsewhere(fleet, methods, name):
    assert refusal_of(fleet, methods[name], fleet.admin.token) is None
    forgeries = [
        signed_by_rogue(fleet),
        signed_by_rogue(fleet, elevated=False),
        signed_by_rogue(fleet, elevated=False, role="member"),
        "",
    ]
    for token in forgeries:
        assert refusal_of(fleet, methods[name], token)
    try:
        without_a_token = refusal_of(fleet, methods[name], None)
    except msgspec.ValidationError:
        return  # This call cannot be made without one.
    assert without_a_token


@pytest.mark.parametrize("name", [name for name, row in RIGHTS.items() if row & USER])
def test_a_call_for_a_user_checks_the_token_where_it_runs(fleet, methods, name):
    assert refusal_of(fleet, methods[name], fleet.admin.token) is None
    assert isinstance(refusal_of(fleet, methods[name], "not a token"), Unauthenticated)


@pytest.mark.parametrize("name", [name for name, row in RIGHTS.items() if row <= OPERATOR | PEER])
def test_another_site_cannot_make_the_calls_of_operators_and_peers(fleet, methods, name):
    rogue, site = fleet[ROGUE], fleet[SITE]
    if name not in handlers(site) | handlers(fleet[REGION]):
        rogue, site = site, fleet[HUB]
    written_at = "site-001" if name in site.program.store._writes else "region-01"
    homes, dropped = rogue.program.homes, site.runtime.counts["messages_dropped"]
    if name in site.program.homes.rpc._messages:
        rogue.call(homes.rpc.send, site.name, methods[name], None)
        fleet.world.run_until(lambda: site.runtime.counts["messages_dropped"] > dropped)
        return
    with pytest.raises(Forbidden, match="does not allow"):
        if name in site.program.store._reads:
            rogue.run(homes.read("site-001", methods[name], None))
        elif isinstance(methods[name], Procedure) or name in site.program.store._writes:
            rogue.run(homes.write(written_at, methods[name], None))
        else:
            at = site.name if name in site.program.homes.rpc._calls else "region-01/node-1"
            rogue.run(homes.rpc.call(at, methods[name], None, 5))
