"""Clients of volumes. Their size is recorded as a `count`, and their server as a `device`."""

import asyncio

from verification.record.clients.things import PATHS, ThingClient
from verification.record.workload import GOOD, UNSURE

# By then, a request that got no answer has taken effect or never will.
LANDED_S = 11


async def use_volume(client: ThingClient, who: str) -> None:
    """Half of them have no zone, and go to their first server's site."""
    rng, load, site = client.rng, client.load, client.rng.choice(client.load.sites)
    zone, server, size = rng.choice([site, None]), client.anchors[who][site], 1
    body, attachments = (
        {"size": 1, "availability_zone": zone},
        f"{PATHS['server']}/{server}/os-volume_attachments",
    )
    key, id, call = await client.make(
        who, "volume", body, set={"count": 1, "device": ""}, site=zone
    )
    if id is None:
        return await client.pause(2)

    def change(method, path, body, **facts):
        return client.call("volume", "edit", who, None, method, path, body, key=key, **facts)

    def detach():
        return change(
            "DELETE", f"{attachments}/{id}", None, set={"device": ""}, how="detach", server=server
        )

    async def shown():
        return (await client.get(who, "volume", key, id)).get("saw", {}).get(key, {})

    await client.list(who, "volume", name=key)
    for _ in range(rng.randint(1, 6)):
        await client.pause(1)
        if load.stop:
            return
        if (roll := rng.random()) < 0.2:
            call = await client.edit(who, "volume", key, id)
        elif roll < 0.4:
            size += 1
            call = await change(
                "POST",
                f"{PATHS['volume']}/{id}/action",
                {"os-extend": {"new_size": size}},
                set={"count": size},
            )
        elif roll < 0.7 and (await shown()).get("device"):
            call = await detach()
        else:
            call = await change(
                "POST",
                attachments,
                {"volumeAttachment": {"volumeId": id}},
                set={"device": server},
                how="attach",
                site=site,
            )
            await asyncio.sleep(LANDED_S * (call["status"] in UNSURE))
        await client.look(who, "volume", key, id, call)
    while not load.stop and (call := await client.get(who, "volume", key, id))["status"] != 404:
        device = call["saw"][key].get("device") if call["status"] in GOOD else None
        if device == "":
            await client.drop(who, "volume", key, id)
            return
        if device:
            await detach()
        await client.pause(0.5)
