"""A group of commands that imports only the one that is run, and reports its failure in words."""

import pkgutil
from collections.abc import Mapping
from typing import Any

import click


class CommandTable(click.Group):
    def __init__(self, *arguments: Any, table: Mapping[str, tuple[str, str]], **options: Any):
        super().__init__(*arguments, **options)
        self.context_settings["help_option_names"] = ["-h", "--help"]
        self._table = table

    def list_commands(self, ctx: click.Context) -> list[str]:
        return [*self.commands, *self._table]

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self._table:
            return super().get_command(ctx, cmd_name)
        command: click.Command = pkgutil.resolve_name(self._table[cmd_name][0])
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        rows = [(name, command.get_short_help_str(70)) for name, command in self.commands.items()]
        with formatter.section("Commands"):
            formatter.write_dl(rows + [(name, line) for name, (_, line) in self._table.items()])

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise
        except OSError as error:
            cause = f"{error.filename}: {error.strerror}" if error.filename else str(error)
            raise click.ClickException(f"{cause}.") from None
        except Exception as error:
            # Importing the runtime takes longer than `skerry --help` does.
            from skerry.runtime.errors import SkerryError

            if isinstance(error, SkerryError):
                raise click.ClickException(error.message) from None
            raise
