"""A site that may be behind its hosts' archives takes no change until it has compared them.

One that has gone back hears every host, or is told to give it up. If the newest archive is ahead,
the leader stages its state, and that replaces the site's at the start of a new epoch.

After a mere power cut, a host or the region may yet show a loss. The site waits a moment for them,
and then goes on without a silent one. From then on its own history outranks whatever that one has.
"""

from collections.abc import Iterable
from functools import partial

import msgspec

from skerry.archive.hearing import Hearing
from skerry.archive.offers import Offer
from skerry.archive.staging import Return, Staging, Values
from skerry.compute import claims
from skerry.compute.agents.sessions import Sessions, is_shared_agent
from skerry.compute.orders import HostSpec
from skerry.compute.site import hosts, settings, silence
from skerry.compute.usage import lapses
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.mapper.schema import encode_record
from skerry.models.archives import ArchiveHold, NamedHost, runs_of
from skerry.models.hosts import Host, SiteSettings
from skerry.models.restores import Briefed
from skerry.net.rpc import operators
from skerry.runtime.errors import Unavailable
from skerry.runtime.release import FORMAT
from skerry.runtime.repeating import Then, repeat

LOOK_EVERY_S, RETRY_S = 0.1, (0.1, 1.0)
# The procedures that a client's change can be among, and those of them that can end a hold.
_CHANGES = "compute.", "sets.", "hosts.", "aggregates.", "fencing.", "images.", "networks."
_WORDS_ON_HOSTS = "hosts.change", "hosts.accept_disk"

HOLD: Procedure[None, ArchiveHold | None] = Procedure("restores.hold", None, ArchiveHold | None)


class Replayer:
    def __init__(self, homes: Homes, tokens: Tokens, sessions: Sessions) -> None:
        self._homes, self._tokens, self._sessions, self._site = homes, tokens, sessions, homes.site
        self._staging = Staging(homes, self._begin)
        # The last state that was opened, with its hosts.
        self._later: tuple[Values, dict[str, Host]] = {}, {}
        homes.replica.hold_reads_after_blackouts()
        homes.while_leading(self._lead)
        homes.serve_read(HOLD, lambda reader, _: reader.get(ArchiveHold, self._site), operators)

    def _begin(self, tx: Transaction, back: Return | None) -> None:
        replica, site = self._homes.replica, self._site
        hold, runs = tx.get(ArchiveHold, site), runs_of(tx, site)
        # A leader of 0.8.0 would pass over a hold, and a replica of it would not replay.
        may_hold = replica.format >= FORMAT
        lapses.note_restore(tx)
        if back is None:
            if replica.follows_blackout:
                if may_hold and hold is None:
                    rank = max(tx.restored_at, runs.went_on_at), replica.last_written
                    tx.put(ArchiveHold(site=site, rank=rank))
                settings.await_hosts(tx, site, replica.last_written)
        elif back.restored_at is None or not may_hold:
            tx.delete(ArchiveHold(site=site, rank=(0, 0)))
            lapses.settle(tx, back.reached, is_whole=back.restored_at is None)
            if back.carried and back.restored_at is None:
                self._take_over(tx, msgspec.msgpack.decode(back.carried, type=list[Host]))
        else:
            rank = max(back.restored_at, runs.went_on_at), back.reached
            has_forked = runs.forked_at > back.restored_at
            rank, has_forked = (hold.rank, hold.has_forked) if hold else (rank, has_forked)
            tx.put(ArchiveHold(site=site, rank=rank, has_gone_back=True, has_forked=has_forked))
        self._homes.write_guard = self._guard if tx.row(ArchiveHold, site) else None

    def _guard(self, tx: Transaction, procedure: str) -> None:
        if procedure not in _WORDS_ON_HOSTS:
            if procedure.startswith(_CHANGES):
                settings.go_on(tx, self._site)
        elif self._staging.is_whole:
            raise Unavailable(f"{self._site} is replaying its archive. Try again in a moment.")

    async def _lead(self) -> None:
        if self._staging.is_whole:
            return self._staging.swap()
        homes = self._homes
        if homes.local.row(ArchiveHold, self._site):
            # Followers' reads wait for a write, and an earlier leader may have made every mark.
            await homes.write_now(lambda tx: tx.put(runs_of(tx, self._site)))
        look = partial(self._look, Hearing(homes.rpc, self._tokens.private_keys))
        try:
            await repeat(
                homes.runtime, "compare archives", look, every_s=LOOK_EVERY_S, retry_s=RETRY_S
            )
        finally:
            self._later = {}, {}

    async def _look(self, hearing: Hearing) -> Then | None:
        homes, local, site = self._homes, self._homes.local, self._site
        if (hold := local.get(ArchiveHold, site)) is None:
            homes.write_guard = None
            return Then.STOP
        if hold.has_gone_back:
            return await self._compare(hold, hearing)
        # A site that is alone keeps its choice open for as long as nothing needs it.
        is_backed = not settings.region_doubt(local, site) and settings.has_heard_a_host(local)
        if is_backed or self._sessions.gate.is_wanted or not settings.doubted_hosts(local, site):
            await homes.write_now(partial(settings.go_on, site=site))
        return None

    async def _compare(self, hold: ArchiveHold, hearing: Hearing) -> Then | None:
        homes = self._homes
        newest = await hearing.newest(hold.rank, self._is_given_up)
        later = self._hosts_in(newest.values) if newest and newest.values else {}
        awaited = self._awaited(homes.local, later, hearing.offers)
        trouble, holder = (newest.trouble, newest.holder) if newest and newest.trouble else ("", "")
        if awaited or trouble:
            waiting = replace(hold, awaited=awaited, trouble=trouble, holder=holder)
            if waiting != hold:
                named = [later[name] for name in awaited if name in later]
                await homes.write_now(partial(self._note_wait, waiting, named))
            return None
        await self._staging.clear()
        if newest is None or newest.values is None:
            await homes.write_now(partial(_settle, hold, newest is not None))
            return Then.AGAIN
        finish = partial(self._hand_over, newest.values)
        await self._staging.stage(newest.label.revision, newest.values, finish)
        self._staging.swap()
        return Then.STOP

    def _hosts_in(self, values: Values) -> dict[str, Host]:
        if values is not self._later[0]:
            prefix = Host.schema.primary.prefix
            found = (Host.schema.decode(values[key]) for key in values if key.startswith(prefix))
            self._later = values, {host.name: host for host in found}
        return self._later[1]

    def _is_given_up(self, offer: Offer) -> bool:
        found = filter(None, (self._homes.local.get(Host, name) for name in offer.hosts))
        return all(_is_given_up(self._homes.local, host) for host in found)

    def _awaited(
        self, reader: Reader, later: dict[str, Host], offers: dict[str, Offer]
    ) -> tuple[str, ...]:
        """`later` are the hosts of a newer state. One that had left by then may have joined again,
        unless the operator has named the site's hosts without it.

        A plain fence says that a host is off, and not what it has. The site may have been down to
        that one host, and no other can show that it was not.
        """
        own = named = {host.name: host for host in reader.query(Host)}
        briefed = reader.get(Briefed, reader.restored_at)
        if later and briefed and not briefed.is_from_region:
            rows = (row for row in reader.query(NamedHost) if row.revision > reader.restored_at)
            named = {row.name: own[row.name] for row in rows}
        silent = []
        for name, host in sorted((named | later).items()):
            mine = own.get(name)
            directory = "" if mine and mine.accepted_at else host.directory
            is_heard = any(self._is_from(*each, name, directory) for each in offers.items())
            is_heard |= name in self._sessions.without_archives
            if not (is_heard or (mine and _is_given_up(reader, mine))):
                silent.append(name)
        return tuple(silent)

    def _is_from(self, holder: str, offer: Offer, host: str, directory: str) -> bool:
        """Hosts that share an agent share its data directory, and so one archive."""
        if holder != host and not is_shared_agent(self._site, holder):
            return False
        return offer.directory == directory if directory else host in offer.hosts

    def _note_wait(self, hold: ArchiveHold, named: list[Host], tx: Transaction) -> None:
        """A host needs a record before it can be fenced."""
        tx.put(hold)
        self._expect(tx, named)

    def _expect(self, tx: Transaction, named: Iterable[Host]) -> None:
        sizes = ((host.name, host.physical) for host in named)
        specs = [HostSpec(name, size.vcpus, size.ram_mb, size.disk_gb) for name, size in sizes]
        hosts.expect(tx, self._homes.topology.group(self._site), specs)

    def _hand_over(self, values: Values, tx: Transaction) -> tuple[Values, bytes]:
        """The operator's words on hosts outlast the replay, and clients wait for its agents."""
        carried = []
        for host in tx.query(Host):
            accepted_at = host.accepted_at if host.accepted_at > tx.restored_at else 0
            if (is_off := claims.is_declared_off(tx, host)) or accepted_at:
                carried.append(replace(host, fenced=is_off, accepted_at=accepted_at))
        key = SiteSettings.schema.key_of(chosen := SiteSettings(site=self._site))
        chosen = SiteSettings.schema.decode(values[key]) if key in values else chosen
        row = encode_record(replace(chosen, awaits_hosts_since_ms=tx.now_ms))
        return {key: row}, msgspec.msgpack.encode(carried)

    def _take_over(self, tx: Transaction, carried: list[Host]) -> None:
        """The archive knows the site's hosts, so its region need not name them."""
        tx.put(Briefed(restored_at=tx.restored_at))
        self._expect(tx, carried)
        for was in carried:
            host = claims.host_named(tx, was.name)
            if was.accepted_at:
                host = replace(host, directory="", accepted_at=tx.revision, stepped_at=0)
            if was.fenced:
                host = replace(host, fenced=True, fenced_restore=tx.restored_at)
                host = replace(host, gives_up_disks=was.gives_up_disks)
            silence.put_host(tx, replace(host, up=False))


def _is_given_up(reader: Reader, host: Host) -> bool:
    return host.gives_up_disks and claims.is_declared_off(reader, host)


def _settle(hold: ArchiveHold, has_archive: bool, tx: Transaction) -> None:
    """No archive is ahead of the site."""
    tx.delete(hold)
    lapses.settle(tx, hold.rank[1], is_whole=has_archive and not hold.has_forked)
