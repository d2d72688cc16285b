"""Forms from Glance's API reference that the stock client does not send."""

from urllib.parse import parse_qsl

import pytest

from skerry.api.image.listing import page
from skerry.runtime.errors import Invalid

IMAGES = [
    {"id": id, "name": name, "created_at": "", "os_hidden": False}
    for id, name in (("1", "glass, darkly"), ("2", "glass, darkly"), ("3", "share me"), ("4", "x"))
]


def ids(query: str) -> str:
    return "".join(row["id"] for row in page(IMAGES, parse_qsl(query), None)["images"])


def test_each_sort_key_may_have_its_own_direction():
    assert ids("sort_key=name&sort_dir=asc&sort_key=id&sort_dir=desc") == "2134"
    assert ids("sort_key=name&sort_key=id&sort_dir=asc") == "1234"


def test_a_quoted_choice_may_hold_a_comma():
    assert ids('name=in:"glass, darkly",share me') == "123"


@pytest.mark.parametrize("query", ['name=in:"glass', "sort_key=id&sort_dir=asc&sort_dir=desc"])
def test_a_doubtful_query_is_refused(query):
    with pytest.raises(Invalid):
        ids(query)
