"""Open bugs of trusts."""

from dataclasses import replace

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory import rules
from tests.api.identity.test_trusts import TOKENS, V3, entrust, log_in, new_trust


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/trustee-cannot-use-admins-trust-with-a-token.md",
)
def test_a_trustee_can_exchange_a_new_token_for_an_admins_trust(fleet):
    heat = fleet.new_tenant("heat")
    trust_id = new_trust(fleet.admin, heat, "admin")
    log_in(heat, trust_id).expect(201)
    user = {"id": heat.user_id, "password": PASSWORD}
    auth = {"identity": {"methods": ["password"], "password": {"user": user}}, "scope": "unscoped"}
    token = heat.post(TOKENS, {"auth": auth}).expect(201).headers["x-subject-token"]
    log_in(replace(heat, token=token), trust_id, "token").expect(201)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/dead-trusts-use-up-the-limit.md"
)
def test_the_trusts_of_a_deleted_trustee_do_not_count_towards_the_limit(fleet, monkeypatch):
    monkeypatch.setattr(rules, "MAX_TRUSTS_PER_USER", 2)
    gone, heat = fleet.new_tenant("gone"), fleet.new_tenant("heat")
    for _ in range(2):
        new_trust(fleet.tenant, gone)
    fleet.admin.delete(f"{V3}/users/{gone.user_id}").expect(204)
    fleet.world.run_for(30)
    entrust(fleet.tenant, heat).expect(201)
