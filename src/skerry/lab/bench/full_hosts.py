"""Fills a few hosts to their last core, with VMs of a project that sends no other load."""

from pathlib import Path
from typing import Any

from skerry.lab.bench.accounts import IMAGE_ID, Access, flavor_id, open_project, set_quota
from skerry.lab.bench.fleet import SERVERS, Fleet, for_each
from skerry.lab.bench.workload import FLAVOR_CORES

ONE_HOST_IN = 50
# The most of a site's free room that they may take, or a small site could not hold its load.
SHARE_OF_ROOM = 0.1
LANES = 16

# A site's number, and one of its hosts.
Place = tuple[int, dict[str, Any]]


def choose_hosts(sites: list[dict[str, Any]], fullness: float) -> list[Place]:
    chosen: list[Place] = []
    seen = 0
    for number, site in enumerate(sites):
        hosts = site["hosts"]
        seen += len(hosts)
        most = int(SHARE_OF_ROOM * (1 - fullness) * len(hosts))
        count = min(most, round(seen / ONE_HOST_IN) - len(chosen))
        chosen += [(number, host) for host in hosts[:count]]
    return chosen


async def fill_hosts(directory: Path, access: Access, places: list[Place]) -> str:
    """Returns the token of the project that holds the VMs."""
    fleet = Fleet(directory)
    project_id, token = await open_project(fleet, access, 0, "full-hosts", role="admin")
    plenty = 3 * sum(host["vcpus"] for _, host in places)
    await set_quota(fleet, access, 0, project_id, plenty, plenty)

    async def fill(place: Place) -> None:
        site, host = place
        for cores in sorted(FLAVOR_CORES, reverse=True):
            server = {
                "name": "ballast",
                "flavorRef": flavor_id(cores),
                "imageRef": IMAGE_ID,
                "networks": "auto",
                "availability_zone": f"{fleet.sites[site]['name']}:{host['name']}",
                "max_count": min(host["vcpus"] // cores, 100),
            }
            launch = (site, "POST", SERVERS, token, {"server": server})
            while (await fleet.insist(*launch, [202, 409])).status == 202:
                pass

    await for_each(places, fill, LANES)
    return token


async def empty_hosts(directory: Path, token: str) -> None:
    fleet = Fleet(directory)

    async def delete(row: dict[str, Any]) -> None:
        await fleet.insist(0, "DELETE", f"{SERVERS}/{row['id']}", token, None, [204, 404])

    rows = await fleet.rows(0, f"{SERVERS}?limit=1000", token)
    await for_each(rows, delete, 4 * LANES)
