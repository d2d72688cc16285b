"""What all clients share. Every call goes to the record as one JSON line, and none is judged."""

import asyncio
import itertools
import json
import random
import urllib.parse

from verification.record.lab import Lab
from verification.record.workload import NO_ANSWER, NOT_SENT, TENANTS, now, row_of


class Load:
    # `prepare_servers` sets these.
    logins: dict[str, str]
    sites_by_number: dict[int, str]
    regions: dict[str, dict[str, str]]  # The site where each of a region's nodes stands.
    indexes: list[str]

    def __init__(self, lab: Lab, out, seed: int, pace: float, hot=0) -> None:
        self.lab, self.out, self.rng, self.pace = lab, out, random.Random(seed), pace
        self.sites = [s["name"] for s in lab.sites]
        self.nodes = {s["name"]: [n["name"] for n in s["nodes"]] for s in lab.sites}
        self.address = {
            n["name"]: urllib.parse.urlsplit(n["api"]) for s in lab.sites for n in s["nodes"]
        }
        self.pool = {n: [] for n in self.address}
        self.down = set()
        self.count = itertools.count(1)
        self.tokens, self.projects, self.flavors = {"admin": lab.admin.token}, {}, {}
        self.live, self.owned, self.settled, self.tasks = {}, set(), set(), set()
        self.stop = self.stop_watching = False
        self.on_rows = lambda who, rows: None
        self.weights, self.groups, self.hot, self.next_login = {}, [], hot, 0

    def note(self, **fields) -> None:
        self.out.write(json.dumps(fields, separators=(",", ":")) + "\n")

    def spawn(self, work):
        task = asyncio.ensure_future(work)
        self.tasks.add(task)
        task.add_done_callback(
            lambda t: (
                self.tasks.discard(t),
                t.cancelled() or (t.exception() and print("HARNESS", repr(t.exception()))),
            )
        )
        return task

    async def http(self, node: str, method: str, path: str, body, headers):
        link, pool = None, self.pool[node]
        while pool and link is None:
            link = pool.pop()
            if link[0].at_eof() or link[0].exception():
                link = link[1].close()
        at = self.address[node]
        try:
            link = link or await asyncio.wait_for(asyncio.open_connection(at.hostname, at.port), 3)
        except (OSError, TimeoutError):
            return NOT_SENT, {}, None
        reader, writer = link
        data = b"" if body is None else json.dumps(body).encode()
        head = f"{method} {path} HTTP/1.1\r\nHost: {at.netloc}\r\nContent-Length: {len(data)}\r\n"
        headers = {"Content-Type": "application/json", **headers}
        try:
            async with asyncio.timeout(13):
                writer.write(
                    (head + "".join(f"{k}: {v}\r\n" for k, v in headers.items()) + "\r\n").encode()
                    + data
                )
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                got = {
                    k.lower(): v.strip()
                    for k, _, v in (line.partition(":") for line in lines if line)
                }
                text = await reader.readexactly(int(got.get("content-length", 0)))
        except (OSError, TimeoutError, asyncio.IncompleteReadError):
            writer.close()
            return NO_ANSWER, {}, None
        if got.get("connection") == "close":
            writer.close()
        else:
            pool.append(link)
        return (
            int(first.split()[1]),
            got,
            json.loads(text) if text and "json" in got.get("content-type", "") else None,
        )

    async def call(
        self,
        op: str,
        who: str,
        node: str,
        method: str,
        path: str,
        body=None,
        headers=None,
        token=None,
        **facts,
    ):
        prefix = (
            ""
            if path.startswith(("/identity", "/fleet", "/network", "/compute"))
            else "/compute/v2.1"
        )
        sent = {
            "X-Auth-Token": token or self.tokens[who],
            "OpenStack-API-Version": "compute 2.79",
            **(headers or {}),
        }
        t0 = now()
        status, got, reply = await self.http(node, method, prefix + path, body, sent)
        line = dict(op=op, who=who, node=node, t0=t0, t1=now(), status=status, **facts)
        if "skerry-age-ms" in got:
            line["age"] = int(got["skerry-age-ms"])
            line["unavailable"] = int(got.get("skerry-unavailable-sites", 0))
        if "skerry-pending-limits" in got:
            line["pending"] = got["skerry-pending-limits"]
        if status >= 400:
            line["msg"] = next(
                (v.get("message") for v in (reply or {}).values() if isinstance(v, dict)),
                str(reply),
            )
            line["req"] = got.get("x-openstack-request-id")
        elif reply:
            if "freshness" in reply:
                line["named"] = reply["freshness"]["unavailable_sites"]
            if "servers" in reply:
                line["rows"] = [row_of(s) for s in reply["servers"]]
                self.on_rows(who, line["rows"])
            elif op == "launch":
                line["vm"] = reply["server"]["id"]
            elif "server" in reply and facts.get("verb") != "rebuild":
                line["row"] = row_of(reply["server"])
                line["power"] = reply["server"].get("OS-EXT-STS:power_state")
            elif op == "use":
                absolute = reply["limits"]["absolute"]
                line["used"] = [
                    absolute["totalInstancesUsed"],
                    absolute["totalCoresUsed"],
                    absolute["totalRAMUsed"],
                ]
                line["limit"] = [
                    absolute["maxTotalInstances"],
                    absolute["maxTotalCores"],
                    absolute["maxTotalRAMSize"],
                ]
            elif op == "ports":
                line["ports"] = [[p["device_id"], p["status"]] for p in reply["ports"]]
            elif op == "members":
                line["members"] = reply["server_group"]["members"]
            elif op in ("reserves", "books"):
                line["body"] = reply
        self.note(**line)
        if status == 401 and sent["X-Auth-Token"] == self.tokens["admin"]:
            await self.log_admin_in()
        return {**line, "headers": got, "reply": reply}

    async def log_admin_in(self) -> None:
        """An admin's token ends with the region that signed it. A cut site's would be good only
        there."""
        name, password, project = self.lab.admin.login
        auth = {
            "identity": {
                "methods": ["password"],
                "password": {
                    "user": {"name": name, "password": password, "domain": {"id": "default"}}
                },
            },
            "scope": {"project": {"name": project, "domain": {"id": "default"}}},
        }
        if (t0 := now()) > self.next_login:
            self.next_login = t0 + 1
            site = self.rng.choice([s for s in self.sites if s not in self.down] or self.sites)
            _, got, _ = await self.http(
                self.node_at(site), "POST", "/identity/v3/auth/tokens", {"auth": auth}, {}
            )
            if token := got.get("x-subject-token"):
                self.tokens["admin"] = token
                self.note(op="admin_login", t0=t0, t1=now())

    def node_at(self, site: str):
        up = [n for n in self.nodes[site] if n not in self.down]
        return self.rng.choice(up if up and self.rng.random() < 0.97 else self.nodes[site])

    def entry(self, home=None, local=0.65):
        return self.node_at(
            home if home and self.rng.random() < local else self.rng.choice(self.sites)
        )

    def site_for(self, who: str):
        """Each tenant has its own skewed taste in sites, which changes now and then."""
        if who not in self.weights or self.rng.random() < 0.01:
            self.weights[who] = [
                1 if TENANTS[who].get("even") else 1 / k**1.3
                for k in self.rng.sample(range(1, len(self.sites) + 1), len(self.sites))
            ]
        return self.rng.choices(self.sites, self.weights[who])[0]

    async def pause(self, mean: float) -> None:
        end = now() + self.rng.expovariate(self.pace / mean)
        while not self.stop and now() < end:
            await asyncio.sleep(min(1, end - now()))
