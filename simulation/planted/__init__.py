"""Bugs that are planted in the product, one at a time, to show that the checks can fail.

Each one wraps a function of the product from outside. It counts as caught only by the promises
that it lists, so a plant that has gone stale and merely crashes is reported as missed.
"""

import pkgutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any
from unittest.mock import patch

# Takes the function that it replaces, and then that function's arguments.
Wrapper = Callable[..., Any]


@dataclass(frozen=True)
class Bug:
    name: str
    scenario: str
    target: str
    wrapper: Wrapper
    caught_by: tuple[str, ...]

    def site(self) -> tuple[Any, str]:
        """The class or module that holds the function, and its name there."""
        owner, _, attribute = f"skerry.{self.target}".rpartition(".")
        return pkgutil.resolve_name(owner), attribute

    @contextmanager
    def planted(self) -> Iterator[None]:
        owner, attribute = self.site()
        original = getattr(owner, attribute)

        def replacement(*arguments: Any, **keywords: Any) -> Any:
            return self.wrapper(original, *arguments, **keywords)

        with patch.object(owner, attribute, replacement):
            yield


class Bugs(list[Bug]):
    def __init__(self, scenario: str) -> None:
        self.scenario = scenario

    def plant(self, target: str, *caught_by: str) -> Callable[[Wrapper], Wrapper]:
        def register(wrapper: Wrapper) -> Wrapper:
            self.append(Bug(wrapper.__name__, self.scenario, target, wrapper, caught_by))
            return wrapper

        return register
