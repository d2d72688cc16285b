"""Open bugs of sets' members. Each case that passes is the same with the trigger left out."""

from base64 import b64encode

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.sets import template
from tests.api.things import PUBLIC_KEY
from tests.compute.sets.owner import OwnedSet
from tests.compute.sets.test_keeping import crash
from tests.compute.sets.test_open_parts import broken
from tests.compute.sets.test_stalls import drain_host_of
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up


@pytest.mark.parametrize("moves", [False, broken("restore-starts-a-sets-stopped-server", True)])
def test_a_restored_site_starts_a_server_that_has_crashed(site, moves):
    (server,) = OwnedSet(site.tenant, per_site=1).whole().members()
    backup = back_up(site)
    if moves:
        drain_host_of(site, server)
    crash(site, server.id)
    go_back(site, backup)
    site.world.run_for(120)
    assert list(site.powers_of(server.id).values()) == ["running"]


@pytest.mark.parametrize(
    "changed", ["key_name", broken("resized-member-reads-as-up-to-date", "user_data")]
)
def test_a_server_that_was_rebuilt_with_another_setup_is_not_up_to_date(site, changed):
    pair = {"keypair": {"name": "other", "public_key": PUBLIC_KEY}}
    site.tenant.post(f"{COMPUTE}/os-keypairs", pair).expect(200, 201)
    other = {"key_name": "other", "user_data": b64encode(b"new").decode()}[changed]
    server = template(user_data=b64encode(b"old").decode())
    web = OwnedSet(site.tenant, server=server, per_site=1).whole()
    (server_id,) = web.ids()
    rebuild = {"imageRef": server["imageRef"], changed: other}
    site.tenant.using("2.57").act(server_id, "rebuild", rebuild).expect(202)
    site.world.run_for(30)
    assert web.active() == {server_id}
    assert web.status()["up_to_date"] == 0
