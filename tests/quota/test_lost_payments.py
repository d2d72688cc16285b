"""A payment that is lost heals between its two parties, whoever else is cut off."""

import pytest

from skerry.models.quota import Account, Ledger
from skerry.quota.notes import Notice, Pay
from skerry.quota.rights import Purse
from skerry.quota.runner import Runner
from tests.quota.probes import FAR, NEAR, fill, idle_cores, ledger_of, remove, usage
from tests.quota.test_repair import retire

IDLE, OTHER = "site-004", "site-009"


@pytest.fixture(autouse=True, params=["small fleet", "large fleet"])
def _fleet_size(request, monkeypatch):
    """In a large one, no census asks every site."""
    if request.param == "large fleet":
        monkeypatch.setattr("skerry.quota.census.MOST_ASKED", 0)


def era_of(tenant):
    ledgers = tenant.fleet.leader(ledger_of(tenant)).program.homes.local
    return ledgers.get(Ledger, tenant.project_id).era


def kill_as_it_is_paid(fleet, tenant, site, kind, monkeypatch):
    """Its leader dies with the note in its hands, and the client does not try there again."""
    leader, lost, hear = fleet.leader(site), [], Runner._hear

    def lose(runner, sender, envelope, step):
        if runner._homes.group == site and any(isinstance(n, kind) for n in envelope.notes):
            return lost.append(envelope)
        return hear(runner, sender, envelope, step)

    with monkeypatch.context() as patch:
        patch.setattr(Runner, "_hear", lose)
        tenant.at(leader).begin_launch(1, site, min_count=10, max_count=10)
        fleet.world.run_until(lambda: lost, what="a payment")
        # The rights may lie at several sites, and some may have to be gathered first.
        for _ in range(3):
            if usage(tenant, OTHER).unaccounted.cores == 10:
                break
        leader.kill()
        fleet.world.run_for(2)
    leader.start()
    fleet.world.run_for(10)
    assert usage(tenant, OTHER).unaccounted.cores == 10


@pytest.mark.parametrize("launched_at", [FAR, NEAR, OTHER], ids=["payee", "payer", "third"])
def test_a_lost_payment_is_found_while_a_former_holder_is_cut(fleet, monkeypatch, launched_at):
    tenant = fleet.new_tenant("web", instances=11, cores=11, ram=11 * 1024)
    remove(tenant, fill(tenant, IDLE))
    servers = fill(tenant, NEAR)
    assert idle_cores(tenant, IDLE) == 0
    fleet.cut(IDLE)
    remove(tenant, servers[1:])
    fleet.world.run_for(10)
    era = era_of(tenant)
    kill_as_it_is_paid(fleet, tenant, FAR, Pay, monkeypatch)
    assert len(fill(tenant, launched_at)) == 10
    assert era_of(tenant) == era


def test_a_lost_grant_of_the_ledgers_is_found_while_a_site_is_cut(fleet, monkeypatch):
    tenant = fleet.new_tenant("web", instances=10, cores=10)
    fleet.cut(IDLE)
    kill_as_it_is_paid(fleet, tenant, FAR, Notice, monkeypatch)
    assert len(fill(tenant, NEAR)) == 10


def test_a_lost_burn_of_a_site_with_no_account_is_found_while_a_site_is_cut(fleet):
    tenant = fleet.new_tenant("web", instances=10, cores=10, ram=10 * 1024)
    remove(tenant, fill(tenant, NEAR)[1:])
    servers = fill(tenant, FAR)
    ledgers = fleet.leader(ledger_of(tenant)).program.homes
    hear = Runner._hear

    def lose(runner, sender, envelope, step):
        if (runner._homes, sender) != (ledgers, FAR):
            hear(runner, sender, envelope, step)

    def burn(purse, size, release=Purse.release):
        release(purse, size)
        purse.burn(size)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Runner, "_hear", lose)
        patch.setattr(Purse, "release", burn)
        remove(tenant, servers)
        fleet.world.run_for(5)
    assert usage(tenant).unaccounted.cores == 9
    assert ledgers.local.get(Account, tenant.project_id, FAR) is None
    fleet.cut(IDLE)
    fleet.world.run_for(10)
    assert len(fill(tenant, OTHER)) == 9


def test_a_launch_that_a_recount_holds_up_names_only_the_site_that_is_silent(fleet):
    tenant = fleet.new_tenant("web", instances=10, cores=10)
    fill(tenant, NEAR)
    retire(fleet, NEAR)
    fleet.cut(IDLE)
    for _ in range(3):
        message = tenant.at(FAR).launch(1, FAR).expect(503).body.decode()
        assert f"and {IDLE} did not answer" in message
    fleet.heal()
    fleet.world.run_for(10)
    assert len(fill(tenant, FAR)) == 10
