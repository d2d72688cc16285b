"""Stock clients put a tag or a metadata key into a path as it is, and then tidy that path."""

import posixpath
import re
from collections.abc import Container, Iterable
from itertools import chain, count
from urllib.parse import unquote

from skerry.runtime.errors import Invalid

# Skerry's own query parameters. A list of images takes any other name for a property's.
AGE_PARAMETERS = ("freshness", "complete")


def as_sent(label: str) -> tuple[str, str]:
    """Some clients also drop the slashes at its ends, and steps such as `./`."""
    cut = re.split("[#?]", label)[0].rstrip("/")
    return unquote(cut), unquote(posixpath.normpath(cut.lstrip("/")))


def leads_out(label: str) -> bool:
    """Whether its removal would arrive as the request that deletes something else."""
    return "/" in label and posixpath.normpath(as_sent(label)[0].lstrip("/")).startswith("../")


def renamed(labels: Iterable[str]) -> dict[str, str]:
    """Each with the name that it is kept under, which has underscores for slashes if need be."""
    names = {label: label for label in labels}
    for label in filter(leads_out, list(names)):
        name, taken = label.replace("/", "_"), set(names.values())
        others = (f"{name[:240]}_{number}" for number in count(2))
        names[label] = next(each for each in chain([name], others) if each not in taken)
    return names


def with_safe_keys(items: dict[str, str]) -> dict[str, str]:
    return {name: items[key] for key, name in renamed(items).items()}


def require_removable(labels: Iterable[str], stored: Container[str] = ()) -> None:
    """Nothing tells that request from one that was meant, so no such label is newly stored."""
    for label in labels:
        if leads_out(label) and label not in stored:
            raise Invalid(
                f"A tag or key cannot lead out of its path with '../', as {label!r} does: a stock "
                "client's removal of it would delete something else. Nothing was done."
            )


def require_filterable(properties: Container[str], stored: Container[str] = ()) -> None:
    for name in AGE_PARAMETERS:
        if name in properties and name not in stored:
            raise Invalid(
                f"An image cannot have a property named {name}, as a list takes that name for "
                "Skerry's own parameter. Nothing was done. Give the property another name."
            )
