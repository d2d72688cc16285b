"""How a region learns that no node of 0.6.0 is left to sign tokens that lack a user's signature."""

import asyncio
from collections.abc import Callable

from skerry.mapper import Homes
from skerry.models.directory import User
from skerry.net.rpc import Method
from skerry.net.topology import Group
from skerry.runtime.errors import SkerryError

ASK_EVERY_S = 2.0
GROUPS_AT_ONCE = 16
SILENCE_S = 3600.0
"""How long a silent group holds up the end. A lost one must not keep unsigned tokens good."""

_SIGNS_LOGINS = Method[None, None]("directory.signs_logins", None, None)
_UNKNOWN_TO_IT = f"does not serve {_SIGNS_LOGINS.name!r}"


def answer_about_upgrade(homes: Homes) -> None:
    async def answer(*_: object) -> None:
        """That this node knows the question is the answer."""

    homes.rpc.serve(_SIGNS_LOGINS, answer, lambda peer: peer.role == "region")


async def until_upgraded(homes: Homes, is_known_to_be: Callable[[], bool]) -> None:
    """A fleet with no user yet is new, and has no tokens to honour."""
    if not (homes.local.restored_at or homes.local.query(User).first()):
        return
    now, upgraded = homes.runtime.clock.monotonic, set[str]()
    old_seen_at = now()
    while not is_known_to_be():
        groups = homes.topology.regions() + homes.topology.served_sites()
        waiting = [group for group in groups if group.is_enrolled and group.name not in upgraded]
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


async def _is_upgraded(homes: Homes, group: Group) -> bool | None:
    """False if any member is old, and otherwise None unless most of them answer."""

    async def ask(name: str) -> bool | None:
        try:
            await homes.rpc.call(name, _SIGNS_LOGINS, None, ASK_EVERY_S)
        except SkerryError as error:
            return False if _UNKNOWN_TO_IT in error.message else None
        return True

    found = await asyncio.gather(*(ask(member.name) for member in group.members))
    return False not in found and (2 * found.count(True) > len(found) or None)
