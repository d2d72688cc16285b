"""Clients of server sets."""

from verification.record.clients.things import PATHS, ThingClient
from verification.record.workload import SETS


# Server sets and usage.
def template(client: ThingClient, name: str, version):
    return {
        "flavorRef": client.load.flavors["tiny"],
        "imageRef": client.lab.image,
        "tags": [name],
        "metadata": {"version": str(version)},
    }


async def edit_set(client: ThingClient) -> None:
    await client.pause(4)
    rng, n = client.rng, next(client.load.count)
    if client.load.stop:
        return
    if rng.random() < 0.3:
        await client.put(
            "sets",
            "server_set",
            "rolled",
            client.sets["rolled"],
            {"server": template(client, "rolled", n)},
            {},
            version=str(n),
        )
    else:
        count = rng.randrange(4)
        sites = sorted(rng.sample(client.load.sites, rng.randint(1, len(client.load.sites))))
        await client.put(
            "sets",
            "server_set",
            "varied",
            client.sets["varied"],
            {"per_site": count, "sites": sites},
            {"count": count, "sites": ",".join(sites)},
        )


def set_status(client: ThingClient, name: str):
    def digest(r):
        return {k: r["server_set"][k] for k in ("status", "is_whole", "paused")} | {
            "version": r["server_set"]["server"]["metadata"]["version"]
        }

    return client.call(
        "server_set",
        "get",
        "sets",
        None,
        "GET",
        f"{PATHS['server_set']}/{client.sets[name]}",
        key=name,
        digest=digest,
    )


async def read_sets(client: ThingClient) -> None:
    await client.pause(0.4)
    site = client.rng.choice(client.load.sites)
    call = await client.list(
        "sets", "server", client.load.node_at(site), availability_zone=site, freshness="true"
    )
    steady = [k for k, f in call.get("saw", {}).items() if f["tags"] == ["steady"]]
    if steady and client.rng.random() < 0.1 and not client.load.stop:
        await client.call(
            "server",
            "drop",
            "sets",
            call["node"],
            "DELETE",
            f"{PATHS['server']}/{steady[0]}",
            key=steady[0],
            site=site,
        )
    if client.rng.random() < 0.5:
        await set_status(client, client.rng.choice(list(SETS)))
