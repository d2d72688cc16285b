"""`skerry demo`."""

import tempfile
from pathlib import Path

import click

from skerry.lab.demo import run_demo


@click.command()
def demo() -> None:
    """Start a small fleet with WAN delay, show what it does, and stop it again."""
    with tempfile.TemporaryDirectory(prefix="skerry-demo-") as directory:
        run_demo(Path(directory), click.echo)
