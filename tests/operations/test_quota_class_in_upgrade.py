"""Beside the last release, the default quota class is applied or its failure is told."""

import pytest

from skerry.directory import project_region
from skerry.models.quota import DEFAULT_LIMIT
from skerry.node.care.fleet_map import load_topology
from skerry.node.config import NodeConfig, load_config
from tests.lab.waiting import eventually

CLASS, QUOTAS = "/compute/v2.1/os-quota-class-sets/default", "/compute/v2.1/os-quota-sets"


@pytest.mark.slow
@pytest.mark.timeout(400)
def test_a_class_that_is_set_during_an_upgrade_is_never_silently_ignored(make_old_desk):
    desk = make_old_desk(sites=2, regions=2, hosts=1)
    topology = load_topology(load_config(desk.folder.config("site-001/node-1"), NodeConfig))
    keeper = project_region(topology, "default")
    names = (name for name in map(str, range(99)) if project_region(topology, name) != keeper)

    def admin(site="site-001"):
        client = desk.fleet.admin.at(desk.fleet.api(site))._replace(token="")
        return client.log_in(**desk.lab.cluster["admin"])

    def set_class():
        return admin().send("PUT", CLASS, {"quota_class_set": {"cores": 7}})

    def make_project(site):
        return admin(site).send("POST", "/identity/v3/projects", {"project": {"name": next(names)}})

    desk.install_present()
    desk.run("restart", "site-001")
    assert b"not upgraded" in set_class().expect(503).body
    assert admin().get(CLASS).json["quota_class_set"]["cores"] == DEFAULT_LIMIT.cores
    desk.run("restart", keeper)
    assert b"not upgraded" in set_class().expect(503).body

    desk.run("restart")
    eventually(lambda: set_class().status == 200)
    eventually(lambda: admin("site-002").get(CLASS).json["quota_class_set"]["cores"] == 7)
    project_id = make_project("site-002").expect(201).json["project"]["id"]
    for part in ("", "/defaults"):
        shown = admin("site-002").get(f"{QUOTAS}/{project_id}{part}").json["quota_set"]
        assert shown["cores"] == 7
    url = "/compute/v2.1/os-hypervisors/detail"
    eventually(lambda: all(host["host_ip"] for host in admin().get(url).json["hypervisors"]))
