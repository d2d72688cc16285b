"""How long each host has been silent, counted by one leader after another.

Silence is counted in a leader's ticks, and no clock makes a host down. So none is blamed for a
stalled leader, a wrong date, or a time without a leader. A count is stored only while its host
is overdue, so a healthy site writes nothing (journal/bugs/down-hosts-server-showed-its-power.md).

A break in the site's work may hide any length of silence, and so may many elections. So a host
shows no power if it is not heard soon after a break, or is overdue and long silent by the clock.
It still has all its ticks before it is down.
"""

from skerry.compute import claims
from skerry.compute.site.silence import mark_servers
from skerry.mapper import Reader, Transaction
from skerry.models.hosts import Host, QuietHost

TICK_S = 0.5
# A healthy agent speaks at least every four ticks.
OVERDUE_TICKS, DOWN_TICKS = 6, 30
# In so many, a live agent's call to the last leader times out, and it finds the new one.
FINDING_TICKS = 7
# Short terms can put off a host's being down, but its power is not known after so many.
UNKNOWN_TICKS = 34
# Or after this long, for elections and slow commits have no ticks.
UNKNOWN_MS = 18_000
# No tick is taken while a count is being written. So with slow disks the power is hidden earlier,
# by the time of this write and the next, up to so much (journal/bugs/slow-commits-showed-power.md).
MOST_EARLY_MS = 10_000
ELECTION_MS = 1000


class Silences:
    """One for each term as leader."""

    def __init__(self, reader: Reader, now_ms: int) -> None:
        self.ticks_led, self._now_ms, self._heeds_clock = 0, now_ms, False
        # How long the last count took to write.
        self.write_ms = 0
        # For each host that has been silent since a break: the ticks since then.
        self._since_break = {
            q.name: FINDING_TICKS for q in reader.query(QuietHost) if q.hides_power
        }
        self._ticks = {each.name: each.ticks for each in reader.query(QuietHost)}
        self._heard_ms = {q.name: q.since_ms for q in reader.query(QuietHost) if q.since_ms}
        # A host with no count was not overdue under the last leader.
        self._heard_by_ms = now_ms - ELECTION_MS - round(OVERDUE_TICKS * TICK_S * 1000)
        self.follow_hosts(reader)

    def follow_hosts(self, reader: Reader) -> None:
        """Those that are up. Any other is followed from when it is heard."""
        self._ticks = {h.name: self._ticks.get(h.name, 0) for h in reader.query(Host) if h.up}

    def note_break(self) -> None:
        self._since_break = dict.fromkeys(self._ticks, 0) | self._since_break

    def tick(self, heard: list[str], now_ms: int, is_in_doubt: bool) -> None:
        self.ticks_led += 1
        # While reads wait for the roll call, an agent may take its time to find this leader.
        self._now_ms, self._heeds_clock = now_ms, not is_in_doubt or self.ticks_led >= FINDING_TICKS
        self._heard_ms |= dict.fromkeys(heard, now_ms)
        self._ticks = {name: ticks + 1 for name, ticks in self._ticks.items()}
        self._ticks |= dict.fromkeys(heard, 0)
        self._since_break = {n: t + 1 for n, t in self._since_break.items() if self._ticks.get(n)}

    def down(self, reader: Reader) -> list[str]:
        """The hosts that count as up, and should no longer."""
        silent = self._silent_for(reader, DOWN_TICKS)
        return [host.name for host in silent if self._has_had_its_chance(reader, host)]

    def unsaved(self, reader: Reader) -> list[QuietHost]:
        """The counts that the next leader would not find. Zero ends one."""
        # A host that has yet to reach this leader is overdue too, or short terms would not add up.
        overdue = self._silent_for(reader, min(OVERDUE_TICKS, max(self.ticks_led, 2)))
        wanted = {h.name: (self._ticks[h.name], self._hides_power(h.name)) for h in overdue}
        stored = {each.name: (each.ticks, each.hides_power) for each in reader.query(QuietHost)}
        return [
            QuietHost(name=name, ticks=ticks, hides_power=hides_power, since_ms=self._since(name))
            for name, (ticks, hides_power) in (dict.fromkeys(stored, (0, False)) | wanted).items()
            if (ticks, hides_power) != stored.get(name)
        ]

    def save(self, tx: Transaction) -> bool:
        """One batch. Returns whether any are left."""
        rest = iter(self.unsaved(tx))
        for quiet in tx.while_room(rest):
            stored = tx.get(QuietHost, quiet.name)
            if quiet.ticks:
                tx.put(quiet)
            elif stored:
                tx.delete(stored)
            if quiet.hides_power != bool(stored and stored.hides_power):
                mark_servers(tx, quiet.name)
        return next(rest, None) is not None

    def _since(self, name: str) -> int:
        return self._heard_ms.get(name, self._heard_by_ms)

    def _hides_power(self, name: str) -> bool:
        unknown_ms = UNKNOWN_MS - min(2 * self.write_ms, MOST_EARLY_MS)
        return (
            self._since_break.get(name, 0) >= FINDING_TICKS
            or self._ticks[name] >= UNKNOWN_TICKS
            or (self._heeds_clock and self._now_ms - self._since(name) >= unknown_ms)
        )

    def _silent_for(self, reader: Reader, least: int) -> list[Host]:
        if max(self._ticks.values(), default=0) < least:
            return []
        names = sorted(name for name, ticks in self._ticks.items() if ticks >= least)
        return [host for name in names if (host := reader.get(Host, name)) and host.up]

    def _has_had_its_chance(self, reader: Reader, host: Host) -> bool:
        if host.is_awaited or claims.is_unheard(reader, host.name):
            # The store may have gone back, to a count that had since ended.
            return self.ticks_led >= DOWN_TICKS
        # Several short terms give it that time between them.
        return max(self.ticks_led, self._ticks[host.name] - DOWN_TICKS) >= FINDING_TICKS
