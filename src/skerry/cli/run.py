"""`skerry node run`, `skerry agent run` and `skerry guard run`."""

from pathlib import Path

import click

from skerry.agent.guard.protocol import DEFAULT_SOCKET
from skerry.node.logs import log_as
from skerry.node.private_files import lock_directory
from skerry.node.process import READY, check_agent, check_node, notify, run_agent, run_node
from skerry.runtime.errors import Invalid, cause_of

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


@click.group()
def guard() -> None:
    """Run the root service that filters a host's guests."""


@guard.command("run")
@click.option("--socket", type=click.Path(path_type=Path), default=DEFAULT_SOCKET, metavar="PATH")
def guard_run(socket: Path) -> None:
    """Keep the agent's filters in force, until SIGTERM. They outlive it.

    \b
    Example:
      skerry guard run --socket /var/lib/skerry-guard/socket
    """
    from skerry.agent.guard.service import serve  # Other processes are spared pyroute2's memory.

    log_as("guard", "info")
    try:
        lock_directory(socket.parent, f"Another guard is running on {socket.parent}.")
        serve(socket, lambda: notify(READY))
    except OSError as error:
        raise Invalid(
            f"Cannot guard at {socket}: {cause_of(error)}. See docs/reference/guests.md."
        ) from None
