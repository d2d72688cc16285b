"""Bugs in a site's archives and their gate."""

import math

from simulation.checks.archives import GATED, REPLAYS
from simulation.planted import Bugs
from skerry.mapper import replace

BUGS = Bugs("hosts")
plant = BUGS.plant


@plant("archive.gate.Gate._pass", GATED)
def pass_what_no_archive_has(pass_, gate, _):
    pass_(gate, math.inf)


@plant("archive.gate.Gate._advance", GATED)
def pass_on_one_archive(advance, gate):
    advance(gate)
    gate._pass(max((label.revision for label in gate.archives.values()), default=0))


@plant("archive.pieces.Sealer.seal", REPLAYS)
def leave_an_entry_out(seal, sealer, label, content):
    return seal(sealer, label, replace(content, effects=content.effects[1:]))
