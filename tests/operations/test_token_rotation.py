"""Rotating token keys on real processes, more often than a node has room for."""

import pytest

from skerry.operator.repair.token_keys import MAX_LAPSING_KEYS
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow
SITE, FLAVORS = "site-002", "/compute/v2.1/flavors"


def test_a_rotation_too_many_is_refused_and_voids_nothing_unless_asked(desk):
    client = desk.fleet.admin.at(desk.fleet.api(SITE)).log_in(**desk.lab.cluster["demo"])
    for _ in range(MAX_LAPSING_KEYS):
        desk.run("rotate", "token-keys", SITE)
    refused = desk.attempt("rotate", "token-keys", SITE)
    assert (refused.returncode, refused.stdout.count("It keeps its key")) == (1, 3)
    client.get(FLAVORS).expect(200)
    desk.run("rotate", "token-keys", SITE, "--withdraw-old")
    eventually(lambda: client.get(FLAVORS).status == 401)
