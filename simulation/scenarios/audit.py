"""Once faults stop, the fleet must settle, agree with itself, and have leaked nothing."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from simulation.checks import Violation
from simulation.checks.answers import Effects
from simulation.checks.limits import UNITS, amounts, reserve_key
from simulation.checks.records import Records
from simulation.checks.replication import TrueLog
from simulation.fleet import COMPUTE, Client, Fleet, Reply
from simulation.fleet.fleet import RAM_MB_PER_CORE
from simulation.scenarios.load import NOT_SERVED
from simulation.world import Process
from skerry.compute.site.host_admin import HostAdmin
from skerry.models.hosts import Host
from skerry.models.servers import AffinityPin
from skerry.models.size import Size
from skerry.monitoring.doctor import diagnose
from skerry.runtime.errors import SkerryError

T = TypeVar("T")

RECOVERY_S = 60.0


class Audit:
    def __init__(self, fleet: Fleet, records: Records) -> None:
        self._fleet, self._world, self._records = fleet, fleet.world, records
        self._chance = fleet.world.random_for("audit")

    def eventually(self, promise: str, remaining: Callable[[], object]) -> None:
        if left := self._still(remaining, RECOVERY_S):
            raise Violation(f"progress: {promise}", str(left))

    def check_settling(self, effects: Effects) -> None:
        fleet, records = self._fleet, self._records
        self.eventually("every node serves", fleet.not_serving)
        for host in [host for host in records.hosts.values() if host.fenced]:
            self._unfence(host, effects)
        self.eventually("every task ends", lambda: [s for s in records.living.values() if s.task])
        self.eventually("guests that a restore forgot are removed", self._remove_unknown_guests)
        self.eventually("a restored site confirms its groups", lambda: records.revived_members)
        if astray := self._still(self._members_away_from_their_pins, RECOVERY_S):
            raise Violation("server groups hold", f"the next member could go elsewhere: {astray}")
        self.eventually("guests match their servers", self._stray_guests)
        self.eventually("a host's servers are all marked", lambda: records.half_marked)
        self.eventually("listings catch up", self._stale_listings)

    def check_books(self, tenants: list[Client], effects: Effects) -> None:
        """With everything deleted, each whole quota fits at one site, and not one more fits."""
        fleet, records = self._fleet, self._records
        for server in list(records.living.values()):
            effects.delete_sent(server.id)
            fleet.admin.at(server.site).begin_destroy(server.id)
        for server_id in self._still(lambda: list(records.living), 2.0):
            self._insist(partial(fleet.admin.destroy, server_id), 204, 404)
        self.eventually("deletes finish", lambda: records.living or any(records.claims.values()))
        self.eventually(
            "hosts come back", lambda: [h for h in records.hosts.values() if not h.takes_guests]
        )
        # With no launch left to try it, only an admin can say that a hypervisor works again.
        for host in [host for host in records.hosts.values() if host.is_failing]:
            url = f"{COMPUTE}/os-services/{host.id}"
            self._insist(partial(fleet.admin.put, url, {"status": "enabled"}), 200)
        self.eventually("the doctor finds nothing", self._troubles)
        for tenant in tenants:
            self._check_settings(tenant)
            self._end_reserves(tenant)
        spare, *homes = self._chance.sample(fleet.sites, len(tenants) + 1)
        for tenant, home in zip(tenants, homes, strict=True):
            self._launch(tenant, home, self._most_servers(tenant), 202)
            self._launch(tenant, spare, 1, 403)

    def check_replicas(self, true_logs: dict[str, TrueLog]) -> None:
        fleet = self._fleet
        unchecked = {n: true_logs[g] for g in fleet.sites + fleet.regions for n in fleet.nodes(g)}

        def behind() -> list[Process]:
            for node, true_log in list(unchecked.items()):
                replica = node.program.store.replica
                if replica.raft.log.committed_position == (
                    true_log.entries[-1].term,
                    true_log.last,
                ):
                    true_log.check_state(node, replica)
                    del unchecked[node]
            return list(unchecked)

        self.eventually("replicas catch up", behind)

    def _check_settings(self, tenant: Client) -> None:
        """An admin set the limit and each reserve, or its absence, and they fit together."""
        known, project_id = self._records.limits, tenant.project_id
        limits, reserves = self._limits(tenant), self._reserves(tenant)
        by_site = {site: dict.fromkeys(UNITS, 0) for site in self._fleet.sites}
        by_site |= {each["site"]: {unit: each[unit] for unit in UNITS} for each in reserves}
        settings = {known.begin_reserve(project_id, site): size for site, size in by_site.items()}
        for key, shown in ({project_id: limits} | settings).items():
            if shown not in (possible := known.possible(key, self._world.now)):
                raise Violation(
                    "an acknowledged limit is in force", f"{key} has {shown}, not {possible}"
                )
        if any(0 <= limits[unit] < sum(each[unit] for each in reserves) for unit in UNITS):
            raise Violation("reserves fit in the limit", f"{project_id} has {limits}: {by_site}")

    def _limits(self, tenant: Client) -> dict[str, int]:
        url = f"{COMPUTE}/os-quota-sets/{tenant.project_id}"
        shown = self._insist(partial(self._fleet.admin.get, url), 200).json["quota_set"]
        return {unit: shown[unit] for unit in UNITS}

    def _reserves(self, tenant: Client) -> list[dict[str, Any]]:
        url = f"/fleet/v1/quotas/{tenant.project_id}/reserves"
        return self._insist(partial(self._fleet.admin.get, url), 200).json["reserves"]

    def _end_reserves(self, tenant: Client) -> None:
        """Each must first be held."""
        listed = partial(self._reserves, tenant)
        self.eventually("a reserve is held", lambda: [r for r in listed() if not r["is_held"]])
        for site in (reserve["site"] for reserve in listed()):
            url = f"/fleet/v1/quotas/{tenant.project_id}/reserves/{site}"
            self._records.limits.sent(reserve_key(tenant.project_id, site), dict.fromkeys(UNITS, 0))
            self._insist(partial(self._fleet.admin.delete, url), 204, 404)

    def _most_servers(self, tenant: Client) -> int:
        limits = self._limits(tenant)
        each = amounts(Size(1, 1, RAM_MB_PER_CORE))
        return min(limit // each[unit] for unit, limit in limits.items() if limit != -1)

    def _troubles(self) -> object:
        operator = self._fleet.operator
        groups = [group for group in self._fleet.groups.values() if not group.retired]
        return operator.run(diagnose(operator.program, groups)).troubles

    def _remove_unknown_guests(self) -> object:
        operator, records = self._fleet.operator, self._records
        admin = HostAdmin(operator.program)
        for claim in records.unknown_guests():
            if not claim.is_removal:
                host = records.hosts[claim.host]
                self._check_is_spare(host, claim.server_id)
                with suppress(SkerryError):
                    operator.run(admin.remove_unknown_guest(None, host, claim.server_id))
        return records.unknown_guests() or [h for h in records.hosts.values() if not h.up]

    def _check_is_spare(self, host: Host, server_id: str) -> None:
        """A server that has a record keeps its newest copy, unless a fence gave that up."""
        records, hypervisor = self._records, self._fleet.hypervisors[host.site]
        server, spare = records.living.get(server_id), hypervisor.guest(host.name, server_id)
        if server and spare and (host.name, server_id) not in records.under_fence:
            copies = (hypervisor.guest(spec.name, server_id) for spec in hypervisor.hosts)
            is_newest = all(copy.generation <= spare.generation for copy in copies if copy)
            if is_newest and all(h.up for h in records.hosts.values() if h.site == host.site):
                raise Violation("no live disk is erased", f"{spare} is unknown to {server}")

    def _unfence(self, host: Host, effects: Effects) -> None:
        """A fence stays while an affinity group has left members behind, so those are deleted."""
        admin, url = self._fleet.admin, f"{COMPUTE}/os-services/{host.id}"
        unfence = partial(admin.put, url, {"forced_down": False})
        if self._insist(unfence, 200, 409).status == 200:
            return
        living, deleted = self._records.living, []
        for server in list(living.values()):
            hosts = (server.move.source, server.move.target) if server.move else (server.host,)
            if host.name in hosts and server.group and server.group.policy == "affinity":
                effects.delete_sent(server.id)
                self._insist(partial(admin.destroy, server.id), 204, 404)
                deleted.append(server.id)
        # Under a fence that is older than its site's restore, a delete waits for the host.
        self.eventually("deletes finish", lambda: [living[i] for i in deleted if i in living])
        self._insist(unfence, 200)

    def _launch(self, tenant: Client, site: str, count: int, status: int) -> None:
        key = f"audit-{tenant.project_id}-{status}"
        fields = {"min_count": count, "max_count": count, "metadata": {"launch": key}}
        self._insist(partial(tenant.at(site).launch, 1, site, key, **fields), status)

    def _members_away_from_their_pins(self) -> object:
        topology = self._fleet.operator.program.topology
        for server in self._records.living.values():
            if server.host and server.group and server.group.policy == "affinity":
                leader = self._fleet.current_leader(topology.region_for_name(server.group.id).name)
                pin = leader and leader.program.homes.local.get(AffinityPin, server.group.id)
                if not pin or pin.site != server.site:
                    return server, pin
        return None

    def _stray_guests(self) -> object:
        held = {
            (host.name, guest.server_id): guest
            for hypervisor in self._fleet.hypervisors.values()
            for host in hypervisor.hosts
            for guest in hypervisor.guests(host.name)
        }
        for server in self._records.living.values():
            guest = held.pop((server.host, server.id), None)
            if (guest.power if guest else "absent") != server.power:
                return server, guest
            if guest and guest.shape != server.flavor.shape and server.status != "ERROR":
                return server, guest
            # Until a move is confirmed, its source keeps the stopped guest for a revert.
            kept = held.pop((server.move.source, server.id), None) if server.move else None
            if kept and kept.power != "stopped":
                return server, kept
            # So does the host that a revert left, until the guest that it returned to has started.
            for host in server.left_on if server.power == "stopped" else ():
                left, claim = held.get((host, server.id)), self._records.claims[host].get(server.id)
                if left and left.power == "stopped" and claim and not claim.evacuated_at:
                    del held[host, server.id]
        return held

    def _stale_listings(self) -> object:
        fleet, living = self._fleet, self._records.living.values()
        for site in fleet.sites:
            client = fleet.admin.at(self._chance.choice(fleet.nodes(site)))
            listed, query = set(), "all_tenants=1&complete=true"
            while query:
                if (reply := client.list(query)).status != 200:
                    return site, reply
                listed |= {(row["id"], row["name"], row["status"]) for row in reply.json["servers"]}
                links = reply.json.get("servers_links")
                query = links and links[0]["href"].partition("?")[2]
            if wrong := listed ^ {(server.id, server.name, server.status) for server in living}:
                return site, sorted(wrong)
        return None

    def _insist(self, request: Callable[[], Reply], *statuses: int) -> Reply:
        deadline = self._world.now + RECOVERY_S
        while (reply := request()).status in NOT_SERVED:
            if self._world.now > deadline:
                raise Violation("progress: requests are served", str(reply))
            self._world.run_for(0.5)
        if reply.status not in statuses:
            raise Violation("the books balance", f"expected {statuses}, got {reply}")
        return reply

    def _still(self, remaining: Callable[[], T], patience_s: float) -> T:
        deadline = self._world.now + patience_s
        while (left := remaining()) and self._world.now < deadline:
            self._world.run_for(0.2)
        return left
