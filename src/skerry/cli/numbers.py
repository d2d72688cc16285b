"""A range of numbers for an option."""

import math
from typing import Any

import click


class Between(click.FloatRange):
    """Click's own range lets `nan` through, as it is neither below nor above anything."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        number = super().convert(value, param, ctx)
        if not math.isfinite(number):
            self.fail(f"{value} is not a finite number.", param, ctx)
        return number
