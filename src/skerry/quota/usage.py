"""A project's limits and use, as the API and operators see them. Reading them moves no rights."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import TypeVar

import msgspec
from msgspec.structs import astuple

from skerry.directory.gate import await_confirmation
from skerry.directory.nearby import abandon
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader
from skerry.models.directory import Role
from skerry.models.former_quota import require_converted
from skerry.models.quota import NOTHING, UNLIMITED, Account, Ledger, Pair
from skerry.models.size import Size
from skerry.net.rpc import operators
from skerry.quota.atlas import Atlas
from skerry.quota.ledger import read_ledger, uncounted_sites
from skerry.quota.rights import read_rights
from skerry.runtime import Clock
from skerry.runtime.errands import TIMEOUT_S, deadline_within
from skerry.runtime.errors import Forbidden, OutcomeUnknown, SkerryError

T = TypeVar("T")

CHECK_EVERY_S = 0.1
# These leave time to fill the gaps from a listing.
LEDGER_TIMEOUT_S, SITE_TIMEOUT_S = 3.0, 1.5


class Limits(msgspec.Struct, frozen=True):
    """In both sizes, -1 is unlimited."""

    requested: Size
    enforced: Size
    """What no site can spend past."""
    blocked_by: tuple[str, ...] = ()
    """The sites that keep a lowered limit pending."""
    restored_at: int = 0
    """Of the ledger's region."""
    is_recounting: bool = False
    """The ledger was restored, and cannot say what it enforces until every site has answered."""
    home: str = ""
    """The region that answered, which a call may have been passed on to."""

    def follows(self, earlier: "Limits") -> bool:
        """If not, the ledger has been restored or moved, and may have lost a change."""
        return (self.restored_at, self.home) == (earlier.restored_at, earlier.home)

    @property
    def in_force(self) -> Size:
        """For a client that reads one number, and would take -1 for no limit at all."""
        return self.requested if self.is_recounting else self.enforced

    @property
    def is_pending(self) -> bool:
        return self.requested != self.enforced

    @classmethod
    def of(cls, reader: Reader, ledger: Ledger) -> "Limits":
        blocked_by = uncounted_sites(reader, ledger) if ledger.enforced != ledger.limit else ()
        limits = shown(ledger.limit), shown(ledger.enforced)
        is_recounting = ledger.incarnation < reader.restored_at
        return cls(*limits, tuple(blocked_by), reader.restored_at, is_recounting)


class Holding(msgspec.Struct, frozen=True):
    holder: str
    used: Size
    idle: Size
    is_unavailable: bool = False
    reserve: Size = NOTHING
    age_ms: int | None = 0
    """None if nothing is known of it."""

    @property
    def held(self) -> Size:
        return self.used + self.idle


class Inquiry(msgspec.Struct, frozen=True, array_like=True):
    token: str | None
    project_id: str
    is_shown: bool = False
    """To a client, who would take an unconfirmed change for done."""


class LedgerView(msgspec.Struct, frozen=True, array_like=True):
    limits: Limits
    out: Size
    unassigned: Size
    reserves: dict[str, Size]
    sites: list[str]
    """Every holder is one of these, or was paid by one."""
    asks_everybody: bool
    former_holders: tuple[str, ...] | None = None
    restores: dict[str, int] = {}
    """Each site's latest that it has heard of, and so asks everybody about."""

    def every_holder(self, payees: Mapping[str, list[str] | None]) -> set[str] | None:
        """Every site that has ever held rights, given whom the sites that answered have paid.

        None if it may be any, as a holder that has not said could have paid any other.
        """
        holders = {*filter(None, self.sites)}.union(*filter(None, payees.values()))
        is_unsure = self.asks_everybody or any(payees.get(site) is None for site in holders)
        if is_unsure or self.former_holders is None:
            return None
        return holders.union(self.former_holders)


class SiteView(msgspec.Struct, frozen=True, array_like=True):
    holding: Holding
    peers: list[str]


READ_LEDGER: Procedure[Inquiry, LedgerView] = Procedure("quota.read_ledger", Inquiry, LedgerView)
READ_SITE: Procedure[Inquiry, SiteView] = Procedure("quota.read_site", Inquiry, SiteView)
# It writes nothing, and answers once the region's trustees have every earlier change.
AWAIT_DEPOSIT: Procedure[None, None] = Procedure("quota.await_deposit", None, None)


def ledger_view(reader: Reader, project_id: str) -> LedgerView:
    require_converted(reader)
    ledger = read_ledger(reader, project_id)
    limits = Limits.of(reader, ledger)
    units = zip(astuple(ledger.limit.beyond(ledger.out)), astuple(ledger.limit), strict=True)
    unassigned = Size(*(-1 if limit >= UNLIMITED else left for left, limit in units))
    accounts = reader.query(Account).where(project_id=project_id).all()
    sites = [*(account.site for account in accounts), ledger.centre.site, *ledger.reserves]
    restores = {account.site: account.incarnation for account in accounts if account.incarnation}
    is_unsure = ledger.asks_everybody or ledger.incarnation < reader.restored_at
    holders = sites, is_unsure, ledger.former_holders, restores
    return LedgerView(limits, ledger.out, unassigned, ledger.reserves, *holders)


def require(tokens: Tokens, reader: Reader, token: str | None, role: Role, *project: str) -> None:
    """A token of None stands for the asker's operator certificate."""
    if token is not None:
        tokens.check(token).require(role, *project)
    elif not operators(reader.peer):
        raise Forbidden("This needs a token or an operator's certificate.")


def site_view(
    tokens: Tokens, site: str, knows_its_use: Callable[[], bool], reader: Reader, inquiry: Inquiry
) -> SiteView:
    """A restored site counts as unavailable until its hosts have brought back their servers."""
    require(tokens, reader, inquiry.token, "reader", inquiry.project_id)
    require_converted(reader)
    rights = read_rights(reader, inquiry.project_id)
    holding = Holding(site, rights.used, rights.idle, not knows_its_use(), rights.reserve)
    return SiteView(holding, payees_of(reader, inquiry.project_id))


def payees_of(reader: Reader, project_id: str) -> list[str]:
    pairs = reader.query(Pair).where(project_id=project_id)
    return list(dict.fromkeys(pair.peer for pair in pairs if pair.paid))


class Inquirer:
    """Asks about one project, from any process of the fleet."""

    def __init__(self, homes: Homes, atlas: Atlas, token: str | None, project_id: str) -> None:
        self._homes, self.atlas, self._inquiry = homes, atlas, Inquiry(token, project_id)
        self.project_id, self.region = project_id, atlas.ledger_of(project_id)

    async def ledger(
        self, timeout_s: float = LEDGER_TIMEOUT_S, is_shown: bool = True
    ) -> LedgerView:
        inquiry = msgspec.structs.replace(self._inquiry, is_shown=is_shown)
        return await self._homes.read(self.region, READ_LEDGER, inquiry, timeout_s)

    async def site(self, name: str) -> SiteView:
        return await self._homes.read(name, READ_SITE, self._inquiry, SITE_TIMEOUT_S)

    async def await_copy(self, before: Limits) -> None:
        """After a change of the ledger, which gave that answer, and before it is confirmed."""
        self.region = before.home
        depositing = asyncio.ensure_future(self._await_deposit())
        try:
            await await_confirmation(self._homes, self.region)
            await depositing
        finally:
            abandon([depositing])
        cause = "has not answered since"
        with suppress(SkerryError):
            if (await self.ledger(TIMEOUT_S, is_shown=False)).limits.follows(before):
                return
            cause = "was restored or gave the project away meanwhile"
        raise OutcomeUnknown(
            f"{self.region} recorded the change, but {cause}, and may have lost it. Make it again.",
            sites=[self.region],
        )

    async def _await_deposit(self) -> None:
        """A ledger that comes from the trustees pays before the directory has been taken back."""
        try:
            await self._homes.write(self.region, AWAIT_DEPOSIT, None)
        except SkerryError:
            raise OutcomeUnknown(
                f"{self.region} has recorded the change, and it takes effect by itself. Its "
                f"trustees have not confirmed it, so a restore of {self.region} could undo it.",
                sites=[self.region],
            ) from None


async def watch(
    clock: Clock, read: Callable[[], Awaitable[T]], is_done: Callable[[T], bool]
) -> T | None:
    """The last reading before it was done, or the time ran out."""
    found, deadline = None, deadline_within(clock)
    while clock.monotonic() + CHECK_EVERY_S < deadline and not (found and is_done(found)):
        await asyncio.sleep(CHECK_EVERY_S)
        with suppress(SkerryError):
            found = await read()
    return found


def shown(limit: Size) -> Size:
    return Size(*(-1 if amount >= UNLIMITED else amount for amount in astuple(limit)))
