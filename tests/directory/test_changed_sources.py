"""A copy that changes sources in the middle of a log claims no change that it has skipped."""

from skerry.directory import log
from skerry.mapper import replace
from skerry.models.directory import Project

PROJECTS = "/identity/v3/projects"
SITE = "site-004"


def test_a_copy_that_goes_on_at_a_slower_source_is_not_settled_past_a_skipped_change(make_fleet):
    fleet = make_fleet(sites=4)
    project_id = fleet.new_tenant("edited").project_id
    fleet.world.run_for(5)
    fleet.cut(SITE)
    site, origin = fleet.leader(SITE), fleet.groups["region-01"].number
    copy, home = site.program.homes.local, fleet.leader("region-01").program.homes.local

    def edit(**fields):
        fleet.admin.request("PATCH", f"{PROJECTS}/{project_id}", {"project": fields}).expect(200)
        fleet.world.run_for(1)
        return home.get(Project, project_id).sequence

    disabled_at, start = edit(enabled=False), log.Cursor.at(copy, origin)
    for name in ("second", "third"):
        fleet.admin.post(PROJECTS, {"project": {"name": name}}).expect(201)
    fleet.world.run_for(1)
    middle = next(p.sequence for p in home.query(Project) if p.name == "second")
    (slower,) = log.read(home, [log.Cursor(origin, middle, middle - start.settled)])
    edit(description="Its entry moves to the log's end.")
    (faster,) = log.read(home, [start])
    first = [entry for entry in faster.entries if entry.sequence <= middle]

    async def store():
        for batch in (replace(faster, entries=first, settled=None), slower):
            await site.program.homes.write_now(lambda tx, b=batch: log.apply(tx, b, keep_log=False))

    site.run(store())
    is_claimed = log.position(copy, origin).settled >= disabled_at
    assert not (is_claimed and copy.get(Project, project_id).enabled)
