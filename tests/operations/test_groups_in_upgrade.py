"""A server gets the security groups that it asked for, whichever release leads its site."""

import pytest

from skerry.lab.client import SERVERS
from tests.operations import last_release

NEW, OLD = "site-001", "site-002"

pytestmark = pytest.mark.slow


def test_a_leader_of_the_last_release_opens_no_port_that_was_not_asked_for(make_old_desk):
    desk = make_old_desk(sites=2, hosts=2)
    tenant = desk.fleet.new_tenant("careful")
    wanted = {tenant.boot(OLD): ["default"]}
    like = tenant.show(OLD, *wanted).json["server"]
    desk.install_present()
    desk.run("restart", NEW)
    assert desk.versions()[desk.fleet.leader(OLD)] == last_release.VERSION

    for names in ([], ["default"], ["skerry-ssh"], ["default", "skerry-open"]):
        server = {"name": "vm", "flavorRef": "42", "imageRef": like["image"]["id"]}
        server |= {"availability_zone": OLD, "security_groups": [{"name": n} for n in names]}
        reply = tenant.at(NEW).send("POST", SERVERS, {"server": server}).expect(202)
        wanted[reply.json["server"]["id"]] = names or ["default"]

    def shown():
        found = {each: tenant.show(NEW, each).json["server"]["security_groups"] for each in wanted}
        return {each: [group["name"] for group in groups] for each, groups in found.items()}

    assert shown() == wanted
    desk.run("restart")
    assert shown() == wanted
    for each, names in wanted.items():
        action = {"addSecurityGroup": {"name": "skerry-ssh"}}
        tenant.at(NEW).send("POST", f"{SERVERS}/{each}/action", action).expect(202)
        wanted[each] = sorted({*names, "skerry-ssh"})
    assert shown() == wanted
