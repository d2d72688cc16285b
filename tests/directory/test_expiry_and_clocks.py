"""Logins at a node whose date is wrong."""

import pytest

from tests.api.identity.test_trusts import TOKENS, V3, log_in, new_trust, soon


def with_a_trust(fleet):
    trustee = fleet.new_tenant("trustee")
    trust_id = new_trust(fleet.tenant, trustee, expires_at=soon(fleet))
    return lambda node: log_in(trustee.at(node), trust_id)


def with_a_credential(fleet):
    path = f"{V3}/users/{fleet.tenant.user_id}/application_credentials"
    body = {"application_credential": {"name": "job", "expires_at": soon(fleet)}}
    made = fleet.tenant.post(path, body).expect(201).json["application_credential"]
    secret = {"id": made["id"], "secret": made["secret"]}
    identity = {"methods": ["application_credential"], "application_credential": secret}
    return lambda node: fleet.tenant.at(node).post(TOKENS, {"auth": {"identity": identity}})


@pytest.mark.parametrize("make", [with_a_credential, with_a_trust])
@pytest.mark.parametrize("behind_s", [0, 86_400])
def test_a_wrong_date_revives_no_access_that_expired_long_ago(fleet, make, behind_s):
    log_in_at, node = make(fleet), fleet.followers("site-002")[0]
    log_in_at(node).expect(201)
    fleet.world.run_for(330)
    node.wall_skew_s = -behind_s
    assert log_in_at(node).status == 401
