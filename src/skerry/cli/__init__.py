"""The `skerry` command."""

import click

from skerry.cli.table import CommandTable

# Name: where it is defined, and its line in the help.
COMMANDS = {
    "demo": ("skerry.cli.demo:demo", "Start a small fleet and show what it does."),
    "lab": ("skerry.cli.lab:lab", "Run a whole fleet on this machine, and break it."),
    "bench": ("skerry.cli.bench:bench", "Load a lab, check every answer, and report latencies."),
    "fleet": ("skerry.cli.fleet:fleet", "Create a fleet, and add sites and machines to it."),
    "doctor": ("skerry.cli.doctor:doctor", "Name what is wrong with a fleet, and what to do."),
    "audit": ("skerry.cli.audit:audit", "Show who changed what."),
    "enrol": ("skerry.cli.enrol:enrol", "Join this machine to a fleet, with a token."),
    "group": ("skerry.cli.group:group", "Repair, resize, back up and restore a site or a region."),
    "host": ("skerry.cli.host:host", "Disable, drain, fence and evacuate hosts."),
    "image": ("skerry.cli.image:image", "Keep images at sites, so that they boot in a cut."),
    "site": ("skerry.cli.site:site", "Change a site's settings, or retire it."),
    "region": ("skerry.cli.region:region", "Move projects' homes, or re-home a lost region's."),
    "quota": ("skerry.cli.quota:quota", "Reserve quota, and see what a cut site could launch."),
    "restart": ("skerry.cli.restart:restart", "Restart or upgrade nodes one at a time."),
    "rotate": ("skerry.cli.rotate:rotate", "Replace certificates and keys, with no restart."),
    "revoke": ("skerry.cli.rotate:revoke", "Bar machines or a whole site from the fleet."),
    "rejoin": ("skerry.cli.rejoin:rejoin", "Give this machine new keys, and keep its data."),
    "node": ("skerry.cli.run:node", "Run a site's or a region's node."),
    "agent": ("skerry.cli.run:agent", "Run a host's agent."),
    "guard": ("skerry.cli.run:guard", "Run the root service that filters a host's guests."),
}


@click.group(cls=CommandTable, table=COMMANDS)
@click.version_option(package_name="skerry")
def main() -> None:
    """One OpenStack-compatible cloud across hundreds of edge sites.

    \b
    To try it:
      skerry demo
      skerry lab up --sites 3
    """
