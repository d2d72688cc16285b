"""An admin who changes limits and reserves."""

from verification.record.clients.load import Load


def set_limit(load: Load, who: str, limit, node=None):
    body = {
        "quota_set": {
            unit: v
            for unit, v in zip(("instances", "cores", "ram"), limit, strict=False)
            if v is not None
        }
    }
    return load.call(
        "limit",
        who,
        node or load.entry(),
        "PUT",
        f"/os-quota-sets/{load.projects[who]}",
        body,
        token=load.tokens["admin"],
        limit=limit,
    )


def set_reserve(load: Load, who: str, site: str, size, node=None):
    body = size and {"reserve": dict(zip(("instances", "cores", "ram"), size, strict=False))}
    return load.call(
        "reserve",
        who,
        node or load.entry(),
        "PUT" if size else "DELETE",
        f"/fleet/v1/quotas/{load.projects[who]}/reserves/{site}",
        body,
        token=load.tokens["admin"],
        site=site,
        size=size or (0, 0, 0),
    )


async def quota_admin(load: Load, who: str) -> None:
    rng = load.rng
    while not load.stop:
        await load.pause(5)
        if who == "rvary" and rng.random() < 0.7:
            await set_reserve(
                load,
                who,
                rng.choice(load.sites[:4]),
                rng.choice([None, None, (1, 2, 3000), (2, 3, 4000), (3, 6, 3100)]),
            )
        else:
            limit = [
                rng.choice([2, 4, 6, 10, -1]),
                rng.choice([4, 7, 12, 20, -1]),
                rng.choice([4000, 8000, 12000, 20000, -1]),
            ]
            await set_limit(
                load,
                who,
                [v if rng.random() < 0.6 or k == 1 else None for k, v in enumerate(limit)],
            )
