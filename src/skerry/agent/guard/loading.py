"""Giving the firewall a ruleset, in one transaction that leaves its unchanged parts alone.

`nft` takes about 0.4 s for a group of a thousand rules. So a few large projects would otherwise
delay every change on their host.
"""

from collections.abc import Iterator
from typing import NamedTuple, Self

from skerry.agent.guard import links

# A load that is given up would only be begun again.
LOAD_WITHIN_S = 300


class Part(NamedTuple):
    """A chain, set or map."""

    kind: str
    table: str
    name: str

    @classmethod
    def of(cls, family: str, definition: str) -> Self:
        kind, name, _ = definition.split(" ", 2)
        return cls(kind, f"{family} skerry", name)


Parts = dict[Part, str]


def load(new: Parts, old: Parts) -> bool:
    """With no `old`, it replaces the tables whole. It returns whether it made a transaction."""
    if new != old:
        links.run("nft", "-f", "-", lines=_commands(new, old), within_s=LOAD_WITHIN_S)
    return new != old


def _commands(new: Parts, old: Parts) -> Iterator[str]:
    for table in () if old else dict.fromkeys(part.table for part in new):
        yield from (f"table {table}", f"delete table {table}")
    yield from (f"flush {' '.join(part)}" for part in old if new.get(part) != old[part])
    changed = [part for part in new if old.get(part) != new[part]]
    for table in dict.fromkeys(part.table for part in changed):
        yield from (f"table {table} {{", *(new[p] for p in changed if p.table == table), "}")
    yield from (f"delete {' '.join(part)}" for part in old if part not in new)
