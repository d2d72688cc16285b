"""Clients of networks, ports, floating addresses and security groups."""

import asyncio

from verification.record.clients.things import NET, PATHS, ThingClient
from verification.record.workload import NETS, UNSURE


# Networks.
async def use_port(client: ThingClient, who: str) -> None:
    rng, load, net = client.rng, client.load, client.net[who]
    roll, home = rng.random(), rng.choice(load.sites) if rng.random() < 0.25 else None
    network = (roll < 0.15 and client.some(who, "network")) or (
        client.site_networks[home] if home and roll > 0.7 else net["network"]
    )
    group = (rng.random() < 0.3 and client.some(who, "security_group")) or net["default"]
    body = {"network_id": network, "security_groups": [group]} | (
        {"availability_zone_hints": [home]} if home else {}
    )
    wanted = (
        network == net["network"]
        and rng.random() < 0.25
        and NETS[who]["cidr"].rsplit(".", 1)[0] + f".{rng.randint(2, 14)}"
    )
    body |= {"fixed_ips": [{"ip_address": wanted}]} if wanted else {}
    holders = []

    async def step(key, id):
        roll, site = rng.random(), home or rng.choice(load.sites)
        if roll < 0.15:
            group = client.some(who, "security_group") or net["default"]
            return await client.put(
                who, "port", key, id, {"security_groups": [group]}, {"groups": group}
            )
        if holders and roll < 0.8:
            server = holders.pop()
            return await client.call(
                "port",
                "edit",
                who,
                None,
                "DELETE",
                f"{PATHS['server']}/{server}/os-interface/{id}",
                key=key,
                set={"device": ""},
                how="detach",
                server=server,
            )
        if roll < 0.75:
            server = client.anchors[who][site]
            call = await client.call(
                "port",
                "edit",
                who,
                load.entry(site),
                "POST",
                f"{PATHS['server']}/{server}/os-interface",
                {"interfaceAttachment": {"port_id": id}},
                key=key,
                set={"device": server},
                how="attach",
                site=site,
            )
            holders.extend([server] * (call["status"] in (200, *UNSURE)))
            return call
        name, vm, call = await client.make(
            who,
            "server",
            server_body(client, site, [{"port": id}]),
            load.entry(site),
            port=key,
            site=site,
        )
        if vm:
            load.spawn(retire(client, who, name, vm, site))
        return call

    await client.life(
        who,
        "port",
        body,
        1.2 if who != "nd" else 8,
        3,
        step,
        home,
        set={"device": "", "groups": group},
        network=network,
        wanted=wanted,
        site=home,
    )


def server_body(client: ThingClient, site: str, networks, **more):
    return {
        "flavorRef": client.load.flavors["tiny"],
        "imageRef": client.lab.image,
        "availability_zone": site,
        "networks": networks,
        **more,
    }


async def retire(client: ThingClient, who: str, key: str, vm: str, site: str) -> None:
    await client.get(who, "server", key, vm, client.load.node_at(site))
    await client.pause(1.5)
    if await client.drop(who, "server", key, vm):
        while (
            not client.load.stop
            and (await client.get(who, "server", key, vm, client.load.node_at(site)))["status"]
            != 404
        ):
            await asyncio.sleep(0.7)


async def use_guest(client: ThingClient, who: str) -> None:
    """A server whose launch makes its port."""
    rng, site = client.rng, client.rng.choice(client.load.sites)
    network = (rng.random() < 0.3 and client.some(who, "network")) or client.net[who]["network"]
    group = client.some(who, "security_group") or client.net[who]["default"]
    key, vm, _ = await client.make(
        who,
        "server",
        server_body(client, site, [{"uuid": network}], security_groups=[{"name": group}]),
        client.load.entry(site),
        network=network,
        group=group,
        site=site,
    )
    if vm:
        await retire(client, who, key, vm, site)
    await client.pause(2)


async def use_floating_address(client: ThingClient, who: str) -> None:
    site = client.rng.choice(client.load.sites)
    port = client.rng.random() < 0.3 and client.some(who, "port")

    def step(key, id):
        port = client.some(who, "port") if client.rng.random() < 0.75 else None
        return client.put(who, "floatingip", key, id, {"port_id": port}, {"port": port or ""})

    body = {"floating_network_id": client.public} | (
        {"port_id": port} if port else {"subnet_id": client.site_subnets[site]}
    )
    await client.life(
        who,
        "floatingip",
        body,
        1 if who != "nd" else 8,
        3,
        step,
        None if port else site,
        set={"port": port or ""},
        site=None if port else site,
    )


async def use_security_group(client: ThingClient, who: str) -> None:
    async def step(key, id):
        n = next(client.load.count) % 65000 + 1
        rule = dict(
            security_group_id=id,
            direction="ingress",
            protocol="tcp",
            port_range_min=n,
            port_range_max=n,
        )
        await client.life(who, "security_group_rule", rule, 1, 1, parent=key)
        return {"node": None}

    await client.life(who, "security_group", {}, 1.5, 1, step)


async def use_network(client: ThingClient, who: str) -> None:
    hints = client.rng.sample(client.load.sites, client.rng.choice([0, 0, 2]))
    key, id, call = await client.make(who, "network", {"availability_zone_hints": hints})
    if id:
        del client.things(who, "network")[key]
        name, subnet, call = await client.make(
            who,
            "subnet",
            dict(network_id=id, cidr="172.20.0.0/24", ip_version=4),
            call["node"],
            parent=key,
            of=id,
        )
        if subnet:
            client.things(who, "network")[key] = id
            await client.look(
                who, "subnet", name, subnet, await client.edit(who, "subnet", name, subnet)
            )
        await client.pause(2)
        await client.look(who, "network", key, id, await client.edit(who, "network", key, id))
        await client.drop(who, "network", key, id)
    await client.pause(2)


async def read_networks(client: ThingClient, who: str) -> None:
    await client.pause(0.6)
    rng, roll = client.rng, client.rng.random()
    ages = rng.choice([{}, {"freshness": "true"}, {"freshness": "true"}, {"complete": "true"}])
    if roll < 0.5:
        await client.list(
            who,
            "port",
            **ages,
            **rng.choice(
                [
                    {},
                    {},
                    {"network_id": client.net[who]["network"]},
                    {"device_id": rng.choice([*client.anchors[who].values()])},
                ]
            ),
        )
    elif roll < 0.7:
        await client.list(who, "floatingip", **ages)
    elif roll < 0.8:
        await client.call(
            "use",
            "get",
            who,
            None,
            "GET",
            f"{NET}/quotas/{client.projects[who]}/details",
            digest=lambda r: {k: [v["used"], v["limit"]] for k, v in r["quota"].items()},
        )
    elif roll < 0.9:
        await client.list(who, "server", freshness="true")
    else:
        await client.list(
            who,
            rng.choice(["network", "subnet", "security_group", "security_group_rule", "router"]),
        )


def set_network_limits(client: ThingClient, who: str, limits):
    return client.call(
        "limits",
        "edit",
        who,
        None,
        "PUT",
        f"{NET}/quotas/{client.projects[who]}",
        {"quota": limits},
        client.load.tokens["admin"],
        limits=limits,
    )


async def vary_network_limits(client: ThingClient, who: str) -> None:
    await client.pause(5)
    if not client.load.stop:
        await set_network_limits(
            client,
            who,
            dict(
                port=client.rng.choice([1, 3, 5, 8, -1]),
                floatingip=client.rng.choice([0, 1, 2, -1]),
            ),
        )
