"""A site's archives replay to its state, and no order is ahead of them."""

from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from simulation.checks import Violation
from simulation.fleet import Fleet
from simulation.world import Process
from simulation.world.network import AUTHORITY_KEY
from skerry.agent.agent import Agent
from skerry.agent.archive import PREFIX
from skerry.archive.files import pieces_in
from skerry.archive.gate import MOST_HOLDERS
from skerry.archive.pieces import Label, Opener
from skerry.archive.replay import replay
from skerry.models.hosts import Claim, Guest
from skerry.store.frames import Damaged
from skerry.store.machine import decode_effect
from skerry.store.snapshot import Snapshot

REPLAYS = "an archive replays to its site's state"
CATCHES_UP = "progress: archives catch up"
GATED = "no order is ahead of the archives"
CATCH_UP_S = 30.0


def agents_of(fleet: Fleet, site: str) -> list[Process]:
    every = fleet.world.processes.values()
    return [each for each in every if (each.identity.role, each.identity.site) == ("agent", site)]


def replayed(fleet: Fleet, agent: Process) -> tuple[Label, Snapshot]:
    """As the operator would read it."""
    opener = Opener(fleet.operator.program.rpc, agent.identity.site, [AUTHORITY_KEY])
    extents = agent.program.archive.files.extents
    return replay(opener, (bytes(agent.drive.files[name][:size]) for name, size in extents))


def check_archives(fleet: Fleet, site: str) -> None:
    """For a calm site. Each agent that runs, up to six, soon has all that it has committed."""
    reached, agents = fleet.leader(site).program.homes.local.revision, agents_of(fleet, site)
    due = min(MOST_HOLDERS, sum(agent.running for agent in agents))

    def level() -> list[Process]:
        running = (agent for agent in agents if agent.program)
        return [agent for agent in running if agent.program.archive.whole.revision >= reached]

    fleet.world.try_until(lambda: len(level()) >= due, CATCH_UP_S)
    if len(level()) < due:
        raise Violation(CATCHES_UP, f"only {level()} have {site} at {reached}")
    replica = fleet.leader(site).program.store.replica
    for agent in level():
        try:
            label, (_, values) = replayed(fleet, agent)
        except Damaged as error:
            raise Violation(REPLAYS, f"{agent.name}: {error}") from None
        for entry in replica.raft.log.between(label.index, replica.machine.applied):
            values |= decode_effect(entry.data).writes if entry.data else {}
        state = {key: value for key, value in values.items() if value is not None}
        if wrong := sorted(
            {key for key, _ in state.items() ^ replica.machine.tables.copy().items()}
        ):
            raise Violation(REPLAYS, f"{agent.name} differs at {wrong[:5]}")


def has_synced(agent: Process, revision: int) -> bool:
    """By its drive, whatever its process believes."""
    files = (bytes(data) for name, data in agent.drive.files.items() if name.startswith(PREFIX))
    return any(
        piece.label.is_whole
        and piece.label.revision >= revision
        and agent.drive.holds_durably(piece.sealed)
        for file in files
        for piece in pieces_in(file)
    )


@contextmanager
def gated_orders(fleet: Fleet, archives: int) -> Iterator[None]:
    """For sites that always have so many hosts in reach, on sound disks."""
    start = Agent._start

    def check(agent: Agent, instructions: list[tuple[str, Guest]]) -> None:
        site = agent._rpc.site
        leader = fleet.current_leader(site)
        for host, guest in instructions if leader else ():
            claim = leader.program.homes.local.get(Claim, host, guest.server_id)
            if claim and claim.guest == guest:
                holders = [a for a in agents_of(fleet, site) if has_synced(a, claim.instructed_at)]
                if len(holders) < archives:
                    raise Violation(GATED, f"only {holders} have {claim}")
        start(agent, instructions)

    with patch.object(Agent, "_start", check):
        yield
