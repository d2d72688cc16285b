"""Times images, usage, trusts and pinned launches, for a new tenant of a running lab."""

import argparse
import asyncio
import os
import statistics
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPResponse
from pathlib import Path

from network_routes import IDENTITY, Tenant

from skerry.lab.bench.fleet import SERVERS, Fleet

IMAGES, NOVA = "/image/v2/images", "/compute/v2.1"
USAGE, TRUSTS = f"{NOVA}/os-simple-tenant-usage", f"{IDENTITY}/OS-TRUST/trusts"
PINNED = {"hw:cpu_policy": "dedicated", "hw:mem_page_size": "large", "hw:numa_nodes": "1"}


class Owner(Tenant):
    async def prepare(self) -> None:
        self.admin = Tenant(self.fleet)
        self.admin.times_ms, password = self.times_ms, self.fleet.cluster["admin"]["password"]
        self.admin.token = await self.fleet.log_in(0, "admin", password, "admin")
        flavor = {"name": f"pinned-{time.time_ns()}", "vcpus": 4, "ram": 4096, "disk": 1}
        made = await self.admin.call("POST", f"{NOVA}/flavors", {"flavor": flavor})
        self.pinned = made["flavor"]["id"]
        specs = {"extra_specs": PINNED}
        await self.admin.call("POST", f"{NOVA}/flavors/{self.pinned}/os-extra_specs", specs)

    async def move_an_image(self, megabytes: int) -> None:
        fields = {"name": "mine", "disk_format": "raw", "container_format": "bare"}
        image_id = (await self.call("POST", IMAGES, fields))["id"]
        data, sites = (
            b"\0" + os.urandom((megabytes << 20) - 1),
            f"/fleet/v1/images/{image_id}/sites",
        )
        with self._timing(f"upload {megabytes} MiB"):
            self._open_file(0, image_id, data).close()
        keepers = (await self.call("GET", sites, None, "list an image's sites"))["sites"]
        names = [site["name"] for site in self.fleet.sites]
        far = min(set(names) - {keeper["site"] for keeper in keepers})
        for site, where in (0, "at a keeper"), (names.index(far), "elsewhere"):
            with self._timing(f"download {megabytes} MiB {where}"):
                read = self._open_file(site, image_id).read()
            assert read == data
        await self.call("PUT", f"{sites}/{far}", None, "stage")
        await self.call("DELETE", f"{IMAGES}/{image_id}")

    async def use_the_rest(self) -> None:
        here = self.server | {"availability_zone": self.fleet.sites[0]["name"]}
        await self.call("POST", SERVERS, {"server": here}, "launch, plain")
        pinned = {"server": here | {"flavorRef": self.pinned}}
        made = await self.call("POST", SERVERS, pinned, "launch, pinned")
        path = f"{SERVERS}/{made['server']['id']}"
        while (server := (await self.call("GET", path))["server"])["status"] != "ACTIVE":
            await asyncio.sleep(0.02)
        await self.call("POST", f"{path}/action", {"createImage": {"name": "a"}}, "createImage")
        period = "?start=2020-01-01"
        await self.call("GET", f"{USAGE}/{server['tenant_id']}{period}", None, "a project's usage")
        await self.admin.call("GET", f"{USAGE}{period}&detailed=1", None, "all projects' usage")
        trust = dict.fromkeys(("trustor_user_id", "trustee_user_id"), server["user_id"])
        trust |= {"project_id": server["tenant_id"], "roles": [{"name": "member"}]}
        await self.call("POST", TRUSTS, {"trust": trust | {"impersonation": True}}, "make a trust")

    def _open_file(self, site: int, image_id: str, data: bytes | None = None) -> HTTPResponse:
        url = f"{self.fleet.sites[site]['api'][0]}{IMAGES}/{image_id}/file"
        headers = {"X-Auth-Token": self.token, "Content-Type": "application/octet-stream"}
        request = urllib.request.Request(url, data, headers, method="PUT" if data else "GET")
        return urllib.request.urlopen(request)

    @contextmanager
    def _timing(self, label: str) -> Iterator[None]:
        began_at = time.monotonic()
        yield
        self.times_ms[label].append((time.monotonic() - began_at) * 1000)


async def measure(directory: Path, servers: int, rounds: int, megabytes: list[int]) -> None:
    owner = Owner(Fleet(directory))
    await owner.open()
    await owner.fill(servers)
    await owner.prepare()
    for _ in range(rounds):
        await owner.use_the_rest()
    for size in sorted(megabytes * rounds):
        await owner.move_an_image(size)
    print(f"{servers} servers{'median ms':>40}{'worst':>8}")
    for label, times in owner.times_ms.items():
        if label:
            print(f"{label:<42}{statistics.median(times):>10.1f}{max(times):>9.1f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path, help="It needs three sites or more.")
    parser.add_argument("--servers", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--megabytes", type=int, nargs="+", default=[1])
    asyncio.run(measure(*vars(parser.parse_args()).values()))
