"""The product's own links: one copy, twins, or a second copy through the target's region."""

import asyncio

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Raw

from experiments.transports.mix import SETTLE_S, reply_to, time_calls
from skerry.lab.geography import ACCESS_MS
from skerry.lab.wan.relay import Relay
from skerry.lab.wan.routes import Place, Route, Wan
from skerry.net.certificates import key_to_pem
from skerry.net.channel import encode
from skerry.net.routes import RELAY, Relayed
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime import real_runtime

WAYS = ("one copy", "twin links", "second by region")
NODES = {"caller": ("site", "a", 1), "server": ("site", "b", 2), "region": ("region", "c", 3)}
# From the target's site, about the mean inside a region.
REGION_AWAY_MS = 9


async def carry(trial):
    far = trial.round_trip_ms - ACCESS_MS
    positions = {"a": (0, 0), "b": (far, 0), "c": (far, REGION_AWAY_MS)}
    hosts = {site: trial.host(number) for _, site, number in NODES.values()}
    places = [Place(site, host, positions[site]) for site, host in hosts.items()]
    routes = [Route(s, (host, trial.port), (host, trial.port + 1)) for s, host in hosts.items()]
    relay = Relay(0, 1)
    relay.configure(Wan(places, routes, loss_percent=trial.loss * 100, seed=trial.number))
    relay.run()


async def start(trial, part):
    groups, identities = [], {}
    for name, (role, site, number) in NODES.items():
        group, host = "r" if role == "region" else site, trial.host(number)
        member = Member(f"{group}/1", site, f"{host}:{trial.port + 1}", f"{host}:{trial.port}")
        groups.append(Group(group, role, number, "r", (member,)))
        identities[name] = Identity(role, site, member.name)
    key, authority = Ed25519PrivateKey.generate(), trial.authority
    contents = authority.certificate_pem, authority.issue(identities[part], key.public_key())
    files = [trial.folder / f"{trial.number}-{part}.{kind}" for kind in ("ca", "cert", "key")]
    for file, content in zip(files, (*contents, key_to_pem(key)), strict=True):
        file.write_bytes(content)
    host = trial.host(NODES[part][2])
    rpc = Rpc(real_runtime(), TlsNetwork(*files, host), Topology(groups))
    await rpc.listen(f"{host}:{trial.port + 1}")
    return rpc, Method("ask", bytes, bytes, may_shed=trial.way == "twin links")


async def serve(trial, part):
    async def answer(_peer, request):
        return reply_to(request)

    rpc, method = await start(trial, part)
    rpc.serve(method, answer, any_node)
    await asyncio.Event().wait()


async def call(trial, settled):
    rpc, method = await start(trial, "caller")

    async def once(request):
        await rpc.call_group("b", method, request, 8, 1.0)

    async def both_ways(request):
        relayed = Relayed("b/1", method.name, Raw(encode(request)), 8)
        calls = rpc.start("b/1", method, request, 8), rpc.start("r/1", RELAY, relayed, 8)
        await asyncio.wait([call.answer for call in calls], return_when=asyncio.FIRST_COMPLETED)
        for call in calls:
            call.forget()

    await asyncio.sleep(SETTLE_S)
    settled()
    return await time_calls(both_ways if trial.way == "second by region" else once, trial.seconds)
