"""`skerry node run` and `skerry agent run`."""

from pathlib import Path

import click

from skerry.node.process import check_agent, check_node, run_agent, run_node

config_argument = click.argument("config", type=click.Path(path_type=Path))
check_option = click.option("--check", is_flag=True, help="Only check it and the files it names.")


@click.group()
def node() -> None:
    """Run a site's or a region's node."""


@node.command("run")
@config_argument
@check_option
def node_run(config: Path, check: bool) -> None:
    """Run the node that CONFIG describes, until SIGTERM. SIGHUP rereads its certificates.

    \b
    Example:
      skerry node run /etc/skerry/node/skerry.toml
    """
    if check:
        check_node(config)
        click.echo(f"{config} is valid.")
    else:
        run_node(config)


@click.group()
def agent() -> None:
    """Run a host's agent."""


@agent.command("run")
@config_argument
@check_option
def agent_run(config: Path, check: bool) -> None:
    """Run the agent that CONFIG describes, until SIGTERM. Guests outlive it.

    \b
    Example:
      skerry agent run /etc/skerry/agent/skerry.toml
    """
    if check:
        check_agent(config)
        click.echo(f"{config} is valid.")
    else:
        run_agent(config)
