"""The leader's watch over the hosts that have a BMC: checking it, and using it when one dies.

Time is counted in rounds, from when this leader first saw a thing. So a stall, a step of the clock
or a new leader can make a fence late, but never early.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from typing import Any

from skerry.compute.agents.sessions import Sessions
from skerry.compute.fencing import bmcs, calm, neighbours, outside, rescues
from skerry.compute.orders import HostChange
from skerry.compute.site import hosts
from skerry.compute.site.settings import doubted_hosts, unheard_hosts
from skerry.compute.steps.books import Books
from skerry.identity import Tokens
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.fencing import ARMED, Bmc, BmcState
from skerry.models.hosts import Host
from skerry.runtime.errors import SkerryError

ROUND_S = 5.0
SILENCE_S = 60.0
MOST_AN_HOUR, HOUR_S = 2, 3600.0
# If more are silent at once, a switch or the power is the likelier cause. Nothing is fenced until
# some time after that has ended, as the last of them may only be slow to boot.
MOST_SILENT, CALM_S = 2, 600.0
# The pause before the next check or try. A BMC may lock out a user who often fails to log in.
AGAIN_S: dict[str | None, float] = {"ready": 3600, "unfit": 300, "held": 15, "failed": 30}
CHECKS_AT_ONCE = 2
# Between rescues of a server whose boots fail.
BOOT_AGAIN_S = 30.0
_UNREADABLE = "Its BMC's password was sealed to token keys that the site's leader does not have."

log = logging.getLogger(__name__)


class Fencer:
    def __init__(
        self, homes: Homes, tokens: Tokens, books: Books, sessions: Sessions, breaks: calm.Breaks
    ) -> None:
        """One for each term as leader."""
        self._homes, self._tokens, self._books, self._sessions = homes, tokens, books, sessions
        self._is_silent = books.scheduler.standing.is_silent
        awaits_calm = any(bmc.awaits_calm or breaks.was_blind for bmc in homes.local.query(Bmc))
        self._breaks, breaks.was_blind = breaks, False
        self._now, self._calm_at = 0.0, CALM_S if awaits_calm else 0.0
        self._silent_since: dict[str, float] = {}
        self._counted_since: dict[str, float] = {}
        self._worked_at: dict[str, float] = {}
        self._retried_at: dict[str, float] = {}
        self._work: dict[str, asyncio.Task[None]] = {}

    async def run(self) -> None:
        try:
            while True:
                await asyncio.sleep(ROUND_S)
                self._now += ROUND_S
                with suppress(SkerryError):
                    await self._round()
        finally:
            for task in self._work.values():
                task.cancel()

    async def _round(self) -> None:
        local, now = self._homes.local, self._now
        found = local.query(Bmc).all()
        silent, is_crowd = self._silent_hosts(local) if found else ([], False)
        self._silent_since = {host.name: self._silent_since.get(host.name, now) for host in silent}
        if self._breaks.was_blind or (is_crowd and len(silent) > 1):
            self._calm_at, self._breaks.was_blind = now + CALM_S, False
        counted = (bmc.host for bmc in found if bmc.is_counted)
        self._counted_since = {name: self._counted_since.get(name, now) for name in counted}
        self._work = {name: task for name, task in self._work.items() if not task.done()}
        for bmc in found:
            if bmc.host not in self._work and (work := self._due(hosts.existing(local, bmc.host))):
                self._work[bmc.host] = self._homes.runtime.spawn(self._do(work, bmc), "fencing")
        if any(bmc.awaits_calm != (now < self._calm_at) for bmc in found):
            await self._homes.write_now(partial(calm.set_awaited, now < self._calm_at))
        for name, since in self._counted_since.copy().items():
            if now - since >= HOUR_S:
                await self._homes.write_now(partial(_uncount, name))
        await self._keep_sealed()

    async def _keep_sealed(self) -> None:
        homes = self._homes
        for bmc, password in bmcs.stale(homes.local, self._tokens):
            if password is not None:
                while await homes.write_now(partial(bmcs.reseal_some, tokens=self._tokens)):
                    pass
                return
            if (host := homes.local.get(Host, bmc.host)) and host.bmc_state == "ready":
                await self._note(bmc, "unfit", _UNREADABLE)

    def _silent_hosts(self, reader: Reader) -> tuple[list[Host], bool]:
        """Of those in service, and whether they are too many."""
        built = (h for h in reader.query(Host) if h.up or h.guests or h.directory)
        serving = [host for host in built if not (host.fenced or host.disabled)]
        silent = [host for host in serving if self._is_silent(host.name) and not host.refusal]
        return silent, len(silent) > min(MOST_SILENT, len(serving) - len(silent))

    def _due(self, host: Host) -> Callable[[Bmc], Coroutine[Any, Any, None]] | None:
        name, state, now = host.name, host.bmc_state, self._now
        if host.fenced:
            return self._follow_up if state == "off" else None
        if host.disabled and host.guests and not host.up and self._is_silent(name):
            return partial(self._note, state="held", note="It is disabled, as for work on it.")
        pause_s = AGAIN_S.get(state, 0)
        # A new leader spreads its checks.
        first = now - self._homes.runtime.random.uniform(0, pause_s)
        is_due = now - self._worked_at.setdefault(name, first) >= pause_s
        if name in self._silent_since:
            is_dead = now - self._silent_since[name] >= SILENCE_S or state == "switching_off"
            is_wanted = is_dead and host.guests and state in ARMED
            return self._fence if is_wanted and (is_due or state == "ready") else None
        may_check = host.up and not self._is_silent(name) and len(self._work) < CHECKS_AT_ONCE
        has_returned = state in ("held", "failed")
        return self._check if may_check and (is_due or has_returned) else None

    async def _do(self, work: Callable[[Bmc], Coroutine[Any, Any, None]], bmc: Bmc) -> None:
        with suppress(SkerryError):
            await work(bmc)
        self._worked_at[bmc.host] = self._now

    async def _check(self, bmc: Bmc) -> None:
        password = self._password(bmc)
        fault = await bmcs.fault_of(self._homes, bmc, password) if password else _UNREADABLE
        if fault:
            await asyncio.sleep(ROUND_S)  # In which a host that has just died is seen to be silent.
        if not self._is_silent(bmc.host):
            await self._note(bmc, "unfit" if fault else "ready", fault)

    async def _fence(self, bmc: Bmc) -> None:
        homes, name = self._homes, bmc.host
        if obstacle := self._obstacle(homes.local, name) or await self._sign_of_life(bmc):
            return await self._note(bmc, "held", obstacle)
        try:
            if (password := self._password(bmc)) is None:
                raise outside.BmcFailure(_UNREADABLE)
            # First, so that a BMC which is dead too does not use up the hour's fences.
            await outside.is_on_after(bmc, password, "status")
            # Its address may have gone to another machine since the last check.
            await bmcs.require_its_hosts(homes, bmc, password)
            if not await homes.write_now(partial(self._begin, bmc)):
                return None
            self._counted_since[name] = self._now
            log.warning("switching off %s, which is silent and cannot be reached", name)
            await outside.is_on_after(bmc, password, "off")
        except outside.BmcFailure as failure:
            homes.runtime.counts["fences_failed"] += 1
            return await self._note(bmc, "failed", str(failure))
        if await homes.write_now(partial(self._end, bmc)):
            homes.runtime.counts["fences"] += 1
            await self._follow_up(bmc)
        return None

    def _obstacle(self, reader: Reader, name: str) -> str | None:
        if self._silent_hosts(reader)[1] or self._now < self._calm_at or self._breaks.was_blind:
            return "Too many of the site's hosts are silent at once, or lately were."
        if name in (*unheard_hosts(reader), *doubted_hosts(reader, self._homes.site)):
            return "It has not been heard since its site was restored or lost power."
        if unheard_hosts(reader):
            return "Its restored site has yet to hear a host that may know of a change to its BMC."
        if sum(bmc.is_counted and bmc.host != name for bmc in reader.query(Bmc)) >= MOST_AN_HOUR:
            return f"Its site has switched off {MOST_AN_HOUR} hosts within the last hour."
        return None

    async def _sign_of_life(self, bmc: Bmc) -> str | None:
        reached_by, missed_by = await neighbours.look_for(self._homes, bmc.probe)
        if reached_by:
            return f"{reached_by[0]} can reach its machine, so its guests probably still run."
        if len(missed_by) < neighbours.WITNESSES:
            return "Too few of the site's nodes could look for its machine."
        return None

    def _begin(self, bmc: Bmc, tx: Transaction) -> bool:
        host = _host_with(tx, bmc)
        if host is None or host.up or host.bmc_state not in ARMED:
            return False
        if host not in self._silent_hosts(tx)[0] or self._obstacle(tx, bmc.host):
            return False
        tx.put(tx.get(Bmc, bmc.host) or bmc, is_counted=True)
        tx.put(host, bmc_state="switching_off", bmc_note=None)
        return True

    def _end(self, bmc: Bmc, tx: Transaction) -> bool:
        """A host that was heard meanwhile is looked at afresh, as the BMC may be another's."""
        host = _host_with(tx, bmc)
        if host is None or host.bmc_state != "switching_off":
            return False
        if host.up or host.refusal or not self._is_silent(host.name):
            return False
        when = datetime.fromtimestamp(tx.now_ms / 1000, UTC)
        note = f"Its site switched it off at {when:%Y-%m-%d %H:%M:%S} UTC."
        machine = host.hypervisor and replace(host.hypervisor, trouble=None)
        tx.put(host, hypervisor=machine, bmc_state="off", bmc_note=note)
        hosts.change(tx, self._books, host.name, HostChange(fenced=True))
        self._sessions.reattach(host.name)
        return True

    async def _follow_up(self, bmc: Bmc) -> None:
        homes = self._homes
        host = hosts.existing(homes.local, bmc.host)
        if host.up or host.trouble:
            await self._note(bmc, "on_again", f"{host.bmc_note} It has been heard since.")
        skip: tuple[str, ...] = ()
        name = bmc.host
        if retries := self._now - self._retried_at.setdefault(name, self._now) >= BOOT_AGAIN_S:
            self._retried_at[name] = self._now
        while any(s.id not in skip for s in rescues.awaiting_rescue(homes.local, name, retries)):
            some = partial(
                rescues.rescue_some, books=self._books, name=name, skip=skip, retries=retries
            )
            sent = await homes.write_now(some)
            homes.runtime.counts["servers_rescued"] += len(sent.moving)
            skip += (*sent.moving, *sent.staying)

    async def _note(self, bmc: Bmc, state: BmcState, note: str | None) -> None:
        def outdated(reader: Reader) -> Host | None:
            host = _host_with(reader, bmc)
            if host is None or host.fenced != (state == "on_again"):
                return None
            may_arm = state == "ready" or host.bmc_state in ARMED
            is_news = (host.bmc_state, host.bmc_note) != (state, note)
            return host if is_news and (may_arm or state not in ARMED) else None

        def write(tx: Transaction) -> None:
            if host := outdated(tx):
                tx.put(host, bmc_state=state, bmc_note=note)

        if outdated(self._homes.local):
            log.info("the BMC of %s is %s. %s", bmc.host, state, note or "")
            await self._homes.write_now(write)

    def _password(self, bmc: Bmc) -> str | None:
        return bmcs.password_of(self._tokens, bmc)


def _uncount(name: str, tx: Transaction) -> None:
    if bmc := tx.get(Bmc, name):
        tx.put(bmc, is_counted=False)


def _host_with(reader: Reader, bmc: Bmc) -> Host | None:
    """None if an operator has since taken that BMC away, or given another."""
    stored = reader.get(Bmc, bmc.host)
    is_same = stored and (stored.options, stored.probe) == (bmc.options, bmc.probe)
    return reader.get(Host, bmc.host) if is_same else None


def serve_fencing(homes: Homes, tokens: Tokens, books: Books, sessions: Sessions) -> None:
    """For site nodes."""
    bmcs.serve_bmcs(homes, tokens)
    neighbours.serve_knocks(homes)
    if not homes.is_worker:
        breaks = calm.Breaks(homes)
        homes.while_leading(lambda: Fencer(homes, tokens, books, sessions, breaks).run())
