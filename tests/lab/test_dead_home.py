"""Sites pass a dead region's last changes on, with real certificates and sockets."""

import pytest

from tests.lab.waiting import eventually

SPECS = "/compute/v2.1/flavors/c1/os-extra_specs"


@pytest.mark.slow
@pytest.mark.parametrize(("site", "is_keeper"), [("site-004", True), ("site-002", False)])
def test_a_site_that_missed_an_edit_shows_it_while_the_only_region_is_dead(
    make_real_fleet, site, is_keeper
):
    fleet = make_real_fleet(sites=4, hosts=1)
    keepers = {node["site"] for node in fleet.lab.cluster["regions"][0]["nodes"]}
    assert (site in keepers) == is_keeper
    lab, behind = fleet.lab, fleet.admin.at(fleet.api(site))

    def shows(value):
        reply = behind.get(SPECS)
        return reply.status == 200 and reply.json["extra_specs"].get("note") == value

    fleet.admin.send("POST", SPECS, {"extra_specs": {"note": "old"}}).expect(200)
    eventually(lambda: shows("old"))
    lab.kill(site)
    fleet.admin.send("POST", SPECS, {"extra_specs": {"note": "new"}}).expect(200)
    lab.kill("region-01")
    lab.start(site)
    eventually(lambda: shows("new"))
