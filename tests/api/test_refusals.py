"""A request may be shed at any of its steps, and one that is refused has changed nothing."""

import math
from itertools import count

import pytest

from skerry.compute.agents.protocol import HOLD_S
from skerry.compute.agents.sessions import ROUND_S
from skerry.directory.log import entry_key
from skerry.models.directory import LogEntry
from skerry.models.hosts import Host
from skerry.models.plans import Join, NetworkNames, Plan
from skerry.models.ports import FloatingRow, PortRow
from skerry.models.quota import Ledger
from skerry.models.servers import Server
from skerry.networks.recovery import digest_of, digests_in
from skerry.runtime.door import Door
from tests.api.route_table import CASES
from tests.api.things import Things

CHANGES = [case for case in CASES if case.method not in ("GET", "HEAD") and case.status < 300]


def only_notes_ports(local, entry):
    """Lists are told of a site before its first port. A refusal must take that back."""
    names = entry.kind == NetworkNames.schema.name and local.get(NetworkNames, *entry_key(entry))
    return names and digests_in(names) == (digest_of(Plan()),)


def is_in(join):
    return join.is_joined or join.has_ports


def state(fleet):
    return [
        [local.query(kind).all() for kind in (Server, Host, PortRow, FloatingRow)]
        + [entry for entry in local.query(LogEntry) if not only_notes_ports(local, entry)]
        + [names.project_id for names in local.query(NetworkNames) if names.has_ports]
        + [(names.project_id, names.limits) for names in local.query(NetworkNames) if names.limits]
        + [(join.project_id, join.site) for join in local.query(Join) if is_in(join)]
        + [(ledger.limit, ledger.reserves) for ledger in local.query(Ledger)]
        for local in (fleet.leader(group).program.homes.local for group in fleet.groups)
    ]


@pytest.mark.slow
@pytest.mark.parametrize("case", CHANGES, ids=str)
def test_a_change_that_is_shed_part_way_is_refused_only_if_nothing_was_done(
    make_fleet, case, monkeypatch
):
    replicas = 3 if "{staged_image}" in case.path else 1  # An upload needs two machines.
    fleet = make_fleet(sites=4, regions=2, replicas=replicas, workers=1)
    gives_turn, wait, turns_left = Door.gives_turn, Door.wait, math.inf

    def give_while_any_is_left(door, ticket):
        nonlocal turns_left
        return (turns_left := turns_left - 1) >= 0 and gives_turn(door, ticket)

    def wait_or_shed(door, ticket, kind, then):
        if turns_left < 0 and not kind.is_glance:
            return then(door._refusal(ticket))
        return wait(door, ticket, kind, then)

    monkeypatch.setattr(Door, "gives_turn", give_while_any_is_left)
    monkeypatch.setattr(Door, "wait", wait_or_shed)
    for turns in count():
        is_of_the_user = "{user}" in case.path or "auth/tokens" in case.path
        owner = fleet.tenant if is_of_the_user else fleet.new_tenant(f"web-{turns}")
        things = Things(fleet, owner, f"after-{turns}")
        call = case.method, *things.fill([case.path, case.body, case.headers])
        caller = {"anyone": fleet.anonymous, "admin": fleet.admin}.get(case.role, owner)
        # The set-up is over once its hosts' records have noted its last steps.
        fleet.world.run_for(3 + HOLD_S + ROUND_S)
        before, turns_left = state(fleet), turns
        pending = caller.using(case.microversion).at("site-004").begin(*call)
        fleet.world.run_for(11)
        was_shed, turns_left, reply = turns_left < 0, math.inf, pending.result()
        if not was_shed:
            assert turns and reply.status == case.status
            return
        if reply.expect(case.status, 429, 503, 504).status in (429, 503):
            assert state(fleet) == before
