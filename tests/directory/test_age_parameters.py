"""Every read from the directory's copy takes `complete` and `freshness`, and neither filters."""

import pytest

from simulation.fleet.client import COMPUTE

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
