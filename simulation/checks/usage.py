"""A usage report has one line for each flavor that each server had, and no other."""

from itertools import groupby

from simulation.checks import Violation
from simulation.checks.records import Records
from simulation.fleet import COMPUTE, Fleet

QUERY = "start=1971-01-01&end=2100-01-01&detailed=1"


def unreported_sites(fleet: Fleet, records: Records) -> list[str]:
    """Those that do not answer yet. A site that has gone back has forgotten some usage."""
    silent = []
    for site in sorted(set(fleet.sites) - records.went_back_at.keys()):
        reply = fleet.admin.get(
            f"{COMPUTE}/os-simple-tenant-usage?{QUERY}&availability_zone={site}"
        )
        if reply.status != 200:
            silent.append(site)
            continue
        lines = (line for each in reply.json["tenant_usages"] for line in each["server_usages"])
        reported = sorted((line["instance_id"], line["flavor"]) for line in lines)
        had = sorted(
            (server_id, flavor.name)
            for server_id, versions in records.servers.items()
            for flavor, _ in groupby(
                s.flavor for s in versions.since(0.0) if s and s.launched_at and s.site == site
            )
        )
        if reported != had:
            raise Violation("usage is exact", f"{site} reports {reported}, and had {had}")
    return silent
