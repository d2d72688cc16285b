"""`skerry rejoin`."""

from pathlib import Path

import click

from skerry.cli.enrol import read_token
from skerry.operator.install.rejoining import rejoin as rejoin_machine


@click.command()
@click.argument("config", type=click.Path(exists=True, dir_okay=False, path_type=Path))
def rejoin(config: Path) -> None:
    """Give this machine new keys and keep its data, after it was revoked or left behind.

    Its token from `skerry fleet token` is read from standard input.

    \b
    Example:
      skerry rejoin /etc/skerry/node/skerry.toml < token
    """
    name = rejoin_machine(config, read_token())
    click.echo(
        f"{name} has new keys. Restart it: systemctl restart skerry-{name.replace('/', '-')}"
    )
