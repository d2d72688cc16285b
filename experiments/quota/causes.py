"""Why a launch was slow, judged from the whole fleet's state as it began to wait."""

from model import Launch, Run

from skerry.models.quota import NOTHING
from skerry.quota.rights import read_rights

# Launches at one site that follow each other this closely belong to one burst.
BURST_S = 1.0


def cause_of(run: Run, launch: Launch) -> tuple[str, str, str]:
    """What kind of launch it was, where its rights were, and how much the project had spare."""
    atlas, site = run.atlas, launch.site
    region = atlas.regions[atlas.region_of(site)]
    gap_s = run.now - run.launched_at.get(site, -1e9)
    if gap_s < BURST_S:
        kind = "in a burst" if gap_s < 0.02 else "in a slow burst"
    elif site in run.launched_at:
        kind = "usual site"
    else:
        kind = "new site" if any(name in run.launched_at for name in region) else "new region"

    lines = [run.memory(name).line for name in region if name in run.parties]
    need = sum((line.size for line in lines if line), launch.size)
    rights = [read_rights(run.store(name), run.project) for name in region if name in run.parties]
    spare, centre = run.limit - run.used, max(r.centre.stamp for r in rights)
    centres = [run.memory(name).centre for name in run.parties if atlas.is_site(name)]
    entries = [e for c in centres if c for n, e in c._picture.entries.items() if n in region]
    if not spare.covers(need):
        place = "quota full"
    elif sum((r.idle for r in rights), NOTHING).covers(need):
        place = "not found" if centre else "no centre known"
    elif sum((entry.target for entry in entries), NOTHING).covers(need):
        place = "refill late"
    else:
        place = "not planned"
    fits = need.times_in(spare, 1000)
    room = "under 2" if fits < 2 else "2-4" if fits < 5 else "5-14" if fits < 15 else "15 or more"
    return kind, place, f"room for {room}"
