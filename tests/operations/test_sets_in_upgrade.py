"""A node that missed the upgrade leads its site for a while, and no set or room is lost by that."""

import pytest

from skerry.lab.catalog import IMAGES
from tests.lab.waiting import eventually

SETS, SITE, LATE = "/fleet/v1/server-sets", "site-002", "site-002/node-3"


@pytest.mark.slow
@pytest.mark.timeout(400)
def test_a_site_gets_the_set_and_the_room_that_its_old_leader_passed_over(make_old_desk):
    desk = make_old_desk(sites=2, hosts=2)
    desk.install_present()
    desk.run("restart", "site-001", "region-01")
    tenant, admin = desk.fleet.new_tenant("shop"), desk.fleet.admin
    project_id = admin.get("/identity/v3/projects?name=shop").json["projects"][0]["id"]
    reserve = f"/fleet/v1/quotas/{project_id}/reserves/{SITE}"
    server = {"flavorRef": "c1", "imageRef": IMAGES["cirros"]}
    wish = {"server_set": {"name": "web", "sites": [SITE], "per_site": 2, "server": server}}
    room = {"reserve": {"instances": 4, "cores": 8, "ram": 32768, "room": {"c2": 1}}}
    tenant.at("site-001").send("POST", SETS, wish).expect(503)
    admin.send("PUT", reserve, room).expect(503)

    def fits():
        return admin.get(f"/fleet/v1/sites?flavor=c1&near={SITE}").json["sites"][0]["fits"]

    desk.run("restart", SITE)
    when_empty = eventually(lambda: admin.get("/fleet/v1/sites?flavor=c1").status == 200 and fits())
    eventually(lambda: admin.send("PUT", reserve, room).status == 200)
    desk.lab.kill(LATE)
    desk.lab.start(LATE)  # On the code that the lab began with.
    desk.until_well(SITE)
    desk.run("group", "hand-over", SITE, "--to", LATE)
    tenant.at("site-001").send("POST", SETS, wish).expect(201)
    admin.send("DELETE", reserve).expect(204)
    later = desk.fleet.new_tenant("later")
    later.delete(SITE, later.boot(SITE))
    assert desk.fleet.leader(SITE) == LATE and tenant.statuses(SITE) == {}

    desk.run("restart", SITE)
    eventually(lambda: list(tenant.statuses(SITE).values()) == ["ACTIVE"] * 2)
    eventually(lambda: fits() == when_empty - 2)
