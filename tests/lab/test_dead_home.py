"""Sites pass a dead region's last changes on, with real certificates and sockets."""

import pytest

from tests.lab.waiting import eventually

SPECS = "/compute/v2.1/flavors/c1/os-extra_specs"


@pytest.mark.slow
def test_a_site_that_missed_an_edit_shows_it_while_the_only_region_is_dead(make_real_fleet):
    fleet = make_real_fleet(sites=4, hosts=1)
    lab, behind = fleet.lab, fleet.admin.at(fleet.api("site-004"))

    def shows(value):
        reply = behind.get(SPECS)
        return reply.status == 200 and reply.json["extra_specs"].get("note") == value

    fleet.admin.send("POST", SPECS, {"extra_specs": {"note": "old"}}).expect(200)
    eventually(lambda: shows("old"))
    lab.kill("site-004")
    fleet.admin.send("POST", SPECS, {"extra_specs": {"note": "new"}}).expect(200)
    lab.kill("region-01")
    lab.start("site-004")
    eventually(lambda: shows("new"))
