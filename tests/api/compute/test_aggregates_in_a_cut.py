"""Once an aggregate has been given a name, other sites list it, even if its own is cut."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.compute.site import aggregates

URL, SITE = f"{COMPUTE}/os-aggregates", "site-004"


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4, replicas=1)


def create(admin, name):
    return admin.post(URL, {"aggregate": {"name": name, "availability_zone": SITE}})


def rename(admin, made, name):
    return admin.put(f"{URL}/{made.json['aggregate']['id']}", {"aggregate": {"name": name}})


def names(admin, query=""):
    return [each["name"] for each in admin.get(URL + query).expect(200).json["aggregates"]]


def test_a_cut_site_changes_its_aggregates_but_gives_none_a_name(fleet):
    inside = fleet.admin.at(SITE)
    made = create(inside, "ssd").expect(200)
    fleet.cut(SITE)
    create(inside, "gpu").expect(503)
    rename(inside, made, "gpu").expect(503)
    inside.get(URL).expect(503)
    assert names(inside, "?partial=true") == names(fleet.admin) == ["ssd"]
    rename(inside, made, "ssd").expect(200)
    path, host = f"{URL}/{made.json['aggregate']['id']}/action", {"host": f"{SITE}-host-01"}
    inside.post(path, {"add_host": host}).expect(200)


def test_a_cut_site_finds_its_aggregate_by_name_as_the_stock_client_first_asks(fleet):
    inside = fleet.admin.at(SITE)
    made = create(inside, "ssd").expect(200).json["aggregate"]
    fleet.cut(SITE)
    assert inside.get(f"{URL}/ssd").expect(200).json["aggregate"]["id"] == made["id"]
    inside.get(f"{URL}/gpu").expect(404)
    inside.delete(f"{URL}/ssd").expect(404)


@pytest.mark.parametrize("made_since", [[], ["gpu"]])
def test_a_cut_site_refuses_the_list_whether_or_not_it_would_lack_an_aggregate(fleet, made_since):
    """These are the two requests of the stock client's `hypervisor show`."""
    inside = fleet.admin.at(SITE)
    fleet.cut(SITE)
    for name in made_since:
        fleet.admin.post(URL, {"aggregate": {"name": name}}).expect(200)
    assert names(fleet.admin) == made_since
    inside.get(f"{COMPUTE}/os-hypervisors/{SITE}-host-01").expect(200)
    assert b"partial=true" in inside.get(URL).expect(503).body


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_name_is_listed_though_its_site_is_cut_as_it_answers(fleet, is_renamed):
    inside = fleet.admin.at(SITE)
    made = create(inside, "ssd" if is_renamed else "gpu").expect(200)
    if is_renamed:
        rename(inside, made, "gpu").expect(200)
    fleet.cut(SITE)
    assert names(fleet.admin) == ["gpu"]


def test_a_site_that_is_cut_in_the_act_does_not_confirm_it(fleet, monkeypatch):
    made = aggregates._create

    def cut_and_create(*arguments):
        fleet.cut(SITE)
        return made(*arguments)

    monkeypatch.setattr(aggregates, "_create", cut_and_create)
    assert b"other sites may not list it" in create(fleet.admin.at(SITE), "gpu").expect(504).body
    fleet.heal()
    fleet.world.run_for(15)
    assert names(fleet.admin) == ["gpu"]


def test_a_token_from_a_cut_names_an_aggregate_after_the_heal_and_lists_no_false_absence(fleet):
    fleet.cut(SITE)
    fleet.world.run_for(10)
    inside = fleet.anonymous.at(SITE).login("admin", PASSWORD, "admin")
    fleet.heal()
    fleet.world.run_for(20)
    create(inside, "gpu").expect(200)
    inside.get(URL).expect(401)


def test_a_rename_that_was_not_confirmed_is_not_by_its_repeat(fleet, monkeypatch):
    inside, change = fleet.admin.at(SITE), aggregates._change
    made = create(inside, "ssd").expect(200)

    def cut_and_change(*arguments):
        fleet.cut(SITE)
        return change(*arguments)

    with monkeypatch.context() as patched:
        patched.setattr(aggregates, "_change", cut_and_change)
        rename(inside, made, "gpu").expect(504)
    rename(inside, made, "gpu").expect(503)
    fleet.heal()
    fleet.world.run_for(15)
    rename(inside, made, "gpu").expect(200)
    fleet.cut(SITE)
    assert names(fleet.admin) == ["gpu"]
