"""The user, flavors and projects that a run makes for itself."""

import secrets
from collections.abc import Iterable
from dataclasses import dataclass

from skerry.lab.bench.fleet import Fleet, for_each
from skerry.lab.bench.workload import FLAVOR_CORES, RAM_MB_PER_CORE
from skerry.lab.catalog import IMAGES

DISK_GB_PER_CORE = 10
LARGEST_LIMIT = 2**31 - 1
IMAGE_ID, OTHER_IMAGE_ID, *_ = IMAGES.values()


@dataclass(frozen=True)
class Access:
    """What the run set up once, for all of its processes."""

    user: str
    user_id: str
    password: str
    admin_token: str


def flavor_id(cores: int, ram_mb: int | None = None) -> str:
    is_usual = ram_mb in (None, cores * RAM_MB_PER_CORE)
    return f"bench-{cores}" if is_usual else f"bench-{cores}-{ram_mb}"


def quota_order(
    project_id: str, instances: int, cores: int, ram_mb: int | None = None
) -> tuple[str, object]:
    """The path and body of the call that sets those limits."""
    ram_mb = min(ram_mb or cores * RAM_MB_PER_CORE, LARGEST_LIMIT)
    limits = {"instances": instances, "cores": cores, "ram": ram_mb}
    return f"/compute/v2.1/os-quota-sets/{project_id}", {"quota_set": limits}


async def prepare(fleet: Fleet, more_flavors: Iterable[tuple[int, int]] = ()) -> Access:
    admin = fleet.cluster["admin"]
    token = await fleet.log_in(0, admin["username"], admin["password"], admin["project"])

    async def add_flavor(size: tuple[int, int]) -> None:
        flavor = {"id": flavor_id(*size), "name": flavor_id(*size), "vcpus": size[0]}
        body = {"flavor": flavor | {"ram": size[1], "disk": size[0] * DISK_GB_PER_CORE}}
        await fleet.insist(0, "POST", "/compute/v2.1/flavors", token, body, [200, 409])

    usual = [(cores, cores * RAM_MB_PER_CORE) for cores in FLAVOR_CORES]
    await for_each(sorted({*usual, *more_flavors}), add_flavor, 8)
    name, password = f"bench-{secrets.token_hex(4)}", admin["password"]
    user = {"user": {"name": name, "password": password}}
    made = await fleet.insist(0, "POST", "/identity/v3/users", token, user, [201])
    return Access(name, made.json()["user"]["id"], password, token)


async def open_project(
    fleet: Fleet, access: Access, site: int, suffix: int | str, role: str = "member"
) -> tuple[str, str]:
    """Its id, and the run's user's token for it. Several processes may open the same one."""
    name, admin, path = f"{access.user}-{suffix}", access.admin_token, "/identity/v3/projects"
    await fleet.insist(site, "POST", path, admin, {"project": {"name": name}}, [201, 409])
    found = await fleet.insist(site, "GET", f"{path}?name={name}", admin, None, [200])
    project_id = found.json()["projects"][0]["id"]
    grant = f"{path}/{project_id}/users/{access.user_id}/roles/{role}"
    await fleet.insist(site, "PUT", grant, admin, None, [204])
    return project_id, await fleet.log_in(site, access.user, access.password, name)


async def set_quota(fleet: Fleet, access: Access, site: int, project_id: str, *limits: int) -> None:
    """The limits are those of `quota_order`."""
    path, body = quota_order(project_id, *limits)
    await fleet.insist(site, "PUT", path, access.admin_token, body, [200])
