"""A call that a follower passes to its dead leader waits for the election."""

from skerry.mapper import Homes
from tests.networks.test_quotas import FAR


def test_a_group_is_found_in_use_at_a_site_whose_leader_has_just_died(fleet, neutron, monkeypatch):
    group = neutron.make("security_group", name="used")
    neutron.port(neutron.named("network", FAR), security_groups=[group["id"]])
    neutron.delete("security_group", group).expect(409)
    dead, noticed_at = fleet.leader(FAR), fleet.world.now + 0.5

    def leader(homes):
        """Simulated followers notice a death at once, and real ones take a moment."""
        is_late = homes.group == FAR and fleet.world.now < noticed_at
        return dead.name if is_late else homes.replica.leader

    monkeypatch.setattr(Homes, "leader", property(leader))
    # Nor may the election end within that moment.
    fleet.world.internet.partition(*([node.name] for node in fleet.followers(FAR)))
    fleet.world.after(0.5, fleet.heal)
    dead.kill()
    neutron.delete("security_group", group).expect(409)
