"""The operator's own commands on a simulated fleet, and its two ways of going back in time."""

from functools import partial

import pytest

from simulation.fleet import Fleet
from simulation.fleet.desk import Desk
from skerry.operator.repair import backups, replicas
from skerry.store.operations import download_backup

PATIENCE_S = 25.0


class Office:
    def __init__(self, fleet: Fleet, desk: Desk) -> None:
        self.fleet, self.world, self.desk = fleet.start(), fleet.world, desk
        self.crew = desk.crew(lambda _: None)
        self.crew.patience_s = PATIENCE_S

    def begin(self, command, *arguments, **options):
        return self.fleet.operator.begin(command(self.crew, *arguments, **options))

    def run(self, command, *arguments, **options):
        return self.fleet.operator.run(command(self.crew, *arguments, **options), 4 * PATIENCE_S)

    def back_up(self, group):
        return self.run(lambda crew: download_backup(crew.rpc.runtime, crew.rpc, group))

    def stop(self, *groups):
        for node in (node for group in groups for node in self.fleet.nodes(group)):
            node.kill()

    def start(self, *groups):
        for node in (node for group in groups for node in self.fleet.nodes(group)):
            node.start()


def by_restore(office, group):
    """Returns what loses all that the group does from now on. That returns the repair."""
    backup = office.back_up(group)

    def lose():
        for node in office.fleet.nodes(group):
            node.kill()
            node.drive.wipe()
            node.start()
        office.world.run_for(2)
        return partial(backups.restore, name=group, file=backup, even_if_serving=False)

    return lose


def by_accepted_loss(office, group):
    office.world.run_for(1)
    behind, emptied, absent = *office.fleet.followers(group), office.fleet.leader(group)
    behind.kill()

    def is_left_out():
        statuses = [
            node.program.homes.replica.status() for node in (emptied, absent) if node.program
        ]
        return not any(behind.name in status.in_sync for status in statuses)

    def lose():
        # Until then a site has lost nothing, and would resume by itself.
        office.world.try_until(is_left_out, 3)
        emptied.kill()
        absent.kill()
        emptied.drive.wipe()
        behind.start()
        emptied.start()
        office.world.run_for(2)
        return partial(replicas.vouch, name=group, accept_loss=True)

    return lose


either_way = pytest.mark.parametrize("prepare", [by_restore, by_accepted_loss])
