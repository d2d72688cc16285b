"""Replacing the keys that sign users' tokens, without refusing a good token.

A new key is in every reachable node's map before it signs anything, and an old one stays there for
as long as a token that it signed can live. A withdrawal waits for no region: what the directory
cannot take, the nodes are told directly, and `skerry fleet publish` later tells the rest.
Nor does it wait for a node, which then signs nothing until a later rotation reaches it.
"""

import math
import time
from functools import partial

from skerry.compute.fencing import bmcs
from skerry.net.topology import Group, Identity, Member, group_of
from skerry.node.care.orders import Inspect, Learn, MakeTokenKey, Report, UseTokenKey
from skerry.operator.install.inventory import Machine
from skerry.operator.install.token_keys import signing_with, still_lapsing, withdrawing
from skerry.operator.repair.crew import Crew, Failures, listed
from skerry.runtime.errors import OutcomeUnknown

# A forged token is tried against each of its signer's keys, so rotations must not pile them up.
MAX_LAPSING_KEYS = 8
SEND_MAP_AFTER_S = 6.0
"""By then the directory has reached every node that is not cut from the regions."""
_LEFT_OUT = "It was revoked or replaced meanwhile, so its keys were left out."
_NOT_PUBLISHED = "It keeps its key, as the new one could not be published. Run the command again."
_NOT_SEALED = "It keeps its key, as its site could not seal its secrets to the new one: {}"
_SIGNS_NOTHING = "It can sign no tokens until `skerry rotate token-keys {}` reaches it."


async def rotate(crew: Crew, groups: list[Group], *, withdraw_old: bool) -> Failures:
    failures = await _rotate_once(crew, groups, withdraw_old)
    # A node offers again the key that it made for an unfinished rotation, which is as old as that.
    again = [
        group
        for group in (crew.group(each.name) for each in groups)
        if any(m.withdrawn_token_keys and m.name not in failures for m in group.members)
    ]
    return failures | await _rotate_once(crew, again, withdraw_old) if again else failures


async def _rotate_once(crew: Crew, groups: list[Group], withdraw_old: bool) -> Failures:
    nodes = [machine for machine in crew.machines(groups) if machine.group]
    full = {} if withdraw_old else without_room(groups)
    due = [node for node in nodes if node.name not in full]
    offers, failures = await crew.order_all(due, MakeTokenKey())
    failures |= _save_keys(crew, offers)
    waiting = await _publish(crew, groups)
    if not withdraw_old:
        # A node that is away would refuse such a key's tokens. Only a leak is worth that.
        failures |= {name: _NOT_PUBLISHED for name in offers if group_of(name) in waiting}
    offers = {name: offer for name, offer in offers.items() if name not in failures}
    await _until_fleet_knows(crew)
    unsealed = await _reseal(crew, [node for node in nodes if node.name in offers])
    if not withdraw_old:
        failures |= unsealed
        offers = {name: offer for name, offer in offers.items() if name not in unsealed}

    async def switch(node: Machine) -> Report:
        return await crew.order(node, UseTokenKey(offers[node.name].next_token_key or b""))

    switched, late = await crew.each([node for node in nodes if node.name in offers], switch)
    crew.tell(f"{len(switched)} of {len(nodes)} nodes sign with a new key")
    late |= _save_keys(crew, switched)
    if withdraw_old:
        _withdraw(crew, groups)
    waiting = await _publish(crew, groups)
    failures |= full | late
    if withdraw_old:
        if waiting:
            await crew.brief(whole_map=True)
        for name in failures:
            if failures[name] != _LEFT_OUT:
                failures[name] += " " + _SIGNS_NOTHING.format(group_of(name))
    return failures | waiting


async def _reseal(crew: Crew, nodes: list[Machine]) -> Failures:
    """A node that has switched keeps its old key only in memory, so BMCs' passwords come first."""

    async def at_site_of(node: Machine) -> None:
        while await crew.operator.homes.write(node.group, bmcs.RESEAL, None):
            pass

    one_each = {node.group: node for node in nodes if node.role == "site"}
    _, failed = await crew.each(list(one_each.values()), at_site_of)
    causes = {group_of(name): cause for name, cause in failed.items()}
    return {n.name: _NOT_SEALED.format(causes[n.group]) for n in nodes if n.group in causes}


async def _publish(crew: Crew, groups: list[Group]) -> Failures:
    """Returns those whose changes must wait, so that one silent home holds up no other group."""
    names = {group.name for group in groups}
    try:
        await crew.publish(*names)
    except OutcomeUnknown as error:
        left = crew.register.groups(unpublished=True)
        return {group.name: error.message for group in left if group.name in names}
    return {}


def _withdraw(crew: Crew, before: list[Group]) -> None:
    """This needs no word from a node, which may be out of reach, or lost and not yet replaced."""
    with crew.register.transaction():
        for old in (member for group in before for member in group.members):
            group = crew.group(group_of(old.name))
            changed = group.changing(old.name, partial(withdrawing, old_keys=old.token_keys))
            if changed != group:
                crew.save(changed)


def without_room(groups: list[Group]) -> Failures:
    """The nodes that cannot keep another old key, and what to do about each."""
    full: Failures = {}
    for member in (member for group in groups for member in group.members):
        ends = sorted(ends_s for _, ends_s in still_lapsing(member))
        if len(ends) >= MAX_LAPSING_KEYS:
            hours = math.ceil((ends[-MAX_LAPSING_KEYS] - time.time()) / 3600)
            full[member.name] = (
                f"It keeps its key, as tokens from {len(ends)} earlier ones may still be good. "
                f"Run the command again in {hours} h, or give --withdraw-old to void them."
            )
    return full


def _save_keys(crew: Crew, reports: dict[str, Report]) -> Failures:
    """A node that was revoked or replaced since its report is left out, keys and all."""

    def as_reported(member: Member) -> Member:
        report = reports[member.name]
        return signing_with(member, *filter(None, (report.token_key, report.next_token_key)))

    left_out: Failures = {}
    with crew.register.transaction():
        for name, report in reports.items():
            group = crew.group(group_of(name))
            if group.has_revoked(Identity(group.kind, "", name, report.generation)):
                left_out[name] = _LEFT_OUT
            else:
                crew.save(group.changing(name, as_reported))
    return left_out


async def _until_fleet_knows(crew: Crew) -> None:
    wanted = sum(group.version for group in crew.register.groups())
    behind = [machine for machine in crew.machines(crew.groups()) if machine.group]
    now = crew.rpc.runtime.clock.monotonic
    send_at = now() + SEND_MAP_AFTER_S

    async def obstacle() -> str | None:
        order = Learn(crew.register.groups()) if now() > send_at else Inspect()
        reports, _ = await crew.order_all(behind, order)
        late = [name for name, report in reports.items() if report.map_version < wanted]
        behind[:] = [node for node in behind if node.name in late]
        return f"{listed(late)} has an older map." if late else None

    await crew.until("the new keys to spread", obstacle)
