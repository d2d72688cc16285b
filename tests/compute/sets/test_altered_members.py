"""What a set knows of a member that has crashed or was rebuilt, also after a restore."""

from base64 import b64encode

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.sets import template
from skerry.compute.sets import members
from tests.api.things import PUBLIC_KEY
from tests.compute.sets.owner import OwnedSet
from tests.compute.sets.test_keeping import crash
from tests.compute.sets.test_stalls import drain_host_of
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up


@pytest.mark.parametrize("is_in_backup", [False, True])
@pytest.mark.parametrize(
    "steps", ["crash", "move crash", "move restore crash", "restore move crash"]
)
def test_a_restored_site_starts_a_server_that_has_crashed(site, steps, is_in_backup):
    backups = [back_up(site)]
    (server,) = OwnedSet(site.tenant, per_site=1).whole().members()
    backups.append(back_up(site))
    for step in steps.split():
        if step == "move":
            drain_host_of(site, server)
        elif step == "restore":
            go_back(site, backups[is_in_backup])
        else:
            crash(site, server.id)
    go_back(site, backups[is_in_backup])
    site.world.run_for(120)
    assert list(site.powers_of(server.id).values()) == ["running"]


def test_no_restore_starts_a_server_whose_stop_an_earlier_one_lost(site):
    (server,) = OwnedSet(site.tenant, per_site=1).whole().members()
    backup = back_up(site)
    site.tenant.act(server.id, "os-stop").expect(202)
    site.tenant.wait_for(server.id, "SHUTOFF")
    drain_host_of(site, server)
    site.lose_archive()
    go_back(site, backup)
    assert list(site.powers_of(server.id).values()) == ["stopped"]
    go_back(site, backup)
    site.world.run_for(120)
    assert list(site.powers_of(server.id).values()) == ["stopped"]


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("changed", ["key_name", "user_data"])
def test_a_server_is_not_up_to_date_while_a_rebuild_has_given_it_another_setup(
    site, changed, is_restored
):
    pair = {"keypair": {"name": "other", "public_key": PUBLIC_KEY}}
    site.tenant.post(f"{COMPUTE}/os-keypairs", pair).expect(200, 201)
    other = {"key_name": "other", "user_data": b64encode(b"new").decode()}[changed]
    server = template(user_data=b64encode(b"old").decode())
    web = OwnedSet(site.tenant, server=server, per_site=1).whole()
    (server_id,) = web.ids()
    backup = back_up(site)
    for fields, is_up_to_date in (
        ({changed: other}, 0),
        ({}, 0),
        ({changed: server.get(changed)}, 1),
    ):
        rebuild = {"imageRef": server["imageRef"]} | fields
        site.tenant.using("2.57").act(server_id, "rebuild", rebuild).expect(202)
        site.world.run_for(30)
        if is_restored:
            go_back(site, backup)
        assert web.active() == {server_id}
        assert web.status()["up_to_date"] == is_up_to_date


def test_a_rebuild_undoes_one_that_left_no_trace_in_the_stamp(site, monkeypatch):
    """As those of 0.7.0 did."""
    server = template(user_data=b64encode(b"old").decode())
    web = OwnedSet(site.tenant, server=server, per_site=1).whole()
    (server_id,) = web.ids()

    def rebuild(user_data):
        body = {"imageRef": server["imageRef"], "user_data": user_data}
        site.tenant.using("2.57").act(server_id, "rebuild", body).expect(202)
        site.world.run_for(30)

    with monkeypatch.context() as older:
        older.setattr(members, "with_user_data", lambda server, *_: server)
        rebuild(b64encode(b"new").decode())
    rebuild(server["user_data"])
    assert (web.active(), web.status()["up_to_date"]) == ({server_id}, 1)
