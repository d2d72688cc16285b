"""The `skerry` command."""

import click

from skerry.cli.table import CommandTable

# Name: where it is defined, and its line in the help.
COMMANDS = {
    "demo": ("skerry.cli.demo:demo", "Start a small fleet and show what it does."),
    "lab": ("skerry.cli.lab:lab", "Run a whole fleet on this machine, and break it."),
    "bench": ("skerry.cli.bench:bench", "Load a lab, check every answer, and report latencies."),
    "fleet": ("skerry.cli.fleet:fleet", "Create a fleet, and add sites and machines to it."),
    "enrol": ("skerry.cli.enrol:enrol", "Join this machine to a fleet, with a token."),
    "node": ("skerry.cli.run:node", "Run a site's or a region's node."),
    "agent": ("skerry.cli.run:agent", "Run a host's agent."),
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
