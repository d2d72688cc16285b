"""An agent of an older release is given no step that it does not know."""

from msgspec.structs import replace

from skerry.agent import agent
from skerry.compute.agents.protocol import Greeting
from tests.images.test_snapshots import own_images, snapshot


def restart_agent(fleet):
    fleet.agent("site-001").kill()
    fleet.agent("site-001").start()
    fleet.world.run_for(5)


def test_a_snapshot_is_refused_until_the_hosts_agent_is_upgraded(fleet, monkeypatch):
    def greet_as_0_6_0(**fields):
        return replace(Greeting(**fields), has_serial=False, format=0)

    with monkeypatch.context() as patch:
        patch.setattr(agent, "Greeting", greet_as_0_6_0)
        restart_agent(fleet)
        server_id = fleet.tenant.boot(site="site-001")
        assert b"older release" in snapshot(fleet.tenant, server_id).expect(503).body
    assert own_images(fleet.tenant) == []
    restart_agent(fleet)
    snapshot(fleet.tenant, server_id).expect(202)
