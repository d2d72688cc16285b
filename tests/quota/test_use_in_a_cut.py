"""Reading a project's use while sites, or its ledger, are out of reach."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.listing.endpoint import totals
from skerry.quota.usage import Inquirer
from tests.quota.probes import FAR, HUB, NEAR, fill, settle_at

CUT_FOR_S = 60


def each_answer(tenant):
    """The limit on cores, their use and the headers, from each call that gives them."""
    reply = tenant.get(f"{COMPUTE}/limits").expect(200)
    absolute = reply.json["limits"]["absolute"]
    yield absolute["maxTotalCores"], absolute["totalCoresUsed"], reply.headers
    reply = tenant.get(f"{COMPUTE}/os-quota-sets/{tenant.project_id}/detail").expect(200)
    cores = reply.json["quota_set"]["cores"]
    yield cores["limit"], cores["in_use"], reply.headers
    reply = tenant.get(f"/fleet/v1/quotas/{tenant.project_id}").expect(200)
    yield reply.json["limit"]["cores"], reply.json["used"]["cores"], reply.headers


def test_use_is_exact_while_every_holder_answers(fleet):
    tenant = fleet.new_tenant("web", cores=60)
    settle_at(tenant, FAR, 3)
    tenant.at(NEAR).launch(2, NEAR).expect(202)
    for limit, used, headers in each_answer(tenant.at(HUB)):
        assert (limit, used) == (60, 5)
        assert headers["skerry-age-ms"] == headers["skerry-unavailable-sites"] == "0"


@pytest.mark.parametrize("cut", [FAR, HUB])
def test_a_cut_sites_use_is_its_last_known_with_its_age_and_the_parts_fit_the_limit(fleet, cut):
    tenant = fleet.new_tenant("web", cores=60)
    for site in (cut, NEAR):
        settle_at(tenant, site, 3)
    fleet.cut(cut)
    unseen = len(fill(tenant, cut, until=503))
    fleet.world.run_for(CUT_FOR_S)

    for limit, used, headers in each_answer(tenant.at(NEAR)):
        assert (limit, used, headers["skerry-unavailable-sites"]) == (60, 6, "1")
        assert int(headers["skerry-age-ms"]) <= int(headers["skerry-age-bound-ms"])
        assert CUT_FOR_S < int(headers["skerry-last-known-age-ms"]) / 1000 < CUT_FOR_S + 30
    quota = tenant.at(NEAR).get(f"/fleet/v1/quotas/{tenant.project_id}").json
    parts = [h[part]["cores"] for h in quota["holdings"] for part in ("used", "idle")]
    assert quota["unaccounted"]["cores"] >= unseen > 0
    assert sum(parts) + quota["unassigned"]["cores"] + quota["unaccounted"]["cores"] == 60
    named = tenant.at(NEAR).get(f"{COMPUTE}/limits?freshness=true").json["freshness"]
    assert named["unavailable_sites"] == [cut]
    tenant.at(NEAR).get(f"{COMPUTE}/limits?complete=true").expect(503)


def test_limits_count_sites_that_only_the_cut_site_paid_without_asking_every_site(
    fleet, monkeypatch
):
    tenant = fleet.new_tenant("web", cores=60)
    for site in (FAR, NEAR, "site-009"):
        settle_at(tenant, site, 2)
    fleet.cut(FAR)
    asked, ask = [], Inquirer.site
    monkeypatch.setattr(Inquirer, "site", lambda self, name: asked.append(name) or ask(self, name))
    assert next(each_answer(tenant.at(NEAR)))[:2] == (60, 6)
    assert len(asked) < len(fleet.sites)


@pytest.mark.parametrize("cores", [60, -1, None], ids=["set", "unlimited", "default"])
def test_a_cut_site_gives_the_last_known_limit_and_use(fleet, cores):
    tenant = fleet.new_tenant("web", **({} if cores is None else {"cores": cores}))
    fleet.admin.request(
        "PATCH", f"/identity/v3/projects/{tenant.project_id}", {"project": {"description": "x"}}
    ).expect(200)
    for site in (NEAR, FAR):
        settle_at(tenant, site, 3)
    tenant.at(FAR).list().expect(200)
    fleet.world.run_for(30)
    fleet.cut(FAR)
    fleet.world.run_for(CUT_FOR_S)
    tenant.at(FAR).boot(1, FAR)
    for limit, used, headers in each_answer(tenant.at(FAR)):
        assert (limit, used) == (cores or 4000, 7)
        assert headers["skerry-unavailable-sites"] == "9"
        assert int(headers["skerry-last-known-age-ms"]) > CUT_FOR_S * 1000
    tenant.at(FAR).get(f"{COMPUTE}/limits?complete=true").expect(503)


def assert_use_is_refused(tenant):
    for path in ("/limits", f"/os-quota-sets/{tenant.project_id}/detail"):
        assert b"use cannot be counted" in tenant.get(COMPUTE + path).expect(503).body
    assert tenant.get(f"/fleet/v1/quotas/{tenant.project_id}").expect(200).json["used"] is None


def test_a_cut_site_that_a_project_never_used_gives_its_limit_and_no_guess_at_its_use(fleet):
    tenant = fleet.new_tenant("web", cores=60)
    fleet.world.run_for(6)
    fleet.cut(FAR)
    tenant.at(NEAR).boot(8, NEAR)
    reply = tenant.at(FAR).get(f"{COMPUTE}/os-quota-sets/{tenant.project_id}").expect(200)
    assert reply.json["quota_set"]["cores"] == 60
    assert_use_is_refused(tenant.at(FAR))


def test_a_cut_site_that_restarts_does_not_give_its_own_use_as_the_projects(fleet):
    tenant = fleet.new_tenant("web", cores=60)
    settle_at(tenant, FAR, 1)
    tenant.at(NEAR).boot(16, NEAR)
    fleet.world.run_for(30)
    fleet.cut(FAR)
    assert {answer[:2] for answer in each_answer(tenant.at(FAR))} == {(60, 17)}
    for node in fleet.nodes(FAR):
        node.kill()
        node.start()
    fleet.world.run_for(CUT_FOR_S)
    tenant.at(FAR).get(f"{COMPUTE}/os-quota-sets/{tenant.project_id}").expect(200)
    assert {answer[:2] for answer in each_answer(tenant.at(FAR))} == {(60, 17)}


def busy_elsewhere(fleet):
    """Its rows change faster than FAR can afford to be sent them."""
    tenant, text = fleet.new_tenant("web"), fleet.world.random_for("metadata").randbytes
    tenant.at(FAR).boot(1, FAR)
    tenant.at(NEAR).boot(1, NEAR, metadata={str(n): text(100).hex() for n in range(100)})
    churn(tenant, 60)
    return tenant


def churn(tenant, times):
    for _ in range(times):
        tenant.at(NEAR).destroy(tenant.at(NEAR).boot(1, NEAR))
        tenant.fleet.world.run_for(1)


@pytest.mark.slow
def test_a_cut_site_gives_the_last_known_use_of_a_project_that_was_busy_elsewhere(fleet):
    tenant = busy_elsewhere(fleet)
    fleet.cut(FAR)
    fleet.world.run_for(CUT_FOR_S)
    assert tenant.at(FAR).get(f"{COMPUTE}/limits").status == 200


@pytest.mark.slow
def test_that_use_is_from_just_before_the_cut_and_outlasts_a_restart(fleet):
    tenant = busy_elsewhere(fleet)
    tenant.at(NEAR).boot(16, NEAR)
    churn(tenant, 30)
    fleet.cut(FAR)
    fleet.world.run_for(2 * totals.GOOD_FOR_S)
    tenant.at(FAR).boot(4, FAR)
    tenant.at(FAR).get(f"{COMPUTE}/servers").expect(503)
    for _ in range(2):
        for _, used, headers in each_answer(tenant.at(FAR)):
            assert used in (22, 23) and headers["skerry-unavailable-sites"] == "9"
            assert int(headers["skerry-last-known-age-ms"]) > 2000 * totals.GOOD_FOR_S
        for node in fleet.nodes(FAR):
            node.kill()
            node.start()
        fleet.world.run_for(CUT_FOR_S)


@pytest.mark.slow
def test_a_total_from_long_before_the_cut_is_not_given_as_the_last_known_use(fleet, monkeypatch):
    async def ask_in_vain(*_):
        pass

    tenant = busy_elsewhere(fleet)
    monkeypatch.setattr(totals.Totals, "_ask", ask_in_vain)
    churn(tenant, 80)
    fleet.cut(FAR)
    fleet.world.run_for(CUT_FOR_S)
    assert_use_is_refused(tenant.at(FAR))
