"""Times each call on volumes, for a new tenant of a running lab that has so many already.

It calls the first site. The tenant's other volumes are spread over all sites. A row that begins
with "until" runs from the request until a show has that status.
"""

import argparse
import asyncio
import statistics
import time
from pathlib import Path
from typing import Any

from network_routes import Tenant

from skerry.lab.bench.fleet import SERVERS, Fleet, for_each

ROOT = "/volume/v3"
VOLUMES = f"{ROOT}/volumes"


class Keeper(Tenant):
    async def fill(self, count: int) -> None:
        self.sites = [site["name"] for site in self.fleet.sites]
        own, admin = self.token, self.fleet.cluster["admin"]
        first = await self.volume(self.sites[0])
        project_id = (await self.call("GET", first))["volume"]["os-vol-tenant-attr:tenant_id"]
        self.token = await self.fleet.log_in(0, "admin", admin["password"], "admin")
        unlimited = {"quota_set": {"volumes": -1, "gigabytes": -1}}
        await self.call("PUT", f"{ROOT}/os-quota-sets/{project_id}", unlimited)
        self.token = own
        await for_each(range(1, count), lambda n: self.volume(self.sites[n % len(self.sites)]), 8)

    async def volume(self, site: str | None, label: str = "", **fields: Any) -> str:
        body = {"volume": {"size": 1, "availability_zone": site, **fields}}
        return f"{VOLUMES}/{(await self.call('POST', VOLUMES, body, label))['volume']['id']}"

    async def until(self, path: str, status: str, label: str = "", began_at: float = 0.0) -> None:
        while next(iter((await self.call("GET", path)).values()))["status"] != status:
            await asyncio.sleep(0.002)
        self.times_ms[label].append((time.monotonic() - began_at) * 1000)

    async def change(self, label: str, path: str, status: str, *request: Any) -> None:
        began_at = time.monotonic()
        await self.call(*request, label)
        await self.until(path, status, f"until {status}, after {label}", began_at)

    async def boot(self, label: str, **fields: Any) -> str:
        body = {"server": self.server | {"availability_zone": self.sites[0]} | fields}
        path = f"{SERVERS}/{(await self.call('POST', SERVERS, body, label))['server']['id']}"
        await self.until(path, "ACTIVE")
        return path

    async def one_round(self, name: str) -> None:
        server, began_at = await self.boot("launch with no volume"), time.monotonic()
        volume = await self.volume(self.sites[0], "create", name=name)
        await self.until(volume, "available", "until available, after create", began_at)
        await self.call("GET", volume, None, "show")
        await self.call("GET", f"{VOLUMES}/detail?name={name}", None, "search by name")
        await self.call("GET", f"{VOLUMES}/detail", None, "list a page of up to 1,000")
        await self.call("GET", f"{ROOT}/limits", None, "limits")
        attachments, volume_id = f"{server}/os-volume_attachments", volume.rpartition("/")[2]
        attach = {"volumeAttachment": {"volumeId": volume_id}}
        await self.change("attach", volume, "in-use", "POST", attachments, attach)
        extend = {"os-extend": {"new_size": 2}}
        await self.change("extend", volume, "in-use", "POST", f"{volume}/action", extend)
        await self.change(
            "detach", volume, "available", "DELETE", f"{attachments}/{volume_id}", None
        )
        await self.call("DELETE", volume, None, "delete")
        far = await self.boot("", availability_zone=self.sites[-1])
        roaming = (await self.volume(None, "create with no zone")).rpartition("/")[2]
        attach = {"volumeAttachment": {"volumeId": roaming, "delete_on_termination": True}}
        await self.call(
            "POST", f"{far}/os-volume_attachments", attach, "attach that at another site"
        )
        root = {"source_type": "image", "uuid": self.server["imageRef"], "boot_index": 0}
        root |= {"destination_type": "volume", "volume_size": 10, "delete_on_termination": True}
        booted = await self.boot("launch with a new root volume", block_device_mapping_v2=[root])
        for each in (server, far, booted):
            await self.call("DELETE", each)


async def measure(directory: Path, volumes: int, rounds: int) -> None:
    tenant = Keeper(Fleet(directory))
    await tenant.open()
    await tenant.fill(volumes)
    for number in range(rounds):
        await tenant.one_round(f"round-{number}")
    print(f"{volumes} volumes{'median ms':>40}{'worst':>8}")
    for label, times in tenant.times_ms.items():
        if label:
            print(f"{label:<42}{statistics.median(times):>10.1f}{max(times):>8.1f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path)
    parser.add_argument("--volumes", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=20)
    asyncio.run(measure(*vars(parser.parse_args()).values()))
