"""The stock client finds the newest microversion of Placement that is served."""

import pytest


@pytest.mark.parametrize(("version", "key"), [("1.39", "errors"), ("1.14", "versions")])
def test_the_root_names_the_newest_version_even_when_it_refuses_one(fleet, version, key):
    headers = {"openstack-api-version": f"placement {version}"}
    reply = fleet.admin.begin("GET", "/placement", headers=headers).result()
    assert reply.expect(406 if key == "errors" else 200).json[key][0]["max_version"] == "1.14"
