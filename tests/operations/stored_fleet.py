"""A small fleet's files, as one version of Skerry wrote them. Every later version must open them.

To add the data set of a new disk format, and never to replace that of a released one:

    python -m tests.operations.stored_fleet
"""

import json
import zipfile
from pathlib import Path

import msgspec

from simulation.fleet import Fleet, Layout
from simulation.fleet.client import COMPUTE
from simulation.world import World
from skerry.store.frames import FORMAT_VERSION
from skerry.store.operations import download_backup

STORED = Path(__file__).with_name("stored")
LAYOUT = Layout(sites=2, hosts=2)
SITE, OTHER_SITE = "site-001", "site-002"
TENANT, CORES = "keeper", 12
LAUNCH_KEY = "launched-once"


def make(path: Path) -> None:
    with World(seed=1) as world, zipfile.ZipFile(path, "w", zipfile.ZIP_LZMA) as archive:
        fleet = Fleet(world, LAYOUT).start()
        facts = _use(fleet)
        operator = fleet.operator
        backup = operator.run(download_backup(operator.runtime, operator.program.rpc, SITE))
        files = {"backup": backup, "facts.json": json.dumps(facts, indent=1).encode()}
        for site, hypervisor in fleet.hypervisors.items():
            guests = {host.name: hypervisor.guests(host.name) for host in hypervisor.hosts}
            files[f"{site}/guests.json"] = msgspec.json.encode(guests)
        for node in (node for group in fleet.groups for node in fleet.nodes(group)):
            files |= {f"{node.name}/{name}": data for name, data in node.drive.image().items()}
        for name, data in files.items():
            archive.writestr(zipfile.ZipInfo(name), data, zipfile.ZIP_LZMA)


def _use(fleet: Fleet) -> dict[str, object]:
    """Leaves a record of each kind that users make, and returns what the API then shows."""
    admin, tenant = fleet.admin, fleet.new_tenant(TENANT, cores=CORES)
    pair = {"keypair": {"name": "laptop"}}
    tenant.post(f"{COMPUTE}/os-keypairs", pair).expect(201)
    credentials = f"/identity/v3/users/{tenant.user_id}/application_credentials"
    tenant.post(credentials, {"application_credential": {"name": "ci"}}).expect(201)
    policy = {"server_group": {"name": "together", "policy": "affinity"}}
    group = tenant.post(f"{COMPUTE}/os-server-groups", policy).expect(200).json["server_group"]
    aggregate = {"aggregate": {"name": "rack", "availability_zone": SITE}}
    admin.post(f"{COMPUTE}/os-aggregates", aggregate).expect(200)

    servers = {
        "keyed": tenant.launch(1, SITE, key=LAUNCH_KEY).expect(202).id,
        "full": tenant.boot(
            2,
            SITE,
            name="blåbær",
            networks="auto",
            key_name="laptop",
            metadata={"role": "web"},
            tags=["edge"],
            user_data="aGVsbG8=",
        ),
        "stopped": tenant.boot(1, OTHER_SITE, group=group["id"]),
        "resized": tenant.boot(1, OTHER_SITE),
    }
    tenant.act(servers["stopped"], "os-stop").expect(202)
    tenant.resize(servers["resized"], 4).expect(202)
    tenant.destroy(tenant.boot(1, SITE)).expect(204)
    fleet.world.run_for(10)

    urls = [f"{COMPUTE}/servers/{server_id}" for server_id in servers.values()]
    urls += [f"{COMPUTE}/servers/{servers['resized']}/os-instance-actions", credentials]
    urls += [f"{COMPUTE}/os-keypairs/laptop?user_id={tenant.user_id}", f"{COMPUTE}/os-aggregates"]
    urls += [f"{COMPUTE}/os-server-groups/{group['id']}", f"{COMPUTE}/flavors/detail"]
    urls += [f"{COMPUTE}/os-quota-sets/{tenant.project_id}/detail", "/image/v2/images"]
    urls += [f"/identity/v3/{kind}" for kind in ("users", "projects", "role_assignments")]
    views = {url: admin.get(url).expect(200).json for url in urls}
    return {"now": fleet.world.now, "token": tenant.token, "servers": servers, "views": views}


if __name__ == "__main__":
    STORED.mkdir(exist_ok=True)
    make(made := STORED / f"format-{FORMAT_VERSION}.zip")
    print(f"Wrote {made}: {made.stat().st_size:,} bytes.")
