"""Forms from Glance's API reference that the stock client does not send."""

import pytest

IMAGES = "/image/v2/images"


@pytest.fixture
def ids(fleet):
    for number, name in enumerate(("glass, darkly", "glass, darkly", "share me", "x"), start=1):
        image = {"id": f"00000000-0000-4000-8000-10000000000{number}", "name": name, "tags": ["a"]}
        fleet.admin.post(IMAGES, image).expect(201)

    def listed(query):
        page = fleet.admin.get(f"{IMAGES}?tag=a&{query}").expect(200).json
        return "".join(row["id"][-1] for row in page["images"])

    return listed


def test_each_sort_key_may_have_its_own_direction(ids):
    assert ids("sort_key=name&sort_dir=asc&sort_key=id&sort_dir=desc") == "2134"
    assert ids("sort_key=name&sort_key=id&sort_dir=asc") == "1234"


def test_a_quoted_choice_may_hold_a_comma(ids):
    assert ids('name=in:"glass, darkly",share me&sort=id:asc') == "123"


@pytest.mark.parametrize("query", ['name=in:"glass', "sort_key=id&sort_dir=asc&sort_dir=desc"])
def test_a_doubtful_query_is_refused(fleet, query):
    fleet.tenant.get(f"{IMAGES}?{query}").expect(400)
