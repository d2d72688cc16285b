"""Makes, edits, reads and deletes things of any kind: ports, users, images and so on.

Each call is one line with op `x`. A thing has a `key` that its client chose. `set` is what a change
asks for, and `saw` is what a reply showed, by key.
"""

import asyncio
import urllib.parse

from verification.record.clients.load import Load
from verification.record.workload import GOOD, UNSURE, Line, now

NET, KEYSTONE, DOMAIN = "/network/v2.0", "/identity/v3", {"domain": {"id": "default"}}
PATHS = {
    **{
        k: f"{NET}/{k.replace('_', '-')}s"
        for k in [
            "port",
            "floatingip",
            "network",
            "subnet",
            "router",
            "security_group",
            "security_group_rule",
        ]
    },
    "project": f"{KEYSTONE}/projects",
    "user": f"{KEYSTONE}/users",
    "flavor": "/compute/v2.1/flavors",
    "image": "/image/v2/images",
    "keypair": "/compute/v2.1/os-keypairs",
    "server_group": "/compute/v2.1/os-server-groups",
    "server_set": "/fleet/v1/server-sets",
    "server": "/compute/v2.1/servers",
    "volume": "/volume/v3/volumes",
    "aggregate": "/compute/v2.1/os-aggregates",
}
TAGGED = [
    "port",
    "floatingip",
    "network",
    "subnet",
    "router",
    "security_group",
    "project",
    "image",
    "server",
]


def shown(kind: str, row):
    row = row.get("keypair", row)
    key, colon, text = (row.get("description") or "").partition(":")
    fields = {"id": row.get("id", row.get("name")) if kind != "keypair" else row["name"]}
    fields |= {"text": text} if colon else {}
    fields |= {"tags": row["tags"]} if kind in TAGGED and "tags" in row else {}
    if kind == "port":
        fields |= dict(
            device=row["device_id"],
            groups=",".join(sorted(row["security_groups"])),
            ip=(row["fixed_ips"] or [{}])[0].get("ip_address"),
            mac=row["mac_address"],
            network=row["network_id"],
        )
        fields |= {"age": row["skerry:age_ms"]} if row.get("skerry:age_ms") else {}
        fields |= {"state": "UNKNOWN"} if row["status"] == "UNKNOWN" else {}
    elif kind == "floatingip":
        fields |= dict(
            port=row["port_id"] or "", ip=row["floating_ip_address"], fixed=row["fixed_ip_address"]
        )
        fields |= {"state": "UNKNOWN"} if row["status"] == "UNKNOWN" else {}
    elif kind == "volume":
        fields["count"] = row["size"]
        if row["status"] in ("available", "in-use"):
            fields["device"] = "".join(each["server_id"] for each in row["attachments"])
    elif kind in ("project", "user"):
        fields["name"] = row["name"]
    elif kind == "server_set":
        fields |= dict(
            text=str(row["min_ready_s"]),
            count=row["per_site"],
            sites=",".join(sorted(row["sites"])),
        )
    elif kind == "aggregate" and "metadata" in row:
        fields["text"] = row["metadata"].get("text", "0")
    elif kind == "server" and "status" in row:
        fields |= dict(
            state=row["status"],
            task=row["OS-EXT-STS:task_state"],
            site=row["OS-EXT-AZ:availability_zone"],
            age=row.get("skerry:age_ms"),
            version=row["metadata"].get("version"),
            ips=[
                [n, a["addr"], a.get("OS-EXT-IPS:type")]
                for n, each in row["addresses"].items()
                for a in each
            ],
        )
    return key if colon else row["name"] if kind in (
        "keypair",
        "server_group",
        "server_set",
        "aggregate",
    ) else fields["id"], fields


class ThingClient:
    # `prepare_things` sets these.
    began: int
    role: str
    public: str
    site_networks: dict[str, str]
    site_subnets: dict[str, str]

    def __init__(self, load: Load, parts) -> None:
        self.load = load
        self.lab = load.lab
        self.rng = load.rng
        self.parts = parts
        self.pause = load.pause
        self.projects, self.net, self.anchors, self.sets, self.orphans = {}, {}, {}, {}, set()
        # By tenant and kind: the ids of the things that have an owner now, by key.
        self.live = {}

    def things(self, who: str, kind: str):
        return self.live.setdefault((who, kind), {})

    def some(self, who: str, kind: str):
        return self.rng.choice([*self.things(who, kind).values()] or [None])

    async def call(
        self,
        kind: str,
        verb: str,
        who: str,
        node: str,
        method: str,
        path: str,
        body=None,
        token=None,
        headers=None,
        digest=None,
        **facts,
    ):
        load, node = self.load, node or self.load.entry()
        sent = {
            "X-Auth-Token": token or load.tokens[who],
            "OpenStack-API-Version": "compute 2.79",
            **(headers or {}),
        }
        t0 = now()
        status, got, reply = await load.http(node, method, path, body, sent)
        line = dict(
            op="x",
            kind=kind,
            verb=verb,
            who=who,
            node=node,
            t0=t0,
            t1=now(),
            status=status,
            path=path,
            **facts,
        )
        if "skerry-age-ms" in got:
            line["age"] = int(got["skerry-age-ms"])
        if {"skerry-age-ms", "skerry-unavailable-sites"} & got.keys():
            line["unavailable"] = int(got.get("skerry-unavailable-sites", 0))
        if status >= 400:
            line["msg"] = (
                next(
                    (v.get("message") for v in (reply or {}).values() if isinstance(v, dict)), None
                )
                or (reply or {}).get("message")
                or str(reply)
            )
            line["req"] = got.get("x-openstack-request-id")
        elif reply:
            if "freshness" in reply:
                line["named"] = reply["freshness"]["unavailable_sites"]
            if digest:
                line["digest"] = digest(reply)
            if verb == "list":
                rows = [shown(kind, r) for r in reply[kind + "s"]]
                line["saw"] = dict(rows)
                line["twice"] = (
                    [k for k, _ in rows if sum(j == k for j, _ in rows) > 1]
                    if len(dict(rows)) < len(rows)
                    else []
                )
                for key in self.orphans & line["saw"].keys() if not load.stop else ():
                    self.orphans.discard(key)
                    load.spawn(self.drop(who, kind, key, line["saw"][key]["id"]))
            elif kind in PATHS and (row := reply if kind == "image" else reply.get(kind)):
                key, fields = shown(kind, row)
                line["saw"] = {facts["key"] if kind == "server" else key: fields}
        load.note(**line)
        if status == 401 and who == "admin" and not token:
            await load.log_admin_in()
        return {**line, "headers": got, "reply": reply}

    # Any thing.
    def new_key(self):
        return f"K{next(self.load.count)}"

    async def make(self, who: str, kind: str, body, node=None, key=None, set=None, **facts):
        key = key or self.new_key()
        has_text = kind not in ("keypair", "server_group", "server_set", "aggregate")
        body = (
            ({} if kind in ("floatingip", "security_group_rule") else {"name": key})
            | ({"description": f"{key}:0"} if has_text else {})
            | body
        )
        call = await self.call(
            kind,
            "make",
            who,
            node,
            "POST",
            PATHS[kind],
            body if kind == "image" else {kind: body},
            key=key,
            set={"text": "0", **(set or {})},
            **facts,
        )
        if call["status"] in UNSURE:
            self.orphans.add(key)
        if call["status"] not in GOOD:
            return key, None, call
        self.things(who, kind)[key] = made = call["saw"][key]["id"]
        return key, made, call

    def get(self, who: str, kind: str, key: str, id: str, node=None):
        return self.call(kind, "get", who, node, "GET", f"{PATHS[kind]}/{id}", key=key)

    def list(self, who: str, kind: str, node=None, **query):
        path = (
            PATHS[kind]
            + "/detail" * (kind in ("flavor", "server", "volume"))
            + "?" * bool(query)
            + urllib.parse.urlencode(query)
        )
        return self.call(kind, "list", who, node, "GET", path, query=query)

    def put(self, who: str, kind: str, key: str, id: str, body, set, node=None, **facts):
        return self.call(
            kind,
            "edit",
            who,
            node,
            "PATCH" if kind in ("project", "user") else "PUT",
            f"{PATHS[kind]}/{id}",
            {kind: body},
            key=key,
            set=set,
            **facts,
        )

    def edit(self, who: str, kind: str, key: str, id: str, node=None):
        n, path = next(self.load.count), f"{PATHS[kind]}/{id}"
        if kind in TAGGED and self.rng.random() < 0.35:
            return self.call(
                kind, "edit", who, node, "PUT", f"{path}/tags/t{n}", key=key, set={}, tag=f"t{n}"
            )
        if kind in ("project", "user") and self.rng.random() < 0.35:
            name = f"name{self.rng.randrange(4)}"
            return self.put(who, kind, key, id, {"name": name}, {"name": name}, node)
        if kind == "image":
            return self.call(
                kind,
                "edit",
                who,
                node,
                "PATCH",
                path,
                [{"op": "replace", "path": "/description", "value": f"{key}:{n}"}],
                headers={"Content-Type": "application/openstack-images-v2.1-json-patch"},
                key=key,
                set={"text": str(n)},
            )
        if kind == "server_set":
            return self.put(
                who, kind, key, id, {"min_ready_s": n % 3600}, {"text": str(n % 3600)}, node
            )
        if kind == "aggregate":
            return self.call(
                kind,
                "edit",
                who,
                node,
                "POST",
                path + "/action",
                {"set_metadata": {"metadata": {"text": str(n)}}},
                key=key,
                set={"text": str(n)},
            )
        if kind in ("keypair", "server_group", "security_group_rule"):
            return self.get(who, kind, key, id, node)
        return self.put(who, kind, key, id, {"description": f"{key}:{n}"}, {"text": str(n)}, node)

    async def look(self, who: str, kind: str, key: str, id: str, call: Line) -> None:
        """Where the change went in, then elsewhere, and elsewhere again once its 5 s have
        passed."""
        await (
            self.get(who, kind, key, id, call["node"])
            if self.rng.random() < 0.75
            else self.list(who, kind, call["node"])
        )
        await self.get(who, kind, key, id)

        async def later():
            await asyncio.sleep(5.1)
            await (
                self.get(who, kind, key, id) if self.rng.random() < 0.7 else self.list(who, kind)
            )

        if kind not in ("port", "floatingip", "server", "volume"):
            self.load.spawn(later())

    async def drop(self, who: str, kind: str, key: str, id: str, tries=60, node=None):
        for n in range(tries):
            call = await self.call(
                kind, "drop", who, node, "DELETE", f"{PATHS[kind]}/{id}", key=key
            )
            if n > 2 or call["status"] != 409:
                self.things(who, kind).pop(key, None)
            if call["status"] in (*GOOD, 404):
                await self.look(who, kind, key, id, call)
                asyncio.get_running_loop().call_later(8, self.orphans.add, key)
                return True
            if self.load.stop:
                return False
            await asyncio.sleep(self.rng.random() * 2)

    async def life(
        self, who: str, kind: str, body, think: float, steps=3, step=None, home=None, **facts
    ):
        def near():
            return self.load.entry(home)

        key, id, call = await self.make(who, kind, body, near(), **facts)
        if id is None:
            return await self.pause(think)
        await self.look(who, kind, key, id, call)
        for _ in range(self.rng.randint(0, 2 * steps)):
            await self.pause(think)
            if self.load.stop:
                return

            def pick():
                return (
                    step(key, id)
                    if step and self.rng.random() < 0.65
                    else self.edit(who, kind, key, id, near())
                )

            done = await asyncio.gather(*(pick() for _ in range(self.rng.choice([1, 1, 1, 2, 3]))))
            await self.look(who, kind, key, id, done[0])
        await self.pause(think)
        if not self.load.stop:
            await asyncio.gather(
                self.drop(who, kind, key, id),
                *([step(key, id)] if step and self.rng.random() < 0.3 else []),
            )

    async def always(self, work, *args) -> None:
        await self.pause(1)
        while not self.load.stop:
            await work(*args)
