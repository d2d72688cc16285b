"""What a replacement keeps of the old machine's addresses, and a rotation during a cut."""

import pytest

from tests.operations.desk import free_address

pytestmark = pytest.mark.slow

NODE, FLAVORS = "site-003/node-2", "/compute/v2.1/flavors"


def test_a_replacement_at_a_new_address_loses_no_other_address_unsaid(make_desk):
    desk = make_desk(hosts=1)
    desk.lab.kill(NODE)
    replace = ("group", "replace", NODE, "--yes", "--address")
    wan, api = ("--wan-address", "127.0.0.3:7401"), ("--api", "https://localhost:8001")
    desk.run(*replace, free_address(), *wan, *api)
    for given, lacking in ((wan, api), (api, wan)):
        refusal = desk.refusal(*replace, "127.0.0.2:7400", *given)
        assert all(word in refusal for word in (*lacking, "Nothing was changed"))

    desk.run(*replace, "127.0.0.2:7400", wan[0], "127.0.0.2:7400", api[0], "https://127.0.0.2:8001")
    placed = desk.run(*replace, "127.0.0.4:7400")
    assert (placed["wan_address"], placed["api"]) == ("127.0.0.4:7400", "https://127.0.0.4:8001")


def test_token_keys_are_rotated_while_a_site_reaches_only_the_operator(make_desk):
    desk = make_desk(sites=4, hosts=1)
    tenant = desk.fleet.new_tenant("signed")
    inside = desk.fleet.api("site-004")
    tenant.at("site-004").get(FLAVORS).expect(200)
    desk.lab.cut("site-004")
    desk.run("rotate", "token-keys")
    tenant.at("site-001").log_in(**tenant.account).at(inside).get(FLAVORS).expect(200)
