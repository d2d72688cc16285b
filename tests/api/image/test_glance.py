import pytest

from simulation.fleet import Fleet, Layout
from simulation.fleet.client import IMAGE_ID
from simulation.world import World

IMAGES = "/image/v2/images"


@pytest.fixture(scope="module")
def cloud():
    with World(seed=1) as world:
        yield Fleet(world, Layout(replicas=1, hosts=1)).start()


def create(client, **members):
    return f"{IMAGES}/{client.post(IMAGES, members).expect(201).json['id']}"


def patch(client, image, op, name, value=None):
    return client.request("PATCH", image, [{"op": op, "path": f"/{name}", "value": value}])


def names(client, query):
    return [image["name"] for image in client.get(f"{IMAGES}?{query}").expect(200).json["images"]]


def test_a_tenants_image_is_its_own_until_an_admin_publishes_it(cloud):
    owner, other = cloud.tenant, cloud.new_tenant("other")
    image = create(owner, name="mine")
    for reply in (other.get(image), other.delete(image), patch(other, image, "add", "k", "v")):
        reply.expect(404)
    assert names(other, "name=mine") == []
    patch(owner, image, "replace", "visibility", "public").expect(403)
    patch(owner, image, "replace", "owner", other.project_id).expect(403)

    patch(cloud.admin, image, "replace", "visibility", "public").expect(200)
    assert names(other, "name=mine") == ["mine"]
    other.delete(image).expect(403)


def test_properties_tags_and_protection_follow_glance(cloud):
    client = cloud.tenant
    image = create(client, name="edited", protected=True, **{"a/b": "één"})
    assert patch(client, image, "replace", "a~1b", "twee").json["a/b"] == "twee"
    assert "a/b" not in patch(client, image, "remove", "a~1b").json
    patch(client, image, "remove", "a~1b").expect(409)
    patch(client, image, "add", "count", 3).expect(400)
    patch(client, image, "replace", "status", "killed").expect(403)
    client.put(f"{image}/tags/edge").expect(204)
    assert names(client, "tag=edge") == ["edited"]
    client.delete(image).expect(403)
    client.request("PATCH", image, [{"replace": "/protected", "value": False}]).expect(200)
    client.delete(image).expect(204)
    client.get(image).expect(404)


def test_pages_cover_each_image_once_in_order(cloud):
    for name in "dbeac":
        create(cloud.admin, name=name, family="paged")
    seen, link = [], "/v2/images?family=paged&sort=name:asc&limit=2"
    while link:
        page = cloud.admin.get(f"/image{link}").json
        seen += [image["name"] for image in page["images"]]
        link = page.get("next")
    assert seen == list("abcde")
    assert names(cloud.tenant, f"id=in:{IMAGE_ID},unknown") == ["linux"]


@pytest.mark.parametrize(
    "query", ["limit=-1", "marker=x", "sort=min_ram", "sort_dir=up", "size_min=a", "min_ram_min=1"]
)
def test_a_list_that_cannot_be_answered_is_refused(cloud, query):
    cloud.tenant.get(f"{IMAGES}?{query}").expect(400)


def test_image_data_that_is_sent_another_way_is_refused_rather_than_dropped(cloud):
    cloud.admin.put(f"{IMAGES}/{IMAGE_ID}/file", b"bits").expect(415)
    assert b"no import" in cloud.admin.put(f"{IMAGES}/{IMAGE_ID}/stage", b"bits").expect(400).body


def test_the_empty_upload_of_a_client_without_a_terminal_is_accepted(cloud):
    cloud.admin.put(f"{IMAGES}/{IMAGE_ID}/file", b"").expect(204)
