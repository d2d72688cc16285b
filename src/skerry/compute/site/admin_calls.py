"""Procedures that only an admin's token or an operator's certificate may run at a site."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from typing import Any, Generic, TypeVar

import msgspec

from skerry.directory import Caller
from skerry.directory.copy import Copy
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.net.rpc import nodes_and_operators, operators
from skerry.runtime.errands import deadline_within
from skerry.runtime.errors import Forbidden, Invalid, SkerryError, Unauthenticated, Unavailable

Body = TypeVar("Body")
Result = TypeVar("Result")

MAX_SITES_AT_ONCE = 128
SITE_TIMEOUT_S, REGION_TIMEOUT_S = 3.0, 2.0


class Signed(msgspec.Struct, Generic[Body], frozen=True, array_like=True):
    # None from an operator, whose certificate is enough.
    token: str | None
    body: Body


def admin_procedure(name: str, body: Any, result: Any) -> Procedure[Signed[Any], Any]:
    return Procedure(name, Signed[body], result)


class AdminGate:
    """The home's side."""

    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens = homes, tokens

    def write(
        self,
        procedure: Procedure[Signed[Body], Result],
        transaction: Callable[[Transaction, Body], Result],
    ) -> None:
        self._homes.serve_write(
            procedure, lambda tx, ask: transaction(tx, self.admit(tx, ask)), nodes_and_operators
        )

    def read(
        self, procedure: Procedure[Signed[Body], Result], query: Callable[[Reader, Body], Result]
    ) -> None:
        self._homes.serve_read(
            procedure, lambda view, ask: query(view, self.admit(view, ask)), nodes_and_operators
        )

    def admit(self, reader: Reader, ask: Signed[Body]) -> Body:
        if ask.token is not None:
            self._tokens.check(ask.token).require("admin")
        elif not operators(reader.peer):
            raise Forbidden("This needs an admin's token or an operator's certificate.")
        return ask.body


class AdminCalls:
    """The caller's side. A caller of None stands for this process's operator certificate."""

    def __init__(self, homes: Homes, copy: Copy | None) -> None:
        self._homes, self._copy = homes, copy

    async def learn_of_new_sites(self) -> None:
        """One may have joined a moment ago. An operator has no copy, and goes by its own map."""
        if self._copy is not None:
            await self._copy.catch_up_everywhere()

    async def write(
        self,
        caller: Caller | None,
        site: str,
        procedure: Procedure[Signed[Body], Result],
        body: Body,
    ) -> Result:
        ask = signed(caller, body)
        return await self._homes.write(known_site(self._homes, site), procedure, ask)

    async def read(
        self,
        caller: Caller | None,
        site: str,
        procedure: Procedure[Signed[Body], Result],
        body: Body,
    ) -> Result:
        ask = signed(caller, body)
        return await self._homes.read(known_site(self._homes, site), procedure, ask)

    async def read_everywhere(
        self, caller: Caller | None, procedure: Procedure[Signed[None], list[Result]]
    ) -> tuple[list[Result], list[str]]:
        """Every site's rows, and the sites that gave none. It costs one call for each site."""
        homes, ask = self._homes, signed(caller, None)
        deadline = deadline_within(homes.runtime.clock)
        turns = asyncio.Semaphore(MAX_SITES_AT_ONCE)

        async def read_one(site: str) -> list[Result] | SkerryError:
            async with turns:
                left_s = deadline - homes.runtime.clock.monotonic()
                if left_s <= 0:
                    return Unavailable(f"There was no time left to ask {site}.")
                try:
                    return await homes.read(site, procedure, ask, min(left_s, SITE_TIMEOUT_S))
                except SkerryError as error:
                    return error

        sites = [group.name for group in homes.topology.served_sites()]
        answers = await asyncio.gather(*map(read_one, sites))
        rows = [row for answer in answers if isinstance(answer, list) for row in answer]
        silent = zip(sites, answers, strict=True)
        return rows, [site for site, answer in silent if not isinstance(answer, list)]


async def read_at_regions(
    homes: Homes,
    caller: Caller | None,
    procedure: Procedure[Signed[list[str]], list[Result]],
    sites: list[str],
) -> tuple[list[Result], list[str]]:
    """What their regions last heard of those sites, and the sites whose region is silent."""
    by_region, silent = defaultdict(list), list[str]()
    for name in sites:
        by_region[homes.topology.group(name).region].append(name)

    async def ask(region: str, names: list[str]) -> list[Result]:
        try:
            return await homes.read(region, procedure, signed(caller, names), REGION_TIMEOUT_S)
        except Unauthenticated:
            raise  # Its client can log in again.
        except SkerryError:
            silent.extend(names)
            return []

    answers = await asyncio.gather(*(ask(*each) for each in by_region.items()))
    return [row for answer in answers for row in answer], sorted(silent)


def known_site(homes: Homes, name: str) -> str:
    group = homes.topology.find(name)
    if group is None or group.kind != "site" or group.retired:
        raise Invalid(
            f"The requested availability zone is not available: no site is {name[:255]!r}."
        )
    return name


def signed(caller: Caller | None, body: Body) -> Signed[Body]:
    if caller is None:
        return Signed(None, body)
    caller.require("admin")
    return Signed(caller.token, body)
