"""What a site's transactions may do with a project's plan, and the rows that say what they use."""

from collections.abc import Iterator, Set
from contextlib import contextmanager

import msgspec

from skerry.mapper import Reader, Transaction, replace
from skerry.models.plans import (
    Allowed,
    ChangedItem,
    Counts,
    Join,
    NetworkNames,
    Plan,
    PlanCopy,
    SeenPlan,
    Share,
    Use,
)
from skerry.models.ports import PortRow, Trail
from skerry.models.usage import has_lost_nothing_since
from skerry.networks.allowances import has_room, idle_in, with_more
from skerry.networks.names import find_names
from skerry.networks.protocol import Readiness
from skerry.runtime.errors import Conflict, Refused, Unavailable


def share_of(reader: Reader, project_id: str) -> Share:
    return reader.get(Share, project_id) or Share(project_id=project_id)


def as_join(share: Share, site: str) -> Join:
    """Without the allowances that it was granted, which only the region decides."""
    join = Join(project_id=share.project_id, site=site, turn=share.turn, returned=share.returned)
    join = replace(join, blocks=share.blocks, blocks_version=share.blocks_version)
    join = replace(join, moved_at=share.moved_at, passed_on=share.passed_on)
    return replace(join, is_joined=share.joined_at > 0, has_ports=share.ports_at > 0)


def copy_of(reader: Reader, project_id: str) -> Plan | None:
    """As the region last sent it, which may be a while ago."""
    copy = reader.get(PlanCopy, project_id)
    return copy.plan if copy and copy.revision > reader.restored_at else None


def enforced_copy(reader: Reader, project_id: str) -> Plan | None:
    """For hosts' filters and other sites' ways, which must not wait for a silent region.

    A site that has replayed its archive has every port that runs, and the latest plan that a host
    was told of (`ARCHIVED`). So that plan counts too, as it would in a cut.
    """
    if (copy := copy_of(reader, project_id)) or not reader.restored_at:
        return copy
    old = reader.get(PlanCopy, project_id)
    return old.plan if old and has_lost_nothing_since(reader, old.revision) else None


def stored_plan(reader: Reader, project_id: str) -> Plan | None:
    """The latest that the site has, from the region or from another site."""
    copy, seen = copy_of(reader, project_id), reader.get(SeenPlan, project_id)
    return seen.plan if seen and (copy is None or copy.version < seen.plan.version) else copy


def names_in(reader: Reader, project_id: str) -> NetworkNames:
    return find_names(reader, project_id) or NetworkNames(project_id=project_id, id_prefix="")


def unready(
    readiness: Readiness, message: str = "", kind: type[Refused] = Unavailable, tries: int = 50
) -> Refused:
    """Its endpoint prepares the site and asks again. After that many tries, the refusal stands."""
    message = message or "The site has yet to hear of the project's networks. Nothing was done."
    return kind(message, readiness=msgspec.to_builtins(readiness), tries=tries)


@contextmanager
def naming(site: str) -> Iterator[None]:
    """For a launch, whose endpoint may have tried several sites."""
    try:
        yield
    except Refused as refusal:
        if "readiness" in refusal.details:
            refusal.details["site"] = site
        raise


def is_confirmed(reader: Reader, share: Share, for_ports: bool = False) -> bool:
    since = share.ports_at if for_ports else share.joined_at
    return since > 0 and share.confirmed >= max(since, reader.restored_at)


def confirmed_copy(reader: Reader, project_id: str, for_ports: bool = False) -> Plan:
    """Nothing in it can be removed without this site's word."""
    plan = copy_of(reader, project_id)
    if plan is None or not is_confirmed(reader, share_of(reader, project_id), for_ports):
        raise unready(Readiness(project_id, for_ports))
    return plan


def join(tx: Transaction, project_id: str, for_ports: bool = False) -> Share:
    """The site's leader then tells the region, and gets a copy."""
    share, now = share_of(tx, project_id), tx.revision
    if share.joined_at and (share.ports_at or not for_ports):
        return share
    share = replace(share, awaits_port=for_ports)
    return tx.put(share, joined_at=share.joined_at or now, ports_at=now * for_ports, turn=now)


def note_port(tx: Transaction, project_id: str) -> None:
    if (share := share_of(tx, project_id)).awaits_port:
        tx.put(share, awaits_port=False)


def require_room(reader: Reader, project_id: str, kind: Allowed, amount: int = 1) -> None:
    share = share_of(reader, project_id)
    if not (is_confirmed(reader, share, for_ports=True) and has_room(share, kind, amount)):
        raise unready(
            Readiness(project_id, for_ports=True, needs_room_for=kind, amount=amount),
            "Other requests took the quota that this site was granted. Nothing was done.",
        )


def count(tx: Transaction, project_id: str, kind: Allowed, more: int) -> None:
    share = share_of(tx, project_id)
    freed = with_more(share.freed, kind, -more) if more < 0 else share.freed
    tx.put(share, used=with_more(share.used, kind, more), freed=freed)


def promise(tx: Transaction, project_id: str, amounts: Counts) -> None:
    """What used them is leaving for another site, which will take it with no allowance."""
    share = share_of(tx, project_id)
    for kind, n in amounts.items():
        if idle_in(share, kind) < 0:
            late = "Its quota has yet to follow it to this site. Nothing was done. Try again."
            raise unready(Readiness(project_id, for_ports=True), late, Conflict)
        used, promised = with_more(share.used, kind, -n), with_more(share.promised, kind, n)
        share = replace(share, used=used, promised=promised, freed=with_more(share.freed, kind, n))
    tx.put(share)


def keep_promise(tx: Transaction, project_id: str, site: str, amounts: Counts) -> None:
    """Only once it is there, or that site could give the allowance back as idle."""
    share = share_of(tx, project_id)
    promised, returned, passed = share.promised, share.returned, share.passed_on.get(site, {})
    for kind, n in amounts.items():
        promised, returned = with_more(promised, kind, -n), with_more(returned, kind, n)
        passed = with_more(passed, kind, n)
    share = replace(share, promised=promised, returned=returned, turn=tx.revision)
    tx.put(share, passed_on=share.passed_on | {site: passed})


def thaw(tx: Transaction, project_id: str, port_ids: Set[str]) -> None:
    share = share_of(tx, project_id)
    if not port_ids.isdisjoint(share.leaving):
        tx.put(share, leaving={i: site for i, site in share.leaving.items() if i not in port_ids})


def note_gone(tx: Transaction, project_id: str, port_id: str) -> None:
    """If it had moved here, the region must hear that."""
    if (trail := tx.get(Trail, port_id)) and trail.is_here:
        share = share_of(tx, project_id)
        tx.put(share, gone=share.gone | {port_id: trail.version})


def deleted_at(reader: Reader, share: Share) -> dict[str, int]:
    """After a restore, a host may have brought one back."""
    return {key: at for key, at in share.gone.items() if not reader.row(PortRow, key)}


def stated_at(reader: Reader, project_id: str) -> int | None:
    """The version of the plan at the site's last exchange. None if it has no copy."""
    copy = reader.get(PlanCopy, project_id)
    return copy.stated_at if copy and copy.revision > reader.restored_at else None


def moves_heard(reader: Reader, project_id: str) -> int:
    copy = reader.get(PlanCopy, project_id)
    return max(share_of(reader, project_id).moved_at, copy.stated_at if copy else 0)


def hold(tx: Transaction, project_id: str, holder_id: str, old: Set[str], new: Set[str]) -> None:
    """Record which items a server or a port uses. The caller has checked that it may."""
    for item_id in sorted(old - new):
        tx.delete(Use(project_id=project_id, item_id=item_id, holder_id=holder_id))
    for item_id in sorted(new - old):
        tx.put(Use(project_id=project_id, item_id=item_id, holder_id=holder_id))


def look_again(tx: Transaction, project_id: str, item_id: str) -> None:
    """Have the item's holders compared with the plan, as the region has it after this."""
    tx.put(ChangedItem(project_id=project_id, item_id=item_id))
