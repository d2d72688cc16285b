"""A site's BMCs while its token keys are replaced."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from simulation.fleet.desk import Desk
from simulation.fleet.fleet import Fleet
from simulation.fleet.layout import signing_key
from simulation.fleet.racks import add_rack, modelled_bmcs
from skerry.compute.fencing import bmcs
from skerry.identity import sealing
from skerry.models.fencing import Bmc
from skerry.node.care.orders import Inspect, MakeTokenKey, UseTokenKey
from skerry.operator.repair import token_keys
from tests.compute.test_guest_setup import replace_token_keys

SITE = "site-002"


def test_no_node_switches_keys_before_the_passwords_are_sealed_to_its_new_one(world, monkeypatch):
    fleet, switched = Fleet(world), []
    new_keys = {node.name: Ed25519PrivateKey.generate() for node in fleet.nodes(SITE)}

    async def order(machine, given):
        if not isinstance(given, MakeTokenKey | UseTokenKey):
            member = fleet[machine.name].program.homes.topology.member(f"{SITE}/node-1")
            knows = len(member.token_keys) == 2
            return replace(await real_order(machine, given), map_version=2**62 * knows)
        if isinstance(given, UseTokenKey):
            homes = (node.program.homes for node in fleet.nodes(SITE))
            for bmc in next(each for each in homes if each.is_leader).local.query(Bmc):
                switched.append(sealing.unseal(bmc.sealed_password, new_keys[machine.name]))
        keys = signing_key(machine.name), new_keys[machine.name]
        old, new = (key.public_key().public_bytes_raw() for key in keys)
        return replace(await real_order(machine, Inspect()), token_key=old, next_token_key=new)

    with Desk.opened(fleet, on_restore=None) as desk:
        run, crew = fleet.start().operator.run, desk.crew(print)
        real_order = crew.order
        monkeypatch.setattr(crew, "order", order)
        monkeypatch.setattr(bmcs, "RESEALED_AT_ONCE", 1)
        with modelled_bmcs(rack := add_rack(fleet, SITE, 2)):
            for host in rack:
                host.set_bmc()
            assert not run(token_keys.rotate(crew, crew.groups([SITE]), withdraw_old=False))
    assert switched == ["secret"] * 2 * len(new_keys)


@pytest.mark.parametrize(("restart_after_s", "state"), [(10, "ready"), (0, "unfit")])
def test_a_bmc_whose_password_is_lost_soon_shows_as_unfit(site, restart_after_s, state):
    with modelled_bmcs(rack := add_rack(site.fleet, site.name, 1)):
        rack[0].set_bmc()
        replace_token_keys(site, nodes := site.fleet.nodes(site.name))
        site.world.run_for(restart_after_s)
        for node in nodes:
            node.program.tokens._former_keys.clear()  # All that a restart does to its keys.
        site.world.run_for(10)
        assert site.host(rack[0].name).bmc_state == state
