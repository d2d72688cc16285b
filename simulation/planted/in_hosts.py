"""Bugs in what a site does by itself about a silent host."""

from simulation.planted import Bugs
from simulation.scenarios.hosts import ASKED_FOR, CAPPED, ONCE, ONLY_THE_DEAD
from skerry.compute import claims

BUGS = Bugs("hosts")
plant = BUGS.plant


@plant("compute.agents.boots.Boots.note_sent", ONCE)
def move_a_boot_that_was_sent(*_):
    pass


@plant("compute.fencing.fencer.Fencer._sign_of_life", ONLY_THE_DEAD)
async def fence_on_silence_alone(*_):
    return None


@plant("compute.fencing.fencer.Fencer._obstacle", CAPPED)
def fence_without_a_cap(*_):
    return None


@plant("compute.fencing.rescues.awaiting_rescue", ASKED_FOR)
def evacuate_every_server(awaiting, reader, name, retries):
    return awaiting(reader, name, retries) and claims.servers_on(reader, name)
