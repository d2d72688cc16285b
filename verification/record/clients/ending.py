"""What the clients do once the faults are over."""

import asyncio
from functools import partial

from verification.record.clients.listings import list_servers
from verification.record.clients.load import Load
from verification.record.clients.networks import set_network_limits
from verification.record.clients.quota import set_limit, set_reserve
from verification.record.clients.servers import change, launch, show
from verification.record.clients.sets import set_status
from verification.record.clients.things import ThingClient
from verification.record.workload import NETS, SETS, TENANTS, now


async def read_truth(load: Load) -> None:
    for who in TENANTS:
        await asyncio.gather(
            *(
                list_servers(load, who, load.node_at(site), "truth", availability_zone=site)
                for site in load.sites
            )
        )


async def end_servers(load: Load) -> None:
    """Deletes everything, then fills each small quota at one site."""
    for _ in range(30):
        found = [
            (who, site, pages)
            for who in TENANTS
            for site in load.sites
            for pages in [
                (await list_servers(load, who, load.node_at(site), availability_zone=site))[0]
            ]
        ]
        left = [
            (who, row[0], site)
            for who, site, pages in found
            for p in pages or ()
            for row in p["rows"]
        ]
        if not left and all(pages for *_, pages in found):
            break
        for k in range(0, len(left), 20):
            await asyncio.gather(
                *(change(load, *x, "delete", load.node_at(x[2])) for x in left[k : k + 20])
            )
        await asyncio.sleep(1.2)
        await asyncio.gather(*(show(load, *x, load.node_at(x[2])) for x in left))
    load.note(op="emptied", t=now(), left=left)

    async def fill(who):
        for site in load.sites if who in ("res", "rvary") else ():
            await set_reserve(load, who, site, None)
        if who in ("vary", "rvary", "res"):
            await set_limit(load, who, [9, 9, 9 * 512])
        site, got, flavor = load.rng.choice(load.sites), [], "s"
        for _ in range(20):
            got.append((await launch(load, who, site, flavor, load.node_at(site)))[0]["status"])
            if got[-1] != 202:
                break
        load.note(op="filled", who=who, got=got, want={"tight": 11, "ram": 15}.get(who, 9))

    await asyncio.gather(*map(fill, ("tight", "ram", "vary", "rvary", "res")))
    await read_truth(load)


async def end_things(client: ThingClient) -> None:
    """Reads everything at every site, deletes what the networks hold, and then fills each quota and
    the small subnet."""
    load = client.load
    load.note(op="more_ends", t=now())
    for site in load.sites if "directory" in client.parts else ():
        await asyncio.gather(
            *(
                client.list(who, kind, load.node_at(site))
                for who, kinds in (
                    ("admin", "project user flavor"),
                    ("da", "image keypair server_group server_set router"),
                    ("db", "image keypair server_group server_set router"),
                )
                for kind in kinds.split()
            )
        )
    if "sets" in client.parts:
        for _ in range(20):
            seen = await asyncio.gather(*map(partial(set_status, client), SETS))
            if all(c.get("digest", {}).get("is_whole") for c in seen):
                break
            await asyncio.sleep(2)
        lists = await asyncio.gather(
            *(
                client.list(
                    "sets", "server", load.node_at(s), availability_zone=s, freshness="true"
                )
                for s in load.sites
            )
        )
        load.note(
            op="sets_end",
            t=now(),
            sets={c["key"]: [c.get("saw"), c.get("digest")] for c in seen},
            servers=[f for c in lists for f in c.get("saw", {}).values()],
        )

    async def clear(who):
        for _ in range(8):
            left = []
            for kind in ["server", "floatingip", "port", "security_group", "network"]:
                call = await client.list(who, kind)
                found = [(k, f["id"]) for k, f in call.get("saw", {}).items() if k.startswith("K")]
                await asyncio.gather(*(client.drop(who, kind, *x, 1, call["node"]) for x in found))
                left += found + [(kind, call["status"])] * (call["status"] != 200)
            if not left:
                break
            await asyncio.sleep(1)
        load.note(op="more_emptied", t=now(), who=who, left=left)
        await set_network_limits(client, who, NETS[who]["limits"])
        for kind in ("port", "floatingip")[: {"nb": 1, "nd": 0}.get(who, 2)]:
            got, site = [], client.rng.choice(load.sites)
            while len(got) < 20 and set(got) <= {201}:
                body = (
                    dict(network_id=client.net[who]["network"], availability_zone_hints=[site])
                    if kind == "port"
                    else dict(floating_network_id=client.public)
                )
                fields = (
                    dict(device="", groups=client.net[who]["default"])
                    if kind == "port"
                    else dict(port="")
                )
                got.append(
                    (
                        await client.make(
                            who,
                            kind,
                            body,
                            load.node_at(site),
                            set=fields,
                            network=client.net[who]["network"],
                            site=site,
                        )
                    )[2]["status"]
                )
            load.note(
                op="more_filled",
                who=who,
                kind=kind,
                got=got,
                want=NETS[who]["size"] if who == "nb" else NETS[who]["limits"][kind],
            )

    await asyncio.gather(*map(clear, client.net))
