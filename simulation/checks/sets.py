"""Every launch and delete that a site makes for a set, judged as it commits.

The set is read from that site's own committed state, and the members are counted from the servers.
"""

from collections import Counter

from simulation.checks import Violation
from simulation.checks.records import Records
from simulation.checks.replication import TrueLog
from skerry.agent.fake import FakeHypervisor
from skerry.compute.claims import hosts_of
from skerry.compute.steps.stage import is_awaited
from skerry.mapper.keys import pack
from skerry.models.directory import Flavor
from skerry.models.server_sets import ServerSet
from skerry.models.servers import Server

TOO_MANY, NEEDLESS_DELETE = "no set makes too many", "a set deletes only what it should"
ROLLS_TOO_FAST = "a roll keeps to max_unavailable"


class SetSteps:
    def __init__(
        self, records: Records, logs: dict[str, TrueLog], hypervisors: dict[str, FakeHypervisor]
    ) -> None:
        self._records, self._logs, self._hypervisors = records, logs, hypervisors
        self._set_of: dict[str, str] = {}
        # The servers that a client has asked to delete, or whose deletion has been judged.
        self.doomed: set[str] = set()
        # By site and set: which history of which copies it follows, and its most members under it.
        self._most: dict[tuple[str, str], tuple[object, int]] = {}
        self.tally: Counter[str] = Counter()
        records.on_server = self._judge

    def _judge(self, before: Server | None, after: Server | None) -> None:
        if after and after.in_set and after.status == "BUILD" and after.id not in self._set_of:
            self._set_of[after.id] = after.in_set.id
            self._launched(after, after.in_set.id)
        elif before and before.in_set and (after is None or after.task == "deleting"):
            if before.id not in self.doomed:
                self._deleted(before, before.in_set.id)
            self.doomed.add(before.id)

    def _launched(self, server: Server, set_id: str) -> None:
        """Guests count too, as a restored site may have forgotten their servers."""
        self.tally["launches by sets"] += 1
        records, hypervisor = self._records, self._hypervisors[server.site]
        wanted = max((w.wanted_at(server.site) for w in self._copies(server, set_id)), default=0)
        members = self._members(server.site, set_id)
        self._fullest(server, set_id)
        heard = {member.id for member in members if not self._is_silent(member)}
        heard |= {
            guest.server_id
            for host in hypervisor.hosts
            for guest in hypervisor.guests(host.name)
            if self._set_of.get(guest.server_id) == set_id and guest.server_id not in records.living
            if (host.name, guest.server_id) not in records.under_fence
        }
        if len(heard) > wanted or len(members) > 2 * wanted:
            raise Violation(TOO_MANY, f"{server.id} makes {sorted(heard)}, for {wanted}")

    def _deleted(self, server: Server, set_id: str) -> None:
        others = [m for m in self._members(server.site, set_id) if m.task != "deleting"]
        made_at = max(member.in_set.changed for member in (server, *others) if member.in_set)
        copies = [wish for wish in self._copies(server, set_id) if wish.changed >= made_at]
        if not copies:
            raise Violation(NEEDLESS_DELETE, f"{server.id} went with no copy as new as the members")
        fullest = self._fullest(server, set_id)
        if server.status == "ERROR" or self._is_fenced(server):
            self.tally["dead members deleted"] += 1
        elif any(len(others) >= wish.wanted_at(server.site) for wish in copies):
            self.tally["surplus members deleted"] += 1
        elif server.in_set and all(
            server.in_set.template in (w.template.digest(), w.template.meaning()) for w in copies
        ):
            raise Violation(NEEDLESS_DELETE, f"{server} was sound, current and wanted")
        else:
            self.tally["members rolled"] += 1
            least = min(self._places(server, w, fullest) - w.max_unavailable for w in copies)
            left = [m.id for m in others if m.status == "ACTIVE" and not m.silent_host]
            if server.status == "ACTIVE" and len(left) < least:
                raise Violation(ROLLS_TOO_FAST, f"{server.id} leaves {left}, and not {least}")

    def _fullest(self, server: Server, set_id: str) -> int:
        """The most members at any step that the site took since a change of the set or a restore.

        A deletion never lowers it, or each would make room for the next.
        """
        copies, went_back_at = self._copies(server, set_id), self._records.went_back_at.values()
        era = max((wish.changed for wish in copies), default=0), max(went_back_at, default=0)
        known, most = self._most.get((server.site, set_id), (era, 0))
        wanted = min((wish.wanted_at(server.site) for wish in copies), default=0)
        count = len(self._members(server.site, set_id))
        # Only the memory is capped, as the site may rightly go down to any copy's number.
        most = max(most if known == era else 0, min(wanted, count))
        self._most[server.site, set_id] = era, most
        return max(most, count)

    def _places(self, server: Server, wish: ServerSet, fullest: int) -> int:
        """Places that were never filled do not count, if this larger server may be in their way."""
        key = Flavor.schema.primary.prefix + pack((wish.template.flavor_id,))
        row, wanted = self._logs[server.site].values.get(key), wish.wanted_at(server.site)
        if row and Flavor.schema.decode(row).vcpus < server.flavor.vcpus:
            return min(wanted, fullest)
        return wanted

    def _is_silent(self, server: Server) -> bool:
        """One on a fenced host must be deleted first, unless it is or may be locked."""
        hosts, claims = self._records.hosts, self._records.claims
        if server.move and server.task:
            for end in (end for end in hosts_of(server) if not hosts[end].up):
                if (claim := claims[end].get(server.id)) and is_awaited(server, claim):
                    return True
        return bool(server.silent_host) and (server.locked or not self._is_fenced(server))

    def _is_fenced(self, server: Server) -> bool:
        """A fence that came with a backup may have been lifted since."""
        host, restored_at = self._records.hosts.get(server.host or ""), self._records.latest_restore
        return host is not None and host.fenced and host.fenced_restore >= restored_at[host.site]

    def _members(self, site: str, set_id: str) -> list[Server]:
        living = self._records.living.values()
        return [s for s in living if s.site == site and s.in_set and s.in_set.id == set_id]

    def _copies(self, server: Server, set_id: str) -> list[ServerSet]:
        key = ServerSet.schema.primary.prefix + pack((set_id,))
        row = self._logs[server.site].values.get(key)
        return [ServerSet.schema.decode(row)] if row else []
