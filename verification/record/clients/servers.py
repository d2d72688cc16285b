"""Clients that launch, change, read and delete servers."""

import asyncio

from verification.record.clients.listings import list_servers
from verification.record.clients.load import Load
from verification.record.workload import NO_ANSWER, TENANTS


def adopt(load: Load, who: str, rows) -> None:
    """Servers that no owner knows of, from batches and unanswered launches, get one."""
    for vm, name, status, _, _, _, site, *_ in rows:
        if (
            vm not in load.owned
            and status != "DELETED"
            and name.split("-")[0] in load.settled
            and who in TENANTS
            and not load.stop
        ):
            load.owned.add(vm)
            load.spawn(live_out(load, who, vm, site, 1))


async def launch(
    load: Load,
    who: str,
    site: str,
    flavor: str,
    node=None,
    keyed=False,
    counts=(1, 1),
    group=None,
    race=False,
    **facts,
):
    name = f"L{next(load.count)}x"
    server = {
        "name": name,
        "flavorRef": load.flavors[flavor],
        "imageRef": load.lab.image,
        "networks": "auto",
        "description": "0",
    }
    server |= {"availability_zone": site} if site else {}
    server |= {"min_count": counts[0], "max_count": counts[1]} if counts[1] > 1 else {}
    node = node or load.entry(site)
    door = node.split("/")[0]

    def send(node, **other):
        body = {"server": server | other} | (
            {"os:scheduler_hints": {"group": group}} if group else {}
        )
        return load.call(
            "launch",
            who,
            node,
            "POST",
            "/servers",
            body,
            {"Idempotency-Key": name} if keyed else None,
            name=name,
            site=site,
            flavor=flavor,
            keyed=keyed,
            counts=counts,
            group=group,
            other=bool(other),
            **facts,
        )

    def again(**other):
        return send(load.entry(site, 0.4) if site or not other else load.node_at(door), **other)

    calls = await asyncio.gather(send(node), *(again() for _ in range(2 * (race and keyed))))
    for _ in range(8 if keyed else 0):
        if (
            any(c["status"] == 202 for c in calls)
            or all(c["status"] not in (NO_ANSWER, 504) for c in calls)
            or load.stop
        ):
            break
        await asyncio.sleep(load.rng.random() * 2)
        calls.append(await again())
    made = next((c for c in calls if c["status"] == 202), calls[-1])
    # With no site, another body is the same request only at the site where the first landed.
    door = load.sites_by_number[int(made["vm"].split("-")[3], 16) & 0xFFF] if "vm" in made else door
    load.owned.add(made.get("vm"))
    load.settled.add(name)
    return made, again


async def churner(load: Load) -> None:
    """Launches and deletes at the first site as fast as it is answered."""
    site = load.sites[0]
    while not load.stop:
        call, _ = await launch(
            load, "hot", site, "tiny", load.node_at(site), load.rng.random() < 0.5
        )
        if call["status"] == 202:
            while not load.stop and (
                await change(load, "hot", call["vm"], site, "delete", load.node_at(site))
            )["status"] not in (204, 404):
                await asyncio.sleep(0.2)
        await asyncio.sleep(load.rng.random() * 0.2)


async def owner(load: Load, who: str) -> None:
    tenant, rng = TENANTS[who], load.rng
    await load.pause(min(tenant["think"], 3))
    while not load.stop:
        site = None if rng.random() < tenant.get("nosite", 0.08) else load.site_for(who)
        group = None
        if who == "group":
            group, site = rng.choice(load.groups), site or load.site_for(who)
        counts = (
            rng.choice([(1, 3), (2, 2), (2, 4)])
            if rng.random() < tenant.get("batch", 0)
            else (1, 1)
        )
        keyed = rng.random() < 0.6
        call, again = await launch(
            load,
            who,
            site,
            rng.choice(tenant["flavors"]),
            None,
            keyed,
            counts,
            group,
            rng.random() < 0.3,
        )
        if call["status"] != 202:
            await load.pause(min(tenant["think"], 3))
            continue
        site = site or load.sites_by_number[int(call["vm"].split("-")[3], 16) & 0xFFF]
        if counts[1] > 1 or rng.random() < 0.15:
            await list_servers(load, who, call["node"])
        if keyed and rng.random() < 0.3:
            await (again() if rng.random() < 0.7 else again(description="other"))
        await live_out(load, who, call["vm"], site, tenant["steps"])
        if keyed and rng.random() < 0.3 and not load.stop:
            await again()


def show(load: Load, who: str, vm: str, site: str, node=None):
    return load.call(
        "show",
        who,
        node or load.entry(site),
        "GET",
        f"/servers/{vm}?freshness=true",
        vm=vm,
        site=site,
    )


async def change(load: Load, who: str, vm: str, site: str, verb: str, node=None):
    node, path = node or load.entry(site), f"/servers/{vm}"
    if verb == "edit":
        value = str(next(load.count))
        return await load.call(
            "act",
            who,
            node,
            "PUT",
            path,
            {"server": {"description": value}},
            vm=vm,
            site=site,
            verb=verb,
            value=value,
        )
    if verb == "delete":
        return await load.call("act", who, node, "DELETE", path, vm=vm, site=site, verb=verb)
    value = load.rng.choice(TENANTS[who]["flavors"]) if verb == "resize" else None
    body = {
        "stop": {"os-stop": None},
        "start": {"os-start": None},
        "hard_reboot": {"reboot": {"type": "HARD"}},
        "confirm": {"confirmResize": None},
        "revert": {"revertResize": None},
        "pause": {"pause": None},
        "unpause": {"unpause": None},
        "rebuild": {"rebuild": {"imageRef": load.lab.image}},
        "migrate": {"migrate": None},
        "live_migrate": {"os-migrateLive": {"host": None, "block_migration": "auto"}},
        "resize": {"resize": {"flavorRef": load.flavors.get(value)}},
    }[verb]
    return await load.call(
        "act",
        who,
        node,
        "POST",
        path + "/action",
        body,
        token=load.tokens["admin"] if verb.endswith("migrate") else None,
        vm=vm,
        site=site,
        verb=verb,
        value=value,
    )


async def live_out(load: Load, who: str, vm: str, site: str, steps: int) -> None:
    tenant, rng = TENANTS[who], load.rng
    load.live[vm] = (who, site)
    choices = {
        "ACTIVE": [
            "edit",
            "edit",
            "stop",
            "resize",
            "resize",
            "resize",
            "hard_reboot",
            "pause",
            "migrate",
            "live_migrate",
            "rebuild",
        ],
        "ERROR": ["hard_reboot", "rebuild", "stop"],
        "PAUSED": ["unpause", "edit"],
        "SHUTOFF": ["edit", "start", "resize", "hard_reboot", "rebuild"],
        "VERIFY_RESIZE": ["confirm", "revert", "confirm", "revert", "edit"],
    }
    for _ in range(rng.randint(0, 2 * steps)):
        await load.pause(tenant["think"])
        if load.stop:
            return
        seen = await show(load, who, vm, site)
        verbs = choices.get(seen.get("row", [0] * 3)[2], ["edit", "stop", "confirm"])
        verbs = [v for v in verbs if who != "fat" or v not in ("resize", "migrate", "live_migrate")]
        done = await asyncio.gather(
            *(
                change(load, who, vm, site, rng.choice(verbs))
                for _ in range(1 + (rng.random() < 0.15))
            )
        )
        await (
            list_servers(load, who, done[0]["node"])
            if rng.random() < 0.08
            else show(load, who, vm, site)
        )
    await load.pause(tenant["think"])
    while not load.stop:
        if (await change(load, who, vm, site, "delete"))["status"] in (204, 404):
            break
        await asyncio.sleep(1)
    wait = 0.15
    while (
        not load.stop
        and (seen := await show(load, who, vm, site, load.node_at(site)))["status"] != 404
    ):
        await asyncio.sleep(wait := min(wait * 1.5, 2))
    load.live.pop(vm, None)


async def reader(load: Load) -> None:
    rng = load.rng
    while not load.stop:
        await load.pause(0.12)
        who, roll = rng.choice([t for t in TENANTS if t != "hot"]), rng.random()
        if roll < 0.5 and load.live:
            vm = rng.choice(list(load.live))
            await show(load, load.live[vm][0], vm, load.live[vm][1])
        elif roll < 0.8:
            query = rng.choice(
                [
                    {},
                    {},
                    {},
                    {"availability_zone": rng.choice(load.sites)},
                    {"complete": "true"},
                    {"name": str(rng.randrange(10)) + "x"},
                    {
                        "sort_key": rng.choice(["uuid", "display_name", "availability_zone"]),
                        "sort_dir": rng.choice(["asc", "desc"]),
                    },
                    {"status": rng.choice(["ACTIVE", "SHUTOFF"])},
                ]
            )
            await list_servers(load, who, load.entry(), limit=rng.choice([1000, 1000, 7]), **query)
        elif roll < 0.9:
            await load.call("use", who, load.entry(), "GET", "/limits?freshness=true")
        elif roll < 0.94:
            await load.call("ports", who, load.entry(), "GET", "/network/v2.0/ports?freshness=true")
        elif roll < 0.97:
            group = rng.choice(load.groups)
            await load.call(
                "members",
                "group",
                load.entry(),
                "GET",
                f"/os-server-groups/{group}?freshness=true",
                group=group,
            )
        else:
            await load.call(
                "reserves",
                "rvary",
                load.entry(),
                "GET",
                f"/fleet/v1/quotas/{load.projects['rvary']}/reserves",
            )
