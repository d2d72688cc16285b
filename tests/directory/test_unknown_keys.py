"""A token that fits none of the known keys: it may be forged, or the node may be behind."""

import asyncio
from dataclasses import replace as with_fields

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory import claims as token_format
from skerry.directory.membership import Memberships
from skerry.identity.tokens import ASK_EVERY_S, MAX_DOUBTED_TOKENS
from skerry.mapper import replace
from skerry.runtime.errors import Unauthenticated

FLAVORS = f"{COMPUTE}/flavors"
SIGNER, FAR = "site-002", "site-008"
NEW_KEY = Ed25519PrivateKey.from_private_bytes(b"\7" * 32)


def signed_with_new_key(fleet, **changes):
    claims = token_format.parse(fleet.tenant.token).claims
    claims = replace(claims, signer=fleet.leader(SIGNER).name, **changes)
    return with_fields(fleet.tenant, token=token_format.sign(claims, NEW_KEY)).at(FAR)


def publish_new_key(fleet):
    name, keys = fleet.leader(SIGNER).name, (NEW_KEY.public_key().public_bytes_raw(),)

    def change(group):
        return group.changing(name, lambda member: replace(member, token_keys=keys))

    fleet.operator.run(Memberships(fleet.operator.program).change(None, SIGNER, change))


def test_a_site_that_missed_a_rotation_never_calls_a_good_token_invalid(wide):
    wide.world.run_for(5)
    wide.cut(FAR)
    publish_new_key(wide)
    good = signed_with_new_key(wide)
    good.get(FLAVORS).expect(503)
    signed_with_new_key(wide, expires_at_s=1).get(FLAVORS).expect(401)
    wide.anonymous.at(FAR).login("demo", PASSWORD, "demo").get(FLAVORS).expect(200)
    wide.heal()
    statuses = [good.get(FLAVORS).status for _ in range(10)]
    assert statuses[-1] == 200
    assert set(statuses) <= {200, 503}


def test_a_refusal_is_remembered_until_the_signers_keys_change(wide):
    early, counts = signed_with_new_key(wide), wide.leader(FAR).program.homes.runtime.counts
    before = counts["token_signatures_checked"], counts["directory_catch_ups"]
    for _ in range(5):
        early.get(FLAVORS).expect(401)
    assert counts["token_signatures_checked"] == before[0] + 1
    assert counts["directory_catch_ups"] == before[1] + 1
    publish_new_key(wide)
    wide.world.run_for(5)
    early.get(FLAVORS).expect(200)


def test_a_flood_of_forged_tokens_costs_the_home_one_read_a_second(wide):
    node, seconds, count = wide.leader(FAR), 4, 2 * MAX_DOUBTED_TOKENS
    tokens, counts = node.program.tokens, node.program.homes.runtime.counts
    forged = [signed_with_new_key(wide, audit_ids=(str(n),)).token for n in range(count)]

    async def send(number, token):
        await asyncio.sleep(seconds * number / count)
        with pytest.raises(Unauthenticated):
            await tokens.authenticate(token)

    async def flood():
        await asyncio.gather(*(send(*each) for each in enumerate(forged)))

    before = counts["directory_catch_ups"]
    node.run(flood())
    assert counts["directory_catch_ups"] - before <= seconds / ASK_EVERY_S + 1
    assert len(tokens._doubted) <= MAX_DOUBTED_TOKENS
