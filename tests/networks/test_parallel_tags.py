"""A resource's home adds or removes one tag, so calls that come together all succeed."""

import pytest

from tests.networks.neutron import path_of


def make(neutron, kind):
    if kind == "floatingip":
        return neutron.floating().expect(201).json[kind]
    if kind in ("port", "interface"):
        network = neutron.network()
        if kind == "port":
            return neutron.port(network)
        return neutron.listed("port", f"device_id={neutron.router(network)['id']}")[0]
    return neutron.make(kind, name="shared")


@pytest.mark.parametrize("kind", ["security_group", "network", "port", "interface", "floatingip"])
def test_each_of_many_calls_at_once_changes_its_own_tag(fleet, neutron, kind):
    path = path_of(kind.replace("interface", "port"), make(neutron, kind)) + "/tags"
    clients = [fleet.tenant.at(site) for site in fleet.sites] * 5
    fleet.world.run_for(2)

    def statuses(method, tags):
        sent = [c.begin(method, f"{path}/{tag}") for c, tag in zip(clients, tags, strict=False)]
        return sorted(each.result().status for each in sent)

    def held():
        fleet.world.run_for(2)
        return sorted(map(int, fleet.tenant.get(path).expect(200).json["tags"]))

    assert statuses("PUT", [*range(19), 0]) == [201] * 20
    assert held() == list(range(19))
    assert statuses("DELETE", [*range(15), 0]) == [204] * 15 + [404]
    assert held() == list(range(15, 19))
    fleet.tenant.put(path, {"tags": list(map(str, range(49)))}).expect(200)
    assert statuses("PUT", [50, 51, 0]) == [201, 201, 400]
