"""Other sites know of a project's first port or floating address just after its 201."""

import pytest

from skerry.directory.copy import Copy
from skerry.runtime.errors import Unavailable
from tests.networks.neutron import ROOT, path_of

FAR = "site-004"


@pytest.mark.parametrize("total", [1, 2], ids=["first", "second"])
@pytest.mark.parametrize("kind", ["floatingip", "port"])
def test_another_site_lists_and_counts_it_at_once(fleet, neutron, monkeypatch, kind, total):
    async def store_unless_far(copy, *arguments):
        if copy._homes.group == FAR:
            raise Unavailable("It is late.")
        await store(copy, *arguments)

    def make():
        if kind == "port":
            return neutron.port(neutron.named("network", "site-001"))
        return neutron.floating().expect(201)

    for _ in range(total - 1):
        make()
    fleet.world.run_for(3)
    store, far = Copy.store, fleet.tenant.at(FAR)
    far.get(f"{path_of(kind)}?complete=true").expect(200)
    monkeypatch.setattr(Copy, "store", store_unless_far)
    make()
    listed = far.begin("GET", f"{path_of(kind)}?complete=true")
    counted = far.begin("GET", f"{ROOT}/quotas/{far.project_id}/details")
    rows = listed.result().expect(200).json[f"{kind}s"]
    used = counted.result().expect(200).json["quota"][kind]["used"]
    assert (len(rows), used) == (total, total)


@pytest.mark.parametrize("is_first", [False, True])
def test_an_admin_lists_a_new_port_at_once(fleet, neutron, monkeypatch, is_first):
    async def store_unless_far(copy, *arguments):
        if copy._homes.group == FAR:
            raise Unavailable("It is late.")
        await store(copy, *arguments)

    network, store, admin = neutron.named("network", "site-001"), Copy.store, fleet.admin.at(FAR)
    if not is_first:
        neutron.port(network)
    fleet.world.run_for(3)
    admin.get(path_of("port")).expect(200)
    monkeypatch.setattr(Copy, "store", store_unless_far)
    port = neutron.port(network)
    listed = admin.get(f"{path_of('port')}?complete=true")
    assert listed.status == 503 or port["id"] in [each["id"] for each in listed.json["ports"]]
