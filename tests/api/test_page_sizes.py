"""A page is bounded by the bytes that are sent, whatever its rows hold."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import FLAVOR_CORES
from simulation.fleet.largest import largest_labels

# The manual's 4 MiB, and the row that passes them.
LARGEST_PAGE_BYTES = 5 << 20
# JSON writes this character as six.
LABELS = largest_labels("key", "\x01")
ROWS = 30


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=1, replicas=1)


def ids_in_small_pages(client, path, name, query=""):
    ids = []
    while True:
        reply = client.get(f"{path}?{query}").expect(200)
        size, page = len(reply.body), reply.json
        assert size < LARGEST_PAGE_BYTES
        ids += [row["id"] for row in page[name]]
        if not (onward := page.get("next") or page.get(f"{name}_links", [{}])[0].get("href")):
            assert len(set(ids)) == len(ids)
            return ids
        query = onward.partition("?")[2]


@pytest.mark.parametrize("query", ["", "sort_key=display_name&freshness=true"])
@pytest.mark.parametrize("role", ["tenant", "admin"])
def test_a_page_of_servers(fleet, query, role):
    fleet.tenant.launch(min_count=ROWS, metadata=LABELS).expect(202)
    query += "&all_tenants=1" * (role == "admin")
    listed = ids_in_small_pages(getattr(fleet, role), f"{COMPUTE}/servers/detail", "servers", query)
    assert len(listed) == ROWS


@pytest.mark.parametrize("path", ["/image/v2/images", f"{COMPUTE}/images/detail"])
def test_a_page_of_images(fleet, path):
    for number in range(ROWS):
        fleet.tenant.post("/image/v2/images", {"name": str(number), **LABELS}).expect(201)
    assert len(ids_in_small_pages(fleet.tenant.using("2.35"), path, "images")) == ROWS + 1


def test_a_page_of_flavors(fleet):
    for name in map(str, range(ROWS)):
        flavor = {"id": name, "name": name, "vcpus": 1, "ram": 64, "disk": 1}
        fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
        specs = f"{COMPUTE}/flavors/{name}/os-extra_specs"
        fleet.admin.post(specs, {"extra_specs": LABELS}).expect(200)
    listed = ids_in_small_pages(fleet.tenant, f"{COMPUTE}/flavors/detail", "flavors")
    assert len(listed) == ROWS + len(FLAVOR_CORES)
