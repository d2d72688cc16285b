"""A node that missed the upgrade cannot lead its site, and no set or room is lost through it."""

import time

import pytest

from skerry.lab.catalog import IMAGES
from skerry.store.formats import LEFT_BEHIND_AFTER_S
from tests.lab.waiting import eventually
from tests.operations import last_release
from tests.operations.test_witnesses_in_upgrade import start_upgraded

SETS, SITE, LATE = "/fleet/v1/server-sets", "site-002", "site-002/node-3"


@pytest.mark.slow
@pytest.mark.timeout(400)
def test_a_site_gets_the_set_and_the_room_though_an_old_node_returns(make_old_desk):
    desk = make_old_desk(sites=2, hosts=2)
    desk.install_present()
    desk.run("restart", "site-001", "region-01")
    tenant, admin = desk.fleet.new_tenant("shop"), desk.fleet.admin
    project_id = admin.get("/identity/v3/projects?name=shop").json["projects"][0]["id"]
    reserve = f"/fleet/v1/quotas/{project_id}/reserves/{SITE}"
    server = {"flavorRef": "c1", "imageRef": IMAGES["cirros"]}
    wish = {"server_set": {"name": "web", "sites": [SITE], "per_site": 2, "server": server}}
    room = {"reserve": {"instances": 4, "cores": 8, "ram": 32768, "room": {"c2": 1}}}

    def fits():
        return admin.get(f"/fleet/v1/sites?flavor=c1&near={SITE}").json["sites"][0]["fits"]

    desk.lab.kill(LATE)
    for name, role in (("node-1", "node"), ("node-2", "node"), ("agent", "agent")):
        desk.lab.kill(f"{SITE}/{name}")
        start_upgraded(desk, f"{SITE}/{name}", role)
    time.sleep(LEFT_BEHIND_AFTER_S + 2)
    when_empty = eventually(lambda: admin.get("/fleet/v1/sites?flavor=c1").status == 200 and fits())
    eventually(lambda: admin.send("PUT", reserve, room).status == 200)
    desk.lab.start(LATE)  # On the code that the lab began with.
    eventually(lambda: "counts as down" in " ".join(desk.attempt("doctor").stdout.split()))
    assert "could not take over" in desk.refusal("group", "hand-over", SITE, "--to", LATE)
    tenant.at("site-001").send("POST", SETS, wish).expect(201)
    admin.send("DELETE", reserve).expect(204)
    later = desk.fleet.new_tenant("later")
    later.delete(SITE, later.boot(SITE))
    eventually(lambda: list(tenant.statuses(SITE).values()) == ["ACTIVE"] * 2)
    eventually(lambda: fits() == when_empty - 2)
    servers = tenant.statuses(SITE)

    desk.run("restart", SITE)
    desk.run("group", "hand-over", SITE, "--to", LATE)
    later.delete(SITE, later.boot(SITE))  # By now the new leader is at work.
    assert tenant.statuses(SITE) == servers
    eventually(lambda: fits() == when_empty - 2)


@pytest.mark.slow
@pytest.mark.timeout(400)
def test_neither_the_upgrade_nor_the_same_template_after_it_rolls_a_set(make_old_desk):
    desk = make_old_desk(sites=1, hosts=2)
    tenant = desk.fleet.new_tenant("shop").at("site-001")
    server = {"flavorRef": "c1", "imageRef": IMAGES["cirros"], "user_data": "YWJj\n"}
    server |= {"tags": ["web", "edge"], "description": ""}
    wish = {"name": "web", "sites": ["site-001"], "per_site": 2, "min_ready_s": 0, "server": server}

    def made():
        reply = tenant.send("POST", SETS, {"server_set": wish})
        return reply.status == 201 and f"{SETS}/{reply.json['server_set']['id']}"

    def whole():
        shown = tenant.get(url).json.get("server_set", {})
        return shown.get("is_whole") and set(shown["status"][0]["servers"])

    url = eventually(made)
    before = eventually(whole)
    desk.install_present()
    desk.run("restart", "site-001", "region-01")
    assert last_release.VERSION not in desk.versions().values()
    assert eventually(whole) == before
    for count, tags in ((3, ["web", "edge"]), (4, ["edge", "web"])):
        change = {"per_site": count, "server": server | {"tags": tags}}
        tenant.send("PUT", url, {"server_set": change}).expect(200)
        after = eventually(whole)
        assert len(after) == count and after > before
        before = after
