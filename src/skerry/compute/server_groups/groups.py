"""A server group as one site sees it: where its members are, and whether it still exists.

The members of an affinity group that are on unfenced hosts all run on one host. A fence lets a
member be evacuated before the others, so it cannot be lifted while any of them is left behind.
A restore may forget that fence. The group then takes no new member until moves have joined it.
"""

from collections.abc import Iterator
from itertools import chain

from skerry.compute.claims import host_named, hosts_of, is_declared_off
from skerry.compute.servers.lifecycle import DELETING
from skerry.directory import log
from skerry.mapper import Reader
from skerry.models.directory import ServerGroup
from skerry.models.group_moves import GroupMove
from skerry.models.hosts import Claim, Stranded
from skerry.models.servers import GroupRule, Server, WaitingBoot
from skerry.runtime.errors import Conflict

# To a soft policy, hosts with this many members are all alike.
MOST_COUNTED = 16


def is_deleted(reader: Reader, rule: GroupRule) -> bool:
    """Absence from the directory's copy proves it only once the copy is past its creation."""
    return (
        reader.get(ServerGroup, rule.id) is None
        and log.position(reader, rule.origin).settled >= rule.sequence
    )


class Members:
    """The members that bind one server, or a new one. One that is moving is on both its hosts.

    No question reads them all, so a large group costs no more than a small one.
    """

    def __init__(self, reader: Reader, rule: GroupRule, server_id: str | None) -> None:
        self.rule, self._reader, self._server_id = rule, reader, server_id
        self._claims = reader.query(Claim).where(group_id=rule.id)

    def on(self, host: str) -> int:
        """For a host that this server is not on. Exact as far as the group's rule needs."""
        enough = max(MOST_COUNTED, self.rule.max_per_host)
        return self._claims.where(host=host).limit(enough).count()

    def is_on(self, host: str) -> bool:
        return self._claims.where(host=host).limit(1).count() > 0

    def hosts(self) -> Iterator[str]:
        others, host = self._claims.keep(lambda claim: claim.server_id != self._server_id), ""
        while claim := others.where(host__gt=host).first():
            yield (host := claim.host)

    def binding_hosts(self) -> list[str]:
        """Those on fenced hosts bind only a new member that has no others to join."""
        reader, hosts = self._reader, list(self.hosts())
        working = [name for name in hosts if not is_declared_off(reader, host_named(reader, name))]
        return working if working or self._server_id else hosts

    def hosts_to_join(self, bound: list[str]) -> list[str]:
        """Of several, only a member that already has a working host may choose one."""
        if len(bound) == 1:
            return bound
        if self._reader.row(GroupMove, self.rule.id):
            return []
        reader, own = self._reader, self._claims.keep(lambda c: c.server_id == self._server_id)
        held = (host_named(reader, claim.host) for claim in (own if self._server_id else ()))
        return [] if all(is_declared_off(reader, host) for host in held) else bound


def members_on(reader: Reader, rule: GroupRule, host: str) -> list[Server]:
    held = reader.query(Claim).where(group_id=rule.id, host=host)
    return [server for _, server in held.join("server_id", Server)]


def stranded_members(reader: Reader) -> list[Server]:
    """They have no claim, and yet keep their groups at this site, as they may be started here."""
    stranded = reader.query(Stranded).join("server_id", Server)
    waiting = reader.query(WaitingBoot).join("server_id", Server)
    return [server for _, server in chain(stranded, waiting) if server.group]


def is_bound_elsewhere(reader: Reader, server: Server, host: str) -> bool:
    """Whether the server's affinity group runs on another host than that one."""
    rule = server.group
    if rule is None or rule.policy != "affinity" or is_deleted(reader, rule):
        return False
    return any(name != host for name in Members(reader, rule, server.id).binding_hosts())


def check_may_build(reader: Reader, server: Server, host: str) -> None:
    """For a server with no guest. After a restore, its claim may be older than the others'."""
    rule = server.group
    if rule is None or is_deleted(reader, rule):
        return
    here = reader.query(Claim).where(group_id=rule.id, host=host).limit(rule.max_per_host + 1)
    is_crowded = rule.policy == "anti-affinity" and here.count() > rule.max_per_host
    if is_crowded or is_bound_elsewhere(reader, server, host):
        raise Conflict(
            f"Instance {server.id} has no guest, and one on its host would break its group's "
            f"{rule.policy} policy. Nothing was done. Delete it, and launch another."
        )


def check_may_end_move(reader: Reader, server: Server, kept: str, given_up: str) -> None:
    """Before a confirmation or a revert. Neither may take a member from its group's host."""
    rule = server.group
    if rule is None or rule.policy != "affinity" or is_deleted(reader, rule):
        return
    hosts = _hosts_of_others(reader, rule, server.id)
    if given_up in hosts and kept not in hosts:
        instead = "Revert" if kept == server.host else "Confirm"
        raise Conflict(
            f"That would leave instance {server.id} on another host than the rest of its affinity "
            f"group. Nothing was done. {instead} its move instead."
        )


def _hosts_of_others(reader: Reader, rule: GroupRule, server_id: str) -> set[str]:
    """The working hosts of the members that have no choice left, or else of those that have."""
    settled: set[str] = set()
    unconfirmed: set[str] = set()
    for claim, member in reader.query(Claim).where(group_id=rule.id).join("server_id", Server):
        move, host = member.move, member.host
        if move and move.confirms_itself and reader.row(Claim, move.target, member.id):
            host = move.target
        binds = claim.host == host and member.id != server_id and member.task != DELETING
        if binds and not is_declared_off(reader, host_named(reader, claim.host)):
            (unconfirmed if len(hosts_of(member)) > 1 and not member.task else settled).add(
                claim.host
            )
    return settled or unconfirmed


def left_behind(reader: Reader, host: str) -> list[str]:
    """The servers on this fenced host whose affinity group now runs on another."""
    grouped = reader.query(Claim).where(host=host).keep(lambda claim: bool(claim.group_id))
    members = (server for _, server in grouped.join("server_id", Server))
    bound = [server for server in members if is_bound_elsewhere(reader, server, host)]
    group_ids = {server.group.id for server in bound if server.group}
    whole = {each for each in group_ids if _is_whole(reader, each, host)}
    return [server.id for server in bound if server.group_id not in whole]


def _is_whole(reader: Reader, group_id: str, host: str) -> bool:
    """It is still on its way there as one, or other hosts have only its older disks."""
    party = reader.get(GroupMove, group_id)
    if party and party.target == host and party.verdict != "on":
        return True
    held = reader.query(Claim).where(group_id=group_id).join("server_id", Server)
    return all(server.host == host and not (server.move and server.task) for _, server in held)


def check_may_unfence(reader: Reader, host: str) -> None:
    if servers := left_behind(reader, host):
        raise Conflict(
            f"{host} still holds {len(servers)} servers, such as {servers[0]}, whose affinity "
            "group has moved to another host. Nothing was done. Evacuate or delete them first."
        )
