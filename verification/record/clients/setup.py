"""Makes the tenants and what they keep throughout, and starts the clients."""

import asyncio
import json
import time
from functools import partial

from verification.record.clients.directory import gain_and_lose_access, revoker, use_directory
from verification.record.clients.listings import poller
from verification.record.clients.load import Load
from verification.record.clients.networks import (
    read_networks,
    use_floating_address,
    use_guest,
    use_network,
    use_port,
    use_security_group,
    vary_network_limits,
)
from verification.record.clients.quota import quota_admin
from verification.record.clients.servers import adopt, churner, owner, reader
from verification.record.clients.sets import edit_set, read_sets, template
from verification.record.clients.things import KEYSTONE, NET, PATHS, ThingClient
from verification.record.clients.usage import read_usage
from verification.record.clients.volumes import use_volume
from verification.record.lab import User, at_once
from verification.record.workload import (
    FAT_PER_SITE,
    FLAVORS,
    NETS,
    RESERVE,
    SETS,
    TENANTS,
    VOLUME_LIMIT,
    VOLUME_OWNERS,
    VOLUME_TENANT,
    now,
)


def prepare_servers(load: Load) -> None:
    admin, n = load.lab.admin, len(load.sites)
    for name, (vcpus, ram, disk) in FLAVORS.items():
        load.flavors[name] = admin(
            "POST",
            "/flavors",
            {"flavor": {"name": name, "vcpus": vcpus, "ram": ram, "disk": disk}},
            want=200,
        ).body["flavor"]["id"]
    TENANTS["res"]["limit"] = tuple(
        v * n + more for v, more in zip(RESERVE, (3, 6, 6000), strict=False)
    )
    TENANTS["fat"]["owners"] = FAT_PER_SITE * n + 4
    role = next(
        r["id"]
        for r in admin("GET", "/identity/v3/roles", want=200).body["roles"]
        if r["name"] == "member"
    )
    load.logins = {who: f"t-{who}" for who in TENANTS}

    def make(who, at):
        name = load.logins[who]
        project = admin(
            "POST",
            "/identity/v3/projects",
            {"project": {"name": name, "domain_id": "default"}},
            at,
            201,
        ).body["project"]["id"]
        user = admin(
            "POST",
            "/identity/v3/users",
            {"user": {"name": name, "password": name, "domain_id": "default"}},
            at,
            201,
        ).body["user"]["id"]
        admin("PUT", f"/identity/v3/projects/{project}/users/{user}/roles/{role}", None, at, 204)
        admin(
            "PUT",
            f"/os-quota-sets/{project}",
            {
                "quota_set": dict(
                    zip(("instances", "cores", "ram"), TENANTS[who]["limit"], strict=False)
                )
            },
            at,
            200,
        )
        load.projects[who] = project
        return User(load.lab, name, name, name, at)

    users = dict(
        zip(
            TENANTS,
            at_once(lambda x: make(*x), [(who, load.rng.randrange(n)) for who in TENANTS]),
            strict=False,
        )
    )
    load.tokens |= {who: user.token for who, user in users.items()}
    policies = ["anti-affinity", "affinity", "affinity"]
    load.groups = [
        users["group"](
            "POST",
            "/os-server-groups",
            {"server_group": {"name": p, "policy": p}},
            load.rng.randrange(n) * 0,
            200,
        ).body["server_group"]["id"]
        for p in policies
    ]
    time.sleep(3)
    for site in load.sites:
        admin(
            "PUT",
            f"/fleet/v1/quotas/{load.projects['res']}/reserves/{site}",
            {"reserve": dict(zip(("instances", "cores", "ram"), RESERVE, strict=False))},
            want=200,
        )
    fleet = json.loads((load.lab.dir / "fleet-map.json").read_text())
    load.sites_by_number = {g["number"]: g["name"] for g in fleet if g["kind"] == "site"}
    load.regions = {
        g["name"]: {m["name"]: m["site"] for m in g["members"]}
        for g in fleet
        if g["kind"] == "region"
    }
    load.indexes = [m["name"] for g in fleet for m in g["members"] if m.get("keeps_index")]
    load.note(
        op="meta",
        t=now(),
        wall=time.time(),
        sites=load.nodes,
        regions=load.regions,
        indexes=load.indexes,
        projects=load.projects,
        limits={who: t["limit"] for who, t in TENANTS.items()},
        groups=dict(zip(load.groups, policies, strict=False)),
        numbers=load.sites_by_number,
    )


def start_servers(load: Load):
    load.on_rows = partial(adopt, load)
    for who, tenant in TENANTS.items():
        for _ in range(tenant["owners"]):
            load.spawn(owner(load, who))
    for work in (
        *(reader(load) for _ in range(8)),
        *(churner(load) for _ in range(load.hot)),
        quota_admin(load, "vary"),
        quota_admin(load, "rvary"),
        revoker(load),
    ):
        load.spawn(work)
    polls = (
        [("quiet", 0.7, False)] * 4
        + [("quiet", 1, True)] * 2
        + [
            ("quiet", 6, True),
            ("quiet", 20, False),
            ("wide", 1, True),
            ("wide", 3, False),
            ("fat", 1, False),
            ("res", 2, True),
            ("tight", 1, False),
            ("quiet", 1, True, load.rng.choice(load.sites)),
            ("fat", 2, False, load.rng.choice(load.sites)),
        ]
    )
    polls += [("quiet", 1.5, roams, site) for site in load.sites for roams in (False, True)] + [
        ("admin", 3, True),
        ("admin", 3, False),
    ] * (not load.hot)
    return [asyncio.ensure_future(poller(load, *p)) for p in polls]


def prepare_things(client: ThingClient) -> None:
    load, admin, sites = client.load, client.lab.admin, client.load.sites
    client.role = next(
        r["id"]
        for r in admin("GET", f"{KEYSTONE}/roles", want=200).body["roles"]
        if r["name"] == "member"
    )
    client.began = int(time.time())
    networks = admin("GET", PATHS["network"], want=200).body["networks"]
    client.public = next(n["id"] for n in networks if n["name"] == "public")
    client.site_networks, client.site_subnets = (
        {n["name"]: pick(n) for n in networks if n["name"] in sites}
        for pick in (lambda n: n["id"], lambda n: n["subnets"][0])
    )

    def make(who):
        project = admin(
            "POST", PATHS["project"], {"project": {"name": who, "domain_id": "default"}}, want=201
        ).body["project"]["id"]
        user = admin(
            "POST",
            PATHS["user"],
            {"user": {"name": who, "password": who, "domain_id": "default"}},
            want=201,
        ).body["user"]["id"]
        admin("PUT", f"{KEYSTONE}/projects/{project}/users/{user}/roles/{client.role}", want=204)
        admin(
            "PUT",
            f"/os-quota-sets/{project}",
            {"quota_set": dict(instances=-1, cores=-1, ram=-1)},
            want=200,
        )
        me = User(client.lab, who, who, who)
        client.projects[who], load.tokens[who] = project, me.token

        def new(kind, **body):
            return me("POST", PATHS[kind], {kind: body}, want=201).body[kind]["id"]

        if who in NETS and "nets" in client.parts:
            admin("PUT", f"{NET}/quotas/{project}", {"quota": NETS[who]["limits"]}, want=200)
            limit = {"quota_set": {"volumes": VOLUME_LIMIT}}
            if who == VOLUME_TENANT and "volumes" in client.parts:
                admin("PUT", f"/volume/v3/os-quota-sets/{project}", limit, want=200)
            network = new(
                "network", name="lasting", availability_zone_hints=sites[:2] * (who == "nc")
            )
            subnet = new("subnet", network_id=network, cidr=NETS[who]["cidr"], ip_version=4)
            router = new("router", external_gateway_info={"network_id": client.public})
            me(
                "PUT",
                f"{PATHS['router']}/{router}/add_router_interface",
                {"subnet_id": subnet},
                want=200,
            )
            client.net[who] = dict(
                network=network,
                default=me("GET", PATHS["security_group"] + "?name=default", want=200).body[
                    "security_groups"
                ][0]["id"],
            )
            client.anchors[who] = dict(
                zip(
                    sites,
                    at_once(
                        lambda n: me.launch(load.flavors["tiny"], n, 0, 202).body["server"]["id"],
                        range(len(sites)),
                    ),
                    strict=False,
                )
            )
        for name, fields in SETS.items() if who == "sets" and "sets" in client.parts else ():
            client.sets[name] = new(
                "server_set",
                name=name,
                sites=sites,
                min_ready_s=1,
                server=template(client, name, 0),
                **fields,
            )

    at_once(make, [*NETS, "da", "db", "sets"])
    time.sleep(5)
    load.note(
        op="more",
        parts=client.parts,
        projects=client.projects,
        nets=client.net,
        anchors=client.anchors,
        site_networks=client.site_networks,
    )


def start_things(client: ThingClient) -> None:
    work = []
    for who, tenant in NETS.items() if "nets" in client.parts else ():
        work += (
            [(partial(use_port, client), who)] * tenant["ports"]
            + [(partial(use_floating_address, client), who)] * tenant["floating"]
            + [(partial(use_guest, client), who), (partial(read_networks, client), who)] * 2
        )
        work += (
            [(partial(use_security_group, client), who)] * (4 if who == "na" else 1)
            + [(partial(use_network, client), who)] * (3 if who == "na" else 1)
            + [(partial(vary_network_limits, client), who)] * (who == "nc")
        )
    if {"nets", "volumes"} <= set(client.parts):
        work += [(partial(use_volume, client), VOLUME_TENANT)] * VOLUME_OWNERS
    if "directory" in client.parts:
        work += [
            (partial(use_directory, client), k)
            for k in [
                "project",
                "project",
                "project",
                "project",
                "user",
                "user",
                "user",
                "flavor",
                "flavor",
                "image",
                "image",
                "keypair",
                "server_group",
                "server_set",
                "router",
                "aggregate",
            ]
        ] + [(partial(gain_and_lose_access, client),)] * 3
    work += [
        (partial(edit_set, client),),
        (partial(read_sets, client),),
        (partial(read_sets, client),),
        (partial(read_sets, client),),
    ] * ("sets" in client.parts) + [(partial(read_usage, client),)] * 2 * ("usage" in client.parts)
    for each in work:
        client.load.spawn(client.always(*each))
