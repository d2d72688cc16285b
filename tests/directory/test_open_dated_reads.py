"""An open bug of reads from the directory's copy. Lists of networks do not have it."""

import pytest

from simulation.fleet.client import COMPUTE

USERS = "/identity/v3/users"


def still_open(value, entry):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{entry}.md")
    return pytest.param(value, marks=mark)


@pytest.mark.parametrize("word", ["complete", "freshness"])
@pytest.mark.parametrize(
    "path",
    [
        still_open("/image/v2/images", "complete-lists-no-images"),
        still_open(f"{COMPUTE}/flavors", "complete-lists-no-images"),
        still_open(USERS, "complete-lists-no-images"),
        "/network/v2.0/networks",
    ],
)
def test_asking_about_ages_changes_no_list_of_a_healthy_fleet(make_fleet, path, word):
    admin = make_fleet(sites=3).admin

    def ids(query):
        return [row["id"] for row in admin.get(path + query).expect(200).json[path.split("/")[-1]]]

    assert ids(f"?{word}=true") == ids("") != []
