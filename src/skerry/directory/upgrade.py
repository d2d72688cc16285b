"""How a group records its format, and how a region learns that an upgrade has ended everywhere.

It asks two things. Is a node of 0.6.0 left, to sign tokens that lack a user's signature? And has
every group shut out the nodes that do not know this release's format?
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from skerry.mapper import Homes, Reader, Transaction
from skerry.models.directory import User
from skerry.models.formats import GroupFormat, fleet_uses, group_uses
from skerry.net.rpc import Method, any_node, regions
from skerry.net.topology import Group
from skerry.runtime.errors import SkerryError
from skerry.runtime.release import FORMAT, V0_8

ASK_EVERY_S = 2.0
RECORD_WITHIN_S = 0.25
GROUPS_AT_ONCE = 16
SILENCE_S = 3600.0
"""How long a silent group holds up the end. A lost one must not keep unsigned tokens good."""

_SIGNS_LOGINS = Method[None, None]("directory.signs_logins", None, None)
_USES_FORMAT = Method[int, bool]("directory.uses_format", int, bool)
_UNKNOWN_TO_IT = f"does not serve {_SIGNS_LOGINS.name!r}"


def answer_about_upgrade(homes: Homes) -> None:
    async def answer(*_: object) -> None:
        """That this node knows the question is the answer."""

    homes.rpc.serve(_SIGNS_LOGINS, answer, regions)


def keep_format(homes: Homes) -> None:
    """The record's commit proves that a majority has stored the format that its leader had."""

    def record(tx: Transaction) -> None:
        for number in range(V0_8, homes.replica.format + 1):
            if not group_uses(tx, number):
                tx.put(GroupFormat(number=number))

    async def record_once_adopted() -> None:
        while not group_uses(homes.local, FORMAT):
            await asyncio.sleep(RECORD_WITHIN_S)
            if homes.replica.format >= FORMAT:
                with suppress(SkerryError):
                    await homes.write_now(record)

    async def answer(_: object, number: int) -> bool:
        return group_uses(homes.local, number)

    homes.before_leading(record)
    homes.while_leading(record_once_adopted)
    homes.rpc.serve(_USES_FORMAT, answer, regions)
    # An older node that its own group shuts out would still serve its clients through others.
    homes.rpc.shuts_out.append(lambda peer: any_node(peer) and fleet_uses(homes.local, FORMAT))


def is_new_fleet(reader: Reader) -> bool:
    """One with no user yet has no older node, and no tokens to honour."""
    return not (reader.restored_at or reader.query(User).first())


async def until_all_use_format(homes: Homes, is_known: Callable[[], bool]) -> None:
    """A silent group is awaited until it is retired, as it would drop what it does not know."""
    using = set[str]()
    while not is_known() and (some := _groups_besides(homes, using)[:GROUPS_AT_ONCE]):
        found = await asyncio.gather(*map(partial(_uses_format, homes), some))
        using |= {group.name for group, does in zip(some, found, strict=True) if does}
        if not all(found):
            await asyncio.sleep(ASK_EVERY_S)


async def until_upgraded(homes: Homes, is_known_to_be: Callable[[], bool]) -> None:
    if is_new_fleet(homes.local):
        return
    now, upgraded = homes.runtime.clock.monotonic, set[str]()
    old_seen_at = now()
    while not is_known_to_be():
        waiting = _groups_besides(homes, upgraded)
        found: list[bool | None] = []
        for start in range(0, len(waiting), GROUPS_AT_ONCE):
            some = waiting[start : start + GROUPS_AT_ONCE]
            found += await asyncio.gather(*(_is_upgraded(homes, group) for group in some))
            if False in found:
                old_seen_at = now()
                break
        upgraded |= {group.name for group, is_new in zip(waiting, found, strict=False) if is_new}
        if all(found) or now() > old_seen_at + SILENCE_S:
            return
        await asyncio.sleep(ASK_EVERY_S)


def _groups_besides(homes: Homes, done: set[str]) -> list[Group]:
    groups = homes.topology.regions() + homes.topology.served_sites()
    return [group for group in groups if group.is_enrolled and group.name not in done]


async def _uses_format(homes: Homes, group: Group) -> bool:
    """One member's word is enough, as it speaks of a committed record."""

    async def ask(name: str) -> bool:
        with suppress(SkerryError):
            return await homes.rpc.call(name, _USES_FORMAT, FORMAT, ASK_EVERY_S)
        return False

    return any(await asyncio.gather(*(ask(member.name) for member in group.members)))


async def _is_upgraded(homes: Homes, group: Group) -> bool | None:
    """False if any member is old, and otherwise None until no old one can come back to lead."""

    async def ask(name: str) -> bool | None:
        try:
            await homes.rpc.call(name, _SIGNS_LOGINS, None, ASK_EVERY_S)
        except SkerryError as error:
            return False if _UNKNOWN_TO_IT in error.message else None
        return True

    found = await asyncio.gather(*(ask(member.name) for member in group.members))
    return False not in found and ((True in found and await _uses_format(homes, group)) or None)
