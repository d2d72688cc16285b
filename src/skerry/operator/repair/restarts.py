"""A rolling restart, which is also how a newly installed version takes over.

A group loses one replica at a time, and only while all its voters are well. The first group goes
alone, and nothing more is begun after a failure, so a bad version stops at one node.
"""

import asyncio
from contextlib import suppress

from skerry.monitoring.health import of_voters
from skerry.monitoring.reports import Ask, ask_group
from skerry.net.topology import Group, group_of
from skerry.node.care.orders import Inspect, Restart
from skerry.node.version import VERSION, is_older
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import versions
from skerry.operator.repair.crew import LOOK_EVERY_S, Crew, Failures, first_unwell
from skerry.operator.repair.removal import as_retired
from skerry.runtime.errors import SkerryError
from skerry.store.interface import Status, left_behind

ARCHIVES_PATIENCE_S, ASK_S = 20.0, 2.0
STALLS_PATIENCE_S = 20.0
"""For a group with a majority to be seen well. The new version may be the cure for its stalls."""


class RollingRestart:
    def __init__(self, crew: Crew) -> None:
        self._crew = crew
        # Each restarted machine's version of Skerry.
        self.versions: dict[str, str] = {}
        # Groups that were unwell, and agents and spares that were silent, before their turn.
        self.skipped: Failures = {}
        self.failures: Failures = {}
        # The groups whose certificates still have the end dates of an early release.
        self.dated: set[str] = set()

    async def run(self, groups: list[Group], at_once: int) -> None:
        await self._check_versions(groups)
        # Sites first: a bad version costs least there.
        waiting = sorted(groups, key=lambda group: (group.kind != "site", group.name), reverse=True)
        while waiting and not (self.versions or self.failures):
            await self._restart_group(waiting.pop())

        async def work() -> None:
            while waiting and not self.failures:
                await self._restart_group(waiting.pop())

        await asyncio.gather(*(work() for _ in range(at_once)))
        if not self.failures:
            await self._discount_unbuilt()
            await self._date_retirements()
            await self._publish_certified_keys()

    async def _discount_unbuilt(self) -> None:
        """Not before the regions are upgraded, as an older one would drop the verdict."""
        crew = self._crew
        if not (unbuilt := list(filter(crew.register.is_taken_for_enrolled, crew.groups()))):
            return
        if await self._are_regions_upgraded():
            with crew.register.transaction():
                for group in unbuilt:
                    crew.save(crew.group(group.name))
            await crew.publish()

    async def _date_retirements(self) -> None:
        """Up to 0.8.0 they had no date, without which a site's gap in usage would never end."""
        crew = self._crew
        retired = (g for g in crew.register.groups() if g.kind == "site" and g.retired)
        undated = [site for site in retired if not site.retired_at_ms]
        if undated and await self._are_regions_upgraded():
            with crew.register.transaction():
                for site in undated:
                    crew.save(as_retired(crew, crew.register.group(site.name)))
            await crew.publish()

    async def _publish_certified_keys(self) -> None:
        """A map of 0.6.0 lacks them, and a node of 0.6.0 would drop them from its copy."""
        crew, groups = self._crew, self._crew.groups()
        lacking = {m.name: group for group in groups for m in group.members if not m.certified_key}
        nodes = [machine for machine in crew.machines(groups) if machine.name in lacking]
        reports, _ = await crew.order_all(nodes, Inspect())
        keys = {name: report.tls_key for name, report in reports.items() if report.tls_key}
        if keys and len(keys) == len(reports) and await self._are_regions_upgraded():
            with crew.register.transaction():
                for name, key in keys.items():
                    # On its own word alone, a node could outlast any revocation.
                    generation = min(reports[name].generation, lacking[name].version)
                    crew.save(crew.group(group_of(name)).certifying(name, key, generation))
                for group in groups:
                    # For the keys of nodes that enrolled during the upgrade.
                    crew.save(crew.group(group.name))
            await crew.publish()

    async def _are_regions_upgraded(self) -> bool:
        found = await versions.of_nodes(self._crew, self._crew.operator.topology.regions())
        return bool(found) and not any(is_older(version, VERSION) for version in found.values())

    async def _check_versions(self, groups: list[Group]) -> None:
        """An agent meets only its own site's nodes. Once those are new, a restart is its cure."""
        crew = self._crew
        versions.refuse_too_old(nodes := await versions.of_nodes(crew))
        behind = {group_of(name) for name, found in nodes.items() if is_older(found, VERSION)}
        if behind:
            await versions.refuse_unfinished_upgrade(crew)
        machines = crew.machines(group for group in groups if group.name in behind)
        agents = [machine for machine in machines if not machine.group]
        versions.refuse_too_old(await versions.of_machines(crew, agents))

    async def _restart_group(self, group: Group) -> None:
        crew = self._crew
        statuses = await crew.statuses(group.name)
        # These count as down already, so restarting them costs the group nothing.
        behind = [m for m in crew.machines([group]) if m.name in left_behind(statuses.values())]
        if behind:
            await asyncio.gather(*(self._try_restart(m, awaited=[m.name]) for m in behind))
            statuses = await crew.statuses(group.name)
        now = crew.rpc.runtime.clock.monotonic
        skip_at = now() + min(STALLS_PATIENCE_S, crew.patience_s)
        while not self.failures and (unwell := first_unwell(voters := of_voters(statuses))):
            answered = sum(isinstance(status, Status) for status in voters.values())
            if now() > skip_at or 2 * answered <= len(voters):
                self.skipped[group.name] = unwell
                return
            await asyncio.sleep(LOOK_EVERY_S)
            statuses = await crew.statuses(group.name)
        leaders = [n for n, s in statuses.items() if isinstance(s, Status) and s.role == "leader"]
        # The leader last, so that the group changes leader only once.
        machines = sorted(crew.machines([group]), key=lambda m: (not m.group, m.name in leaders))
        well = [name for name, status in statuses.items() if not first_unwell({name: status})]
        for machine in machines:
            if self.failures:
                return
            if isinstance(silence := statuses.get(machine.name), SkerryError):
                self.skipped[machine.name] = silence.message  # It has no vote.
            elif machine not in behind:
                await self._try_restart(machine, awaited=well)
        if group.kind == "site" and not self.failures:
            await self._await_archives(group)

    async def _await_archives(self, site: Group) -> None:
        """A site of 0.8.0 has none. Without them, a restore lacks all since its backup."""
        crew, now = self._crew, self._crew.rpc.runtime.clock.monotonic
        due_by = now() + min(ARCHIVES_PATIENCE_S, crew.patience_s)
        while now() < due_by:
            with suppress(SkerryError):
                report = await ask_group(crew.operator.homes, site.name, Ask(None), ASK_S)
                if not any(node.short_of_archives_s for node in report.heard.values()):
                    return
            await asyncio.sleep(LOOK_EVERY_S)
        crew.tell(f"{site.name} has too few archives so far. `skerry doctor` says if that lasts")

    async def _try_restart(self, machine: Machine, awaited: list[str]) -> None:
        try:
            await self._restart(machine, awaited)
        except SkerryError as error:
            self.failures[machine.name] = error.message

    async def _restart(self, machine: Machine, awaited: list[str]) -> None:
        crew = self._crew
        try:
            life = (await crew.order(machine, Inspect())).life
        except SkerryError as error:
            if machine.group:
                raise
            self.skipped[machine.name] = error.message
            return
        await crew.order(machine, Restart(life))

        async def restarted() -> str | None:
            report = await crew.order(machine, Inspect())
            if report.life == life:
                return "it is stopping."
            if report.is_dated:
                self.dated.add(machine.home)
            self.versions[machine.name] = report.version
            return None

        await crew.until(machine.name, restarted)
        if machine.group:
            await crew.until_well(machine.group, awaited)
        crew.tell(f"restarted {machine.name}, on version {self.versions[machine.name]}")
