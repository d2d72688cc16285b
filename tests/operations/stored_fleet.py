"""A small fleet's files, as one version of Skerry wrote them. Every later version must open them.

Each release adds a data set, made at its commit, and none is ever replaced:

    python -m tests.operations.stored_fleet release-COMMIT

The fleet is simulated, so its keys follow from its names and its clock stands still in the file.
"""

import json
import sys
import tempfile
import zipfile
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

import msgspec

from simulation.fleet import PASSWORD, Fleet, Layout
from simulation.fleet.client import COMPUTE, IMAGE_ID, Client
from simulation.world import World
from skerry.agent.fake import FakeHypervisor, Faults
from skerry.agent.record import FILE_NAME
from skerry.mapper import Record
from skerry.mapper.schema import decode_record
from skerry.store.frames import FORMAT_VERSION
from skerry.store.interface import View
from skerry.store.operations import download_backup
from tests.compute.test_usage import USAGE, between, live, now_ms
from tests.images.owner import uploaded
from tests.networks.neutron import SSH, Neutron, on, path_of

STORED = Path(__file__).with_name("stored")
LAYOUT = Layout(sites=2, hosts=2)
SITE, OTHER_SITE = "site-001", "site-002"
TENANT, CORES = "keeper", 12
LAUNCH_KEY = "launched-once"
# Data sets from 0.7.0 on have this project.
BUILDER = "builder"


class Cores(NamedTuple):
    """A project's first limit, its last, and its use."""

    first: int
    last: int
    used: int


# Data sets from 0.3.0 on have these projects.
QUOTAS = {
    "roomy": Cores(18, 18, 4),
    "unused": Cores(6, 6, 0),
    "over": Cores(8, 2, 4),
    "pending": Cores(24, 3, 2),
}


def make(path: Path, records: Path) -> None:
    with World(seed=1) as world, zipfile.ZipFile(path, "x", zipfile.ZIP_LZMA) as archive:
        fleet = Fleet(world, LAYOUT)
        for site, unrecorded in fleet.hypervisors.items():
            fleet.hypervisors[site] = FakeHypervisor(unrecorded.hosts, records / site)
        # Snapshots hold what comes first, and the logs' tails the rest.
        with patch.multiple("skerry.store.compaction", MIN_LOG_FILE_BYTES=1000):
            _leave_other_states(fleet.start())
        tenants = _spread_quota(fleet)
        built = _build(fleet)
        facts = _use(fleet) | {"format": FORMAT_VERSION, BUILDER: built, "password": PASSWORD}
        _leave_a_limit_pending(fleet, tenants["pending"])
        operator = fleet.operator
        backup = operator.run(download_backup(operator.runtime, operator.program.rpc, SITE))
        files = {"backup": backup, "facts.json": json.dumps(facts, indent=1).encode()}
        held = {g: records_in(fleet.leader(g).program.store.replica.view) for g in fleet.groups}
        files["records.json"] = json.dumps(held, indent=1).encode()
        for site, hypervisor in fleet.hypervisors.items():
            guests = {host.name: hypervisor.guests(host.name) for host in hypervisor.hosts}
            files[f"{site}/guests.json"] = msgspec.json.encode(guests)
            files[f"{site}/{FILE_NAME}"] = (records / site / FILE_NAME).read_bytes()
        nodes = (node for group in fleet.groups for node in fleet.nodes(group))
        for node in (*nodes, *map(fleet.agent, fleet.sites)):
            files |= {f"{node.name}/{name}": data for name, data in node.drive.image().items()}
        for name, data in files.items():
            archive.writestr(zipfile.ZipInfo(name), data, zipfile.ZIP_LZMA)


def records_in(view: View) -> dict[str, Any]:
    """Every key, with its record's fields by name. An index's entry is given as it is stored."""
    kinds = {kind.schema.primary.prefix: kind for kind in _models(Record)}
    found = {}
    for key, row in view.scan(b"", b"\xff"):
        kind = kinds.get(key[: key.index(0) + 1])
        found[repr(key)] = _by_name(decode_record(kind, row) if kind else row)
    return found


def _models(base: type[Record]) -> list[type[Record]]:
    below = [kind for child in base.__subclasses__() for kind in _models(child)]
    is_model = "schema" in vars(base) and base.__module__.startswith("skerry.")
    return [base] * is_model + below


def _by_name(value: Any) -> Any:
    match value:
        case msgspec.Struct():
            return _by_name(msgspec.structs.asdict(value))
        case dict():
            return {str(_by_name(key)): _by_name(part) for key, part in value.items()}
        case list() | tuple():
            return list(map(_by_name, value))
    return value.hex() if isinstance(value, bytes) else value


def _leave_other_states(fleet: Fleet) -> None:
    tenant = fleet.tenant
    for action in ("pause", "suspend", "lock"):
        tenant.act(tenant.boot(1, SITE), action).expect(202)
    hypervisor = fleet.hypervisors[OTHER_SITE]
    hypervisor.faults = Faults(boot_fails_on=("*",))
    tenant.wait_for(tenant.launch(1, OTHER_SITE).expect(202).id, "ERROR")
    hypervisor.faults = Faults()
    fleet.world.run_for(30)


def _spread_quota(fleet: Fleet) -> dict[str, Client]:
    tenants = {name: fleet.new_tenant(name, cores=quota.first) for name, quota in QUOTAS.items()}
    for name, tenant in tenants.items():
        for number in range(QUOTAS[name].used):
            tenant.boot(1, (OTHER_SITE, SITE)[number % 2])
    fleet.world.run_for(10)
    fleet.admin.set_limits(tenants["over"].project_id, cores=QUOTAS["over"].last).expect(200)
    return tenants


def _leave_a_limit_pending(fleet: Fleet, tenant: Client) -> None:
    fleet.cut(OTHER_SITE)
    fleet.admin.set_limits(tenant.project_id, cores=QUOTAS["pending"].last).expect(504)


def _build(fleet: Fleet) -> dict[str, object]:
    """Leaves networks, ports, a set, an image's data and usage, and returns what they show."""
    tenant, began_ms = fleet.new_tenant(BUILDER), now_ms(fleet)
    neutron = Neutron(tenant)
    neutron.router(network := neutron.network(site=SITE))
    neutron.allow(neutron.make("security_group", name="ssh"), **SSH).expect(201)
    neutron.floating(port_id=neutron.port(network, name="free")["id"]).expect(201)
    tenant.boot(1, SITE, **on(network))
    live(tenant, 5, site=SITE)
    server = {"flavorRef": "c1", "imageRef": IMAGE_ID, "tags": ["web", "edge"]}
    wish = {"server_set": {"name": "web", "sites": fleet.sites, "per_site": 1, "server": server}}
    tenant.post("/fleet/v1/server-sets", wish).expect(201)
    image_id = uploaded(tenant, BUILDER.encode())
    period = between(began_ms, now_ms(fleet))
    fleet.world.run_for(30)

    kinds = "network", "subnet", "router", "security_group", "port", "floatingip"
    urls = [*map(path_of, kinds), f"{USAGE}/{tenant.project_id}?{period}", f"{COMPUTE}/servers"]
    return {"image": image_id, "views": {url: tenant.get(url).expect(200).json for url in urls}}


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
    return {"now": fleet.world.now, "servers": servers, "views": views}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(made := STORED / f"{sys.argv[1]}.zip", Path(scratch))
    print(f"Wrote {made}: {made.stat().st_size:,} bytes.")
