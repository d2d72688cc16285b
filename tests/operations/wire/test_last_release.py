"""Each release can decode what the other sends, even if no upgrade test happens to send it.

A field that is appended is not compared: its sender must allow for an old node that ignores it.
"""

import json
import os
import subprocess
import sys
from importlib.util import find_spec
from typing import Annotated, Literal

import pytest
from msgspec import Meta, defstruct, inspect

from tests.agent.machines import skip_for
from tests.operations import last_release
from tests.operations.wire import shapes
from tests.operations.wire.differences import differences

_ALLOWANCES = (
    *("Join.granted", "Join.returned", "Readiness.needs_room_for", "Recall.kind", "Want.kind"),
    *("Share.freed", "Share.granted", "Share.overdrawn", "Share.returned", "Share.used"),
    *("Standing.overdrawn", "Statement.used", "reply compute.count_ports"),
)
_ROLES = (
    *("ApplicationCredential.named_roles", "Grant.roles"),
    *("ApplicationCredential.role", "Claims.role", "Ending.roles"),
)
_UNREAD = "created_at", "flavor", "image_id", "name", "site", "status", "updated_at", "user_id"
HARMLESS_FROM_OLD = {
    # 0.8.0 always sends False there, which is what this release must read of it.
    "Cursor.knows_gate: is given sets_aside",
    # Both are a list of two texts, until a site has name servers after the upgrade.
    "reply outlines.networks: Network is unknown",
}
HARMLESS_FROM_NEW = {
    # 0.8.0 never reads it.
    "Cursor.sets_aside: is given knows_gate",
    # No port is promised, and no site has name servers, until the upgrade has ended.
    "request compute.change_port.1: PromisePorts is unknown",
    "request compute.change_port.1: EndPromises is unknown",
    "reply outlines.networks: list is unknown",
    # It is left out unless an operator gives it, which an old site then refuses.
    "SettingsChange.name_servers: one too many",
    # No guest moves live until the upgrade has ended. An old leader refuses the action.
    *("Act.action: MigrateLive is unknown", "Server.status: MIGRATING is unknown"),
    # No site has volumes, or a limit on them, until the upgrade has ended.
    *(f"{field}: {kind} is unknown" for field in _ALLOWANCES for kind in ("volumes", "gigabytes")),
    # Nobody is given that role until the upgrade has ended, so no token or ending has it either.
    *(f"{field}: manager is unknown" for field in _ROLES),
    *(f"{field}: max_length is stricter" for field in _ROLES[:2]),
    # Nothing sends one. It is only for reading the first fields of a whole Server.
    *(f"Head.{field}: missing" for field in _UNREAD),
    # It is always empty.
    "News.keepsakes: raw is unknown",
    # No project is pooled until the upgrade has ended.
    *(f"Envelope.notes: {note} is unknown" for note in ("Position", "Reading", "Stock")),
}
# A node and its own workers are always of one release.
WITHIN_A_NODE = {"listing.kept", "listing.note_contact", "listing.is_crowded", "store.Piece"}
NO_LONGER_SERVED = {
    # A leader then takes its agents' reports itself, and a follower sends each write alone.
    *("compute.rehearse_reports", "compute.next_rehearsal", "store.forward_batch"),
    # The caller refuses its upload of no stated size, and stores nothing.
    *("images.note_try", "images.forget_try", "images.saw_no_try"),
    # An agent sends these only for hosts that its welcome names, and none does.
    *("agent.give_back", "agent.tell_deletes"),
    # Each is one of several ways to confirm a change, and the home's own still works.
    *("directory.can_spread", "directory.confirmed", "directory.copied_to"),
    # An old site then lacks a dead home's last changes, so sites are upgraded first.
    "directory.pass_on",
    # Only a group that 0.6.0 has lately led, or that does not use 0.8.0's format, asks these.
    *("directory.new_kinds_after", "directory.passed_over", "directory.reread"),
    "deposits.can_deposit",
    # An old index node then gets no marks or notices from this one, so it lists all or refuses.
    *("listing.mark_sites", "listing.recall_notices"),
    # Only a node that runs beside 0.7.0 or older asks these.
    *("directory.signs_logins", "listing.wall", "listing.witness"),
    *("networks.plan", "networks.shares"),
}


def shapes_of(release):
    environment = os.environ | {"PYTHONPATH": str(release)}
    found = json.loads(subprocess.check_output([sys.executable, shapes.__file__], env=environment))
    return {name: shape for name, shape in found.items() if WITHIN_A_NODE.isdisjoint(name.split())}


def between(sender, reader):
    shared = sender.keys() & reader.keys()
    return {each for name in shared for each in differences(sender[name], reader[name], name)}


@pytest.mark.slow
def test_this_release_and_the_last_decode_what_the_other_sends(built_release):
    if not find_spec("libvirt"):
        skip_for("Agents' calls are declared beside imports of libvirt.")
    old, new = shapes_of(built_release), shapes_of(last_release.PRESENT)
    assert between(old, new) == HARMLESS_FROM_OLD
    assert between(new, old) == HARMLESS_FROM_NEW
    gone = (name.split() for name in old.keys() - new.keys())
    assert {name for kind, name, *_ in gone if kind == "request"} == NO_LONGER_SERVED


@pytest.mark.parametrize(
    ("sent", "read", "found"),
    [
        ([("a", int), ("b", int)], [("a", int | None)], []),
        ([("a", int)], [("a", int), ("b", int, 0)], []),
        ([("a", int)], [("a", int), ("b", int)], ["Note.b: missing"]),
        ([("a", int)], [("b", int)], ["Note.b: is given a"]),
        ([("a", list[int | None])], [("a", list[int])], ["Note.a: none is unknown"]),
        ([("a", Literal["x", "y"])], [("a", Literal["x"])], ["Note.a: y is unknown"]),
        ([("a", tuple[int, int])], [("a", tuple[int])], ["Note.a.1: one too many"]),
        ([("a", int)], [("a", Annotated[int, Meta(le=9)])], ["Note.a: le is stricter"]),
    ],
)
def test_each_kind_of_difference_is_found(sent, read, found):
    structs = (defstruct("Note", fields, array_like=True) for fields in (sent, read))
    assert list(differences(*map(shapes.shape, map(inspect.type_info, structs)), "")) == found
