"""Edits of one record that do not contradict each other, ten at a time as OpenTofu sends them."""

import pytest


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
@pytest.mark.parametrize("sites", [1, 3], ids=["through one site", "through three"])
def test_tags_that_are_put_on_one_image_at_once_are_all_kept(make_fleet, sites, seed):
    fleet = make_fleet(seed, sites=6, regions=2, replicas=1)
    tenant = fleet.tenant
    image = tenant.post("/image/v2/images", {"name": "mine"}).expect(201).json["self"]
    tags, calls = [f"tag-{n}" for n in range(30)], []

    def put_next(client):
        if len(calls) < len(tags):
            calls.append(call := client.begin("PUT", f"/image{image}/tags/{tags[len(calls)]}"))
            call.then(lambda _: put_next(client))

    for lane in range(10):
        put_next(tenant.at(fleet.sites[-1 - lane % sites]))
    fleet.world.run_until(lambda: len(calls) == len(tags) and all(call.done for call in calls))
    assert {call.result().status for call in calls} == {204}
    fleet.world.run_for(5)
    assert set(tenant.get(f"/image{image}").json["tags"]) == set(tags)
