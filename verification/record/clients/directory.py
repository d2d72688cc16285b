"""Clients that change the directory, and that gain and lose access."""

import asyncio

from verification.record.clients.load import Load
from verification.record.clients.sets import template
from verification.record.clients.things import KEYSTONE, PATHS, ThingClient

PUBLIC_KEY = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIAABAgMEBQYHCAkKCwwNDg8QERITFBUWFxgZGhscHR4f"


# The directory.
async def use_directory(client: ThingClient, kind: str) -> None:
    rng = client.rng
    who = (
        "admin"
        if kind in ("project", "user", "flavor", "aggregate")
        else client.rng.choice(["da", "db"])
    )
    key = client.new_key()
    name = f"name{rng.randrange(4)}" if rng.random() < 0.3 else key
    body = {
        "project": dict(name=name, domain_id="default"),
        "user": dict(name=name, domain_id="default"),
        "flavor": dict(vcpus=1, ram=512, disk=1),
        "image": dict(disk_format="qcow2", container_format="bare"),
        "keypair": dict(public_key=PUBLIC_KEY),
        "server_group": dict(policy="anti-affinity"),
        "server_set": dict(
            sites=client.load.sites[:1],
            per_site=0,
            min_ready_s=0,
            server=template(client, "none", 0),
        ),
        "router": {},
        "aggregate": dict(availability_zone=rng.choice(client.load.sites)),
    }[kind]
    await client.life(
        who,
        kind,
        body,
        rng.choice([0.5, 2, 5]),
        key=key,
        set={"name": name} if kind in ("project", "user") else None,
        **({"zone": body["availability_zone"]} if kind == "aggregate" else {}),
    )


async def gain_and_lose_access(client: ThingClient):
    """A new user gets a token, and then loses it in one of several ways."""
    rng = client.rng
    key = client.new_key()
    project = client.projects[client.rng.choice(["da", "db"])]
    key, user, call = await client.make(
        "admin", "user", dict(domain_id="default", password=key), key=key, set={"name": key}
    )
    if not user:
        return await client.pause(1)
    grant = f"{KEYSTONE}/projects/{project}/users/{user}/roles/{client.role}"
    at = f"{PATHS['user']}/{user}"
    auth = {
        "identity": {"methods": ["password"], "password": {"user": {"id": user, "password": key}}},
        "scope": {"project": {"id": project}},
    }

    def log_in(node=None):
        return client.call(
            "access",
            "login",
            "da",
            node,
            "POST",
            f"{KEYSTONE}/auth/tokens",
            {"auth": auth},
            key=key,
        )

    call = await client.call("access", "grant", "admin", None, "PUT", grant, key=key)
    if call["status"] == 204 and (
        token := (await log_in(call["node"]))["headers"].get("x-subject-token")
    ):

        def use(node=None):
            return client.call(
                "access",
                "use",
                "da",
                node,
                "GET",
                "/compute/v2.1/flavors?limit=1",
                token=token,
                key=key,
            )

        ways = {
            "disable": ("PATCH", at, {"user": {"enabled": False}}),
            "password": ("PATCH", at, {"user": {"password": "other"}}),
            "role": ("DELETE", grant, None),
        }
        if rng.random() < 0.25:
            call = await client.call(
                "access",
                "credential",
                "da",
                call["node"],
                "POST",
                at + "/application_credentials",
                {"application_credential": {"name": key}},
                token,
                key=key,
            )
            if call["status"] == 201:
                made = call["reply"]["application_credential"]
                auth = {
                    "identity": {
                        "methods": ["application_credential"],
                        "application_credential": {"id": made["id"], "secret": made["secret"]},
                    }
                }
                if other := (await log_in(call["node"]))["headers"].get("x-subject-token"):
                    token = other
                    ways = {
                        "credential": (
                            "DELETE",
                            f"{at}/application_credentials/{made['id']}",
                            None,
                        ),
                        "role": ways["role"],
                    }
                ways.pop("password", None)
        await use()
        await client.pause(2)
        await asyncio.gather(use(), use())
        how = rng.choice(list(ways))
        call = await client.call("access", "end", "admin", None, *ways[how], key=key, how=how)
        await use(call["node"])

        async def later():
            for wait in (5.1, 3, 9):
                await asyncio.sleep(wait)
                await asyncio.gather(use(), use(), use(), *[log_in()] if wait == 3 else [])
            await client.drop("admin", "user", key, user)

        client.load.spawn(later())
    else:
        await client.drop("admin", "user", key, user)


async def revoker(load: Load) -> None:
    name, domain = load.logins["wide"], {"domain": {"id": "default"}}
    auth = {
        "auth": {
            "identity": {
                "methods": ["password"],
                "password": {"user": {"name": name, "password": name, **domain}},
            },
            "scope": {"project": {"name": name, **domain}},
        }
    }
    while not load.stop:
        await load.pause(2)
        call = await load.call(
            "login", "wide", load.entry(), "POST", "/identity/v3/auth/tokens", auth
        )
        n = next(load.count)
        if token := call["headers"].get("x-subject-token"):

            def use(node, token=token, n=n):
                return load.call("token", "wide", node, "GET", "/flavors?limit=1", token=token, n=n)

            await use(load.entry())
            call = await load.call(
                "revoke",
                "wide",
                load.entry(),
                "DELETE",
                "/identity/v3/auth/tokens",
                headers={"X-Subject-Token": token},
                n=n,
            )
            await use(call["node"])

            async def later(use=use):
                for wait in (5.1, 4, 20):
                    await asyncio.sleep(wait)
                    await asyncio.gather(use(load.entry()), use(load.entry()))

            load.spawn(later())
