"""A search finds its match whatever the size of its pages."""

import pytest

from tests.networks.neutron import path_of


@pytest.mark.parametrize("query", ["", "&limit=1"])
@pytest.mark.parametrize("kind", ["port", "floatingip"])
def test_a_search_passes_over_many_rows_of_a_far_site(neutron, kind, query):
    far = neutron.at("site-004")
    network = far.network(site="site-004")

    def make():
        return far.port(network) if kind == "port" else far.floating().expect(201).json[kind]

    first, *_ = (make() for _ in range(200))
    far.client.put(f"{path_of(kind, first)}/tags/bastion").expect(201)
    far.client.fleet.world.run_for(5)
    assert neutron.ids(kind, f"tags=bastion{query}") == [first["id"]]


def test_pages_that_follow_an_empty_step_keep_their_limit_and_skip_nothing(neutron):
    network = neutron.network()
    names = ["wanted"] * 5 + ["other"] * 5
    ids = [neutron.port(network, description=name)["id"] for name in names]
    query = "description=wanted&limit=2"
    assert len(neutron.client.get(f"{path_of('port')}?{query}").json["ports"]) == 2
    assert neutron.ids("port", query) == sorted(ids[:5], reverse=True)
