"""A search finds its match whatever the size of its pages."""

import pytest

from tests.networks.neutron import path_of

OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/small-limit-fails-a-search.md"
)


@pytest.mark.parametrize("query", ["", pytest.param("&limit=1", marks=OPEN)])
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
