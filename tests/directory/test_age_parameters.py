"""Every read from the directory's copy takes `complete` and `freshness`, and neither filters."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.images import IMAGES
from skerry.models import labels

USERS = "/identity/v3/users"


@pytest.mark.parametrize("word", ["complete", "freshness"])
@pytest.mark.parametrize(
    "path",
    [
        "/image/v2/images",
        f"{COMPUTE}/flavors",
        USERS,
        "/network/v2.0/networks",
    ],
)
def test_asking_about_ages_changes_no_list_of_a_healthy_fleet(make_fleet, path, word):
    admin = make_fleet(sites=3).admin

    def ids(query):
        return [row["id"] for row in admin.get(path + query).expect(200).json[path.split("/")[-1]]]

    assert ids(f"?{word}=true") == ids("") != []
    assert admin.get(f"{path}?freshness=true").json["freshness"]["unavailable_sites"] == []


PATCH = {"content-type": "application/openstack-images-v2.1-json-patch"}


@pytest.mark.parametrize("word", ["complete", "freshness"])
def test_no_image_gets_a_property_of_either_name(fleet, word):
    tenant, added = fleet.tenant, [{"op": "add", "path": f"/{word}", "value": "true"}]
    image_id = tenant.post(IMAGES, {"name": "a"}).expect(201).json["id"]
    for refusal in (
        tenant.post(IMAGES, {"name": "a", word: "true"}),
        tenant.request("PATCH", f"{IMAGES}/{image_id}", added, PATCH),
        tenant.act(tenant.boot(), "createImage", {"name": "a", "metadata": {word: "true"}}),
    ):
        assert b"another name" in refusal.expect(400).body


@pytest.mark.parametrize("word", ["complete", "freshness"])
def test_a_list_that_could_mean_an_older_images_property_is_refused(fleet, monkeypatch, word):
    tenant = fleet.tenant
    with monkeypatch.context() as older:
        older.setattr(labels, "AGE_PARAMETERS", ())
        image_id = tenant.post(IMAGES, {"name": "a", word: "false"}).expect(201).json["id"]
    for query in "", "&name=other", "&limit=1":
        assert image_id.encode() in tenant.get(f"{IMAGES}?{word}=true{query}").expect(400).body
    fleet.new_tenant("other").get(f"{IMAGES}?{word}=true").expect(200)
    for patch in {"op": "add", "path": "/x", "value": "1"}, {"op": "remove", "path": f"/{word}"}:
        tenant.request("PATCH", f"{IMAGES}/{image_id}", [patch], PATCH).expect(200)
    tenant.get(f"{IMAGES}?{word}=true").expect(200)
