"""The user, flavors and projects that a run makes for itself."""

import asyncio
import secrets
import time

from skerry.lab.bench.fleet import PATIENCE_S, Fleet
from skerry.lab.bench.workload import FLAVOR_CORES, RAM_MB_PER_CORE
from skerry.lab.catalog import IMAGES
from skerry.lab.chaos.recorder import Access, Account, Recorder, flavor_id
from skerry.runtime.errors import Unavailable

DISK_GB_PER_CORE = 10
# A limit that is finite and never reached.
PLENTY = 400_000
RETRY_S = 0.5


async def prepare(fleet: Fleet) -> Access:
    admin = fleet.cluster["admin"]
    token = await fleet.log_in(0, admin["username"], admin["password"], admin["project"])
    for cores in FLAVOR_CORES:
        size = {"vcpus": cores, "ram": cores * RAM_MB_PER_CORE, "disk": cores * DISK_GB_PER_CORE}
        flavor = {"flavor": {"id": flavor_id(cores), "name": flavor_id(cores), **size}}
        await fleet.insist(0, "POST", "/compute/v2.1/flavors", token, flavor, [200, 409])
    name, password = f"chaos-{secrets.token_hex(4)}", secrets.token_urlsafe()
    user = {"user": {"name": name, "password": password}}
    made = await fleet.insist(0, "POST", "/identity/v3/users", token, user, [201])
    first, second, *_ = IMAGES.values()
    return Access(
        name, made.json()["user"]["id"], password, token, (first, second), time.monotonic()
    )


async def open_account(
    fleet: Fleet, access: Access, recorder: Recorder, number: int, instances: int, cores: int
) -> Account:
    site, name, admin = number % len(fleet.sites), f"{access.user}-{number}", access.admin_token
    path = "/identity/v3/projects"
    await fleet.insist(site, "POST", path, admin, {"project": {"name": name}}, [201, 409])
    found = await fleet.insist(site, "GET", f"{path}?name={name}", admin, None, [200])
    project_id = found.json()["projects"][0]["id"]
    grant = f"{path}/{project_id}/users/{access.user_id}/roles/member"
    await fleet.insist(site, "PUT", grant, admin, None, [204])
    token = await fleet.log_in(site, access.user, access.password, name)
    account = Account(number, project_id, token, instances, cores)
    await apply_limits(recorder, account, site)
    return account


async def apply_limits(recorder: Recorder, account: Account, site: int) -> None:
    limits, deadline = (account.instances_limit, account.cores_limit), recorder.now() + PATIENCE_S
    while not (answer := await recorder.set_limits(account, site, *limits)).is_done:
        if recorder.now() > deadline:
            raise Unavailable(f"Cannot set a quota: {answer.status} {answer.message}")
        await asyncio.sleep(RETRY_S)
