"""A site stores only the user data that its own servers need, and misses no set's deletion."""

import base64

import pytest

from simulation.fleet.sets import begin_new_set, template
from skerry.compute.sets import tidying, user_data
from skerry.directory import set_rules
from skerry.models.recovery import Trustees
from skerry.models.server_sets import ServerSet, SetUserData
from skerry.runtime.errors import Forbidden
from skerry.upgrades import sets as upgrade
from tests.compute.sets.owner import OwnedSet
from tests.quota.test_repair import back_up, restore

REGION = "region-01"
SECRET, NEXT_SECRET = (base64.b64encode(text).decode() for text in (b"first key", b"second key"))


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=7, hosts=1)


def local(fleet, group):
    return fleet.leader(group).program.homes.local


@pytest.fixture
def plain_sites(fleet):
    """Two that are not trustees."""
    trustees = local(fleet, REGION).get(Trustees, REGION).sites
    return [site for site in fleet.sites if site not in trustees][:2]


def holders(fleet, sites, text):
    def has_it(site):
        rows = fleet.leader(site).program.homes.replica.view.frozen().scan(b"", b"\xff")
        return any(text.encode() in value for _, value in rows)

    return list(filter(has_it, sites))


def with_secret(fleet, site, text=SECRET):
    return OwnedSet(fleet.tenant, sites=[site], per_site=1, server=template(user_data=text))


def test_only_a_site_that_the_set_names_stores_its_user_data(fleet, plain_sites):
    named, other = plain_sites
    web = with_secret(fleet, named).whole()
    assert web.show(at=other)["server"]["user_data"] == SECRET
    assert holders(fleet, plain_sites, SECRET) == [named]

    web.change(sites=[other], server=template(user_data=NEXT_SECRET))
    fleet.world.run_for(15)
    assert web.whole().active(other)
    assert holders(fleet, plain_sites, NEXT_SECRET) == [other]
    assert not local(fleet, named).query(SetUserData).all()

    fleet.tenant.delete(web.url).expect(204)
    fleet.world.run_for(15)
    assert not any(local(fleet, group).query(SetUserData).all() for group in fleet.groups)


def test_another_site_cannot_ask_for_it(fleet, plain_sites):
    named, other = plain_sites
    wish = local(fleet, REGION).get(ServerSet, with_secret(fleet, named).whole().id)
    thief = fleet.leader(other)
    with pytest.raises(Forbidden):
        thief.run(user_data.shown(thief.program.homes, None, wish))


def test_a_cut_site_replaces_a_member_with_its_user_data(fleet, plain_sites):
    named, other = plain_sites
    web = with_secret(fleet, named).whole()
    (first,) = web.ids(named)
    fleet.cut(named)
    fleet.tenant.at(named).destroy(first).expect(204)
    fleet.world.run_for(20)
    (second,) = web.active(named)
    shown = fleet.admin.at(named).show(second).server
    assert second != first and shown["OS-EXT-SRV-ATTR:user_data"] == SECRET
    fleet.heal()
    fleet.cut(other)
    fleet.tenant.at(other).get(web.url).expect(503)


def test_it_outlives_its_regions_disks(fleet, plain_sites):
    named, other = plain_sites
    backup = back_up(fleet, REGION)
    web = with_secret(fleet, named).whole()
    restore(fleet, REGION, backup)
    fleet.world.run_for(30)
    assert web.show(at=other)["server"]["user_data"] == SECRET


def test_sending_it_again_mends_its_loss_and_rolls_nothing(fleet, plain_sites):
    named, other = plain_sites
    web, region = with_secret(fleet, named).whole(), fleet.leader(REGION)
    before, (row,) = web.ids(named), local(fleet, REGION).query(SetUserData).all()

    async def lose():
        await region.program.homes.write_now(lambda tx: tx.delete(row))

    region.run(lose())
    fleet.tenant.at(other).get(web.url).expect(503)
    web.change(server=template(user_data=SECRET), sites=[named, other])
    assert web.whole().active(other) and web.ids(named) == before
    assert web.show(at=other)["server"]["user_data"] == SECRET


def test_the_upgrade_takes_it_out_of_the_directory_and_rolls_nothing(
    fleet, plain_sites, monkeypatch
):
    named, _ = plain_sites
    with monkeypatch.context() as as_before:
        as_before.setattr(set_rules, "fleet_uses", lambda *_: False)
        web = with_secret(fleet, named).whole()
    before = web.ids(named)
    assert holders(fleet, plain_sites, SECRET) == plain_sites
    fleet.leader(REGION).kill()
    fleet.world.run_for(15 + upgrade.LOOK_EVERY_S)
    assert not local(fleet, named).get(ServerSet, web.id).template.user_data
    assert web.whole().ids(named) == before
    assert web.show()["server"]["user_data"] == SECRET


@pytest.mark.parametrize("is_dropped_first", [False, True])
def test_a_site_that_was_cut_through_many_deletions_keeps_no_server(
    fleet, plain_sites, monkeypatch, is_dropped_first
):
    monkeypatch.setattr(set_rules, "MAX_DELETED_KEPT", 2)
    monkeypatch.setattr(set_rules, "MAX_DELETED", 4)
    named, _ = plain_sites
    webs = [OwnedSet(fleet.tenant, name=name, sites=[named], per_site=1).whole() for name in "abcd"]
    fleet.cut(named)
    for web in webs:
        if is_dropped_first:
            web.change(sites=[])
        fleet.tenant.delete(web.url).expect(204)
    fleet.world.run_for(2 * tidying.LOOK_EVERY_S)
    begin_new_set(fleet.tenant).result().expect(403)
    fleet.heal()
    fleet.world.run_for(2 * tidying.LOOK_EVERY_S)
    assert [web.ids(named) for web in webs] == [set()] * 4
    assert {each.id for each in local(fleet, named).query(ServerSet)} == {w.id for w in webs[2:]}
    OwnedSet(fleet.tenant)
