"""Leaders of the last release and of this one carry on the moves that the other began."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from skerry.agent.fake import Faults
from skerry.agent.record import read_events
from skerry.lab.client import SERVERS
from skerry.node.config import AgentConfig, load_config, save_config
from skerry.operator.connection import operate
from skerry.operator.repair.crew import Crew
from skerry.operator.repair.restarts import RollingRestart
from tests.lab.waiting import eventually
from tests.operations import last_release

SITE, STAGE_MS = "site-001", 1500
NEW_NODE, AGENT = f"{SITE}/node-1", f"{SITE}/agent"
DELAYS = ("boot_ms", "change_ms", "remove_ms")

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_agent_new", [False, True])
def test_each_stage_is_ended_by_the_release_that_did_not_begin_it(make_old_desk, is_agent_new):
    desk = make_old_desk(sites=1, hosts=3)
    lab, fleet, tenant = desk.lab, desk.fleet, desk.fleet.new_tenant("mover")
    kept, reverted = tenant.boot(SITE), tenant.boot(SITE)
    admin = fleet.admin.at(fleet.api(SITE))

    async def upgrade(names):
        async with operate(desk.folder.fleet) as operator:
            crew = Crew(operator, print)
            for machine in crew.machines([crew.site(SITE)]):
                if machine.name in names:
                    await RollingRestart(crew)._restart(machine, list(await crew.statuses(SITE)))

    config = load_config(path := desk.folder.config(AGENT), AgentConfig)
    save_config(path, replace(config, faults=Faults(**dict.fromkeys(DELAYS, STAGE_MS))))
    lab.kill(AGENT)
    lab.start(AGENT)
    desk.install_present()
    new = {NEW_NODE, AGENT} if is_agent_new else {NEW_NODE}
    asyncio.run(upgrade(new))
    assert {name for name, found in desk.versions().items() if found != last_release.VERSION} == new

    def depose(leader):
        lab.pause(leader)
        eventually(lambda: fleet.leader(SITE) != leader)
        lab.resume(leader)
        fleet.wait_until_healthy()

    def shown(server_id):
        server = admin.get(f"{SERVERS}/{server_id}").json["server"]
        return server["status"], server["OS-EXT-STS:task_state"], server["OS-EXT-SRV-ATTR:host"]

    def applied():
        return len(list(read_events(desk.folder.data_dir(AGENT))))

    def act(actions):
        """The lead passes to the other release after each instruction, with the agent held."""
        for server_id, action in actions.items():
            admin.send("POST", f"{SERVERS}/{server_id}/action", {action: None}).expect(202, 204)
        turns = 0
        while any(shown(server_id)[1] for server_id in actions):
            lab.pause(AGENT)
            was_new = fleet.leader(SITE) == NEW_NODE
            while ((leader := fleet.leader(SITE)) == NEW_NODE) == was_new:
                depose(leader)
            before, turns = applied(), turns + 1
            lab.resume(AGENT)
            eventually(lambda: applied() > before or not any(shown(s)[1] for s in actions))  # noqa: B023
            time.sleep(STAGE_MS / 2000)
        assert turns, "the lead never passed during the step"

    for _ in range(2):
        first = {server_id: shown(server_id)[2] for server_id in (kept, reverted)}
        act({kept: "migrate", reverted: "migrate"})
        status, _, moved_to = shown(kept)
        assert status == shown(reverted)[0] == "VERIFY_RESIZE" and moved_to != first[kept]
        act({kept: "confirmResize", reverted: "revertResize"})
        assert shown(kept) == ("ACTIVE", None, moved_to)
        assert shown(reverted) == ("ACTIVE", None, first[reverted])
        guests = {(e.server_id, e.host): e.power for e in read_events(desk.folder.data_dir(AGENT))}
        assert {key: power for key, power in guests.items() if power != "absent"} == {
            (kept, moved_to): "running",
            (reverted, first[reverted]): "running",
        }
