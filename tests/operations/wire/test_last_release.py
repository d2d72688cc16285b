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

HARMLESS_FROM_OLD = {
    # It counts only in a token with a proof.
    "Claims.withdrawals: is given ahead_s",
    # It fills them only for a subscriber that has no witnesses, and this release claims them.
    "Omissions.outages: list is unknown",
    # Renamed.
    "Statement.witnesses: is given bench",
    # Hints about idle rights, which this release ignores.
    *("Ask.unused: is given is_blind", "Greeting.unused: is given holders"),
}
HARMLESS_FROM_NEW = {
    # It is 0 until the upgrade has ended.
    "Claims.ahead_s: is given withdrawals",
    *(f"Claims.ahead_s: {bound} is stricter" for bound in ("ge", "le")),
    # It is not sent until the upgrade has ended.
    "Act.action: Snapshot is unknown",
    # It is None, or what a node of 0.6.0 put there.
    *("LogBatch.gaps: any is unknown", "Change.sets: any is unknown"),
    # They have the same types and defaults.
    *("Ask.is_blind: is given unused", "Hints.holders: is given unused"),
    # The empty tuple is an empty list on the wire.
    "Omissions.outages: array is unknown",
    "Statement.bench: is given witnesses",
    # This release only reads these records.
    *(f"Gap.{name}: missing" for name in ("floor", "reached", "taken")),
}
# A node and its own workers are always of one release.
WITHIN_A_NODE = {"listing.kept", "listing.note_contact", "listing.is_crowded", "store.Piece"}
NO_LONGER_SERVED = {
    # The caller goes on as if that node were down.
    *("compute.note_key", "listing.last_contact", "listing.leftovers", "listing.told"),
    *("listing.page_end", "listing.page_ended", "directory.milestone"),
    *("listing.reached", "listing.reached_ago", "listing.recall_polls"),
    # They follow a restore or a vouch by 0.6.0, which is refused during the upgrade.
    *("compute.noted_keys", "directory.apply_after_gap", "directory.caught_up", "directory.seen"),
    *("directory.change_again", "directory.how_far_set_aside", "directory.read_set_aside"),
    "quota.set_again",
    # On behalf of a site of 0.5.0.
    "outlines.keep",
}


def shapes_of(release):
    environment = os.environ | {"PYTHONPATH": str(release)}
    found = json.loads(subprocess.check_output([sys.executable, shapes.__file__], env=environment))
    return {name: shape for name, shape in found.items() if WITHIN_A_NODE.isdisjoint(name.split())}


def between(sender, reader):
    shared = sender.keys() & reader.keys()
    return {each for name in shared for each in differences(sender[name], reader[name], name)}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("version", "from_old", "from_new", "not_served"),
    [
        ("0.6.0", HARMLESS_FROM_OLD, HARMLESS_FROM_NEW, NO_LONGER_SERVED),
        ("0.7.0", set(), set(), set()),
    ],
    ids=last_release.COMMITS,
)
def test_this_release_and_the_last_decode_what_the_other_sends(
    build_release, version, from_old, from_new, not_served
):
    if not (find_spec("libvirt") and find_spec("pycdlib")):
        skip_for("Agents' calls are declared beside imports of libvirt and pycdlib.")
    old, new = shapes_of(build_release(version)), shapes_of(last_release.PRESENT)
    assert between(old, new) == from_old
    assert between(new, old) == from_new
    gone = (name.split() for name in old.keys() - new.keys())
    assert {name for kind, name, *_ in gone if kind == "request"} == not_served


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
