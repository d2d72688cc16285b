"""The leader's part: choosing the witnesses, and which replicas a commit waits for. No I/O.

Each step is an entry in the log, and the next is taken only once it has committed:

    witnesses:  NAMED -> ACTIVE -> ENDING -> others are NAMED
    a replica:  left out -> awaited -> in sync

Leaving a replica out cannot wait for a commit, as that replica is holding commits up. The witnesses
first store that its ticket is void.
"""

from msgspec.structs import replace

from skerry.store.leadership import MAX_LAG_TO_REJOIN, Leadership
from skerry.store.messages import EVERYBODY, Stage, Statement, Witnessing, node_of
from skerry.store.stable import Stable
from skerry.store.timing import Timing
from skerry.store.witnesses.panel import Panel, drawn, highest, host_of, in_force

# A recovery hears two that stored each note, so one that forgets is found out. With fewer than four
# seats, one rack of two would always hold all but one. Every poll lists them, hence the most.
STORED_BY, FEWEST_SEATS, MOST_SEATS = 2, 4, 60
# For each so many, one more stores a note, and so a recovery can do without one more dead host.
SEATS_A_SPARE = 12
# Enough to store a note. The leader notices their loss at once, and the others' within a minute.
WATCHFUL_SEATS = 6
# Of nodes at other sites, for a site with fewer hosts than that.
OUTSIDE_SEATS = 3
MIN_VOTERS = 3
# A server of a hub of two that returns later than this, and in a cut, must wait for the heal.
DEAD_AFTER_S = 10.0
NEXT_STEP_S = 0.02
# For this long a rack that has returned has no witness, and another may have them all.
SETTLE_S = 1.0
# By then a witness's poll of a node that lost power has timed out, and it has called again.
FINDING_S = 10.0
# A replica that is left out has delayed writes, so one that often does so waits longer.
FIRST_REJOIN_S = 1.0
LONGEST_REJOIN_S = 60.0
# An operator is told of a running replica that has been left out for this long.
LONG_OUT_S = 2 * LONGEST_REJOIN_S


def lacks_a_key(witnessing: Witnessing) -> bool:
    return bool(witnessing.seats) and not witnessing.key


def seats_for(hosts: list[str]) -> tuple[str, ...]:
    """Every host sits, as nothing tells which of them share a rack."""
    return tuple(sorted(drawn(hosts, MOST_SEATS))) if len(hosts) >= FEWEST_SEATS else ()


def storing_among(seats: tuple[str, ...]) -> int:
    return min(STORED_BY + len(seats) // SEATS_A_SPARE, WATCHFUL_SEATS) if seats else 0


def with_outsiders(hosts: list[str], outside: list[str], fewest_hosts: int) -> tuple[str, ...]:
    """Hosts that are enough to store a note sit too, so that a death in a cut holds nothing up."""
    if len(outside) < OUTSIDE_SEATS or len(hosts) < fewest_hosts:
        return ()
    return tuple(sorted(outside[:OUTSIDE_SEATS] + hosts * (len(hosts) >= STORED_BY)))


class Steward:
    def __init__(
        self, stable: Stable, timing: Timing, leadership: Leadership, panel: Panel, now: float
    ) -> None:
        self._stable, self._log, self._timing = stable, stable.log, timing
        self._leadership, self._panel = leadership, panel
        self._all_in_sync_at = self._present_since = now
        self._began_at, self._inherited = now, self._witnessing()
        # The first probe since it has wanted other witnesses, or 0.
        self._probe_before_end = 0
        self._present: list[str] = []
        # The latest hosts that were present, and their seats.
        self._seated: tuple[list[str], tuple[str, ...]] = [], ()
        # The latest voters, and whether one is at a hub's parent.
        self._judged: tuple[tuple[str, ...], bool] = (), False
        # Tickets that some witness holds to be void, perhaps on an earlier leader's word.
        self._void: dict[str, int] = {}
        # By each replica that was left out: the index of that, its wait, and when the wait ends.
        self._left: dict[str, tuple[int, float, float]] = {}

    def overhear(self, stored: Statement) -> None:
        if stored.since == self._witnessing().since and stored.left_out != self._void:
            self._void = highest(self._void, stored.left_out)

    def long_left_out(self, now: float) -> tuple[str, ...]:
        return self._left_out_though_heard() if now - self._all_in_sync_at > LONG_OUT_S else ()

    def lacks_hosts(self, now: float) -> bool:
        """Whether it wants witnesses from outside. Hosts that are only starting come first."""
        if self._judged[1]:
            return self._may_have_seats()
        if len(self._present) >= FEWEST_SEATS and not self._panel.outsiders:
            return False
        hosts = sum(host_of(seat) not in self._panel.outsiders for seat in self._present)
        is_short = self._panel.fewest_hosts <= hosts < FEWEST_SEATS
        return is_short and self._may_have_seats() and now - self._began_at > SETTLE_S

    def review(self, now: float) -> None:
        if not self._left_out_though_heard():
            self._all_in_sync_at = now
        if self._leadership.is_sealed:
            return
        self._leave_out(self._witnessing(), now)
        if self._log.config_is_committed and not self._leadership.successor:
            witnessing = self._witnessing()
            if (following := self._after(witnessing, now)) != witnessing:
                self._write(following, now)

    def _witnessing(self) -> Witnessing:
        return in_force(self._log.config, self._stable.state)

    def _left_out_though_heard(self) -> tuple[str, ...]:
        if not (in_sync := self._witnessing().in_sync):
            return ()
        silent = [f.name for f in self._leadership.followers.values() if not f.is_heard]
        return tuple(name for name in self._log.config.voters if name not in (*in_sync, *silent))

    def _write(self, witnessing: Witnessing, now: float) -> None:
        self._leadership.reconfigure(replace(self._log.config, witnessing=witnessing))
        self._leadership.review_at = now + NEXT_STEP_S
        self._leadership.count_syncs(now)

    def _leave_out(self, witnessing: Witnessing, now: float) -> None:
        panel, laggards = self._panel, self._leadership.laggards(now)
        asked = panel.question.left_out if panel.question and panel.is_asking(witnessing) else {}
        void = highest(self._void, asked)
        leaving = {
            name: ticket
            for name, ticket in witnessing.awaited.items()
            if name in laggards or ticket <= void.get(name, 0)
        }
        if leaving and leaving != asked:
            panel.ask(witnessing, leaving)
        elif leaving and panel.is_stored(witnessing):
            panel.close()
            awaited = {n: ticket for n, ticket in witnessing.awaited.items() if n not in leaving}
            in_sync = tuple(name for name in witnessing.in_sync if name in awaited)
            self._write(replace(witnessing, awaited=awaited, in_sync=in_sync), now)
            for name in leaving:
                _, wait_s, ended = self._left.get(name, (0, 0.0, now))
                wait_s = 2 * wait_s if now - ended < LONGEST_REJOIN_S else 0.0
                wait_s = min(max(wait_s, FIRST_REJOIN_S), LONGEST_REJOIN_S)
                self._left[name] = self._log.last, wait_s, now + wait_s

    def _after(self, witnessing: Witnessing, now: float) -> Witnessing:
        panel, seats = self._panel, self._choose_seats(witnessing, now)
        is_outdated = seats != witnessing.seats or lacks_a_key(witnessing)
        stored_by = storing_among(seats)
        is_outdated |= EVERYBODY in self._void or stored_by != witnessing.stored_by
        if witnessing.stage is Stage.ACTIVE:
            if is_outdated:
                return replace(witnessing, stage=Stage.ENDING) if self._may_end(now) else witnessing
            self._probe_before_end = 0
            ticket = max([self._log.last, *self._void.values()]) + 1
            awaited = dict.fromkeys(self._fit_to_await(now), ticket) | witnessing.awaited
            if not self._timing.awaits_all and len(awaited) > self._log.config.quorum:
                return replace(witnessing, stage=Stage.ENDING) if witnessing.awaited else witnessing
            return replace(witnessing, awaited=awaited, in_sync=tuple(sorted(witnessing.awaited)))
        if witnessing.stage is Stage.ENDING or is_outdated:
            self._void, key = {}, panel.new_key() if seats else b""
            since = self._leadership.term, self._log.last + 1
            return Witnessing(since, seats, key=key, stored_by=stored_by)
        if seats and not panel.is_asking(witnessing):
            panel.ask(witnessing)
        if panel.testimony(witnessing) is None:
            return witnessing
        return replace(witnessing, stage=Stage.ACTIVE)

    def _may_end(self, now: float) -> bool:
        """An end that cannot commit would only spoil the evidence that a recovery needs."""
        leadership = self._leadership
        if 0 < self._probe_before_end <= leadership.echoed_by_a_quorum():
            self._probe_before_end = 0
            return True
        probe = leadership.probe_everybody()
        if not self._probe_before_end:
            self._probe_before_end, leadership.review_at = probe, now + NEXT_STEP_S
        return False

    def _choose_seats(self, witnessing: Witnessing, now: float) -> tuple[str, ...]:
        present, seats = self._panel.present(now), witnessing.seats
        if present != self._present:
            self._present, self._present_since = present, now
        if not self._may_have_seats():
            return ()
        # Each change leaves a moment with no witnesses, so a whole set waits for hosts to settle.
        if seats and now - self._present_since < SETTLE_S and set(seats) <= set(present):
            return seats
        if self._expects_more_hosts(now):
            return ()
        if present != self._seated[0]:
            outside = [seat for seat in present if host_of(seat) in self._panel.outsiders]
            # No host reaches a voter at a hub's parent.
            hosts = [] if self._judged[1] else [seat for seat in present if seat not in outside]
            self._seated = (
                present,
                seats_for(hosts) or with_outsiders(hosts, outside, self._panel.fewest_hosts),
            )
        return self._seated[1]

    def _may_have_seats(self) -> bool:
        """A hub of two has them only while a server is dead. Writes then await its parent."""
        voters = self._log.config.voters
        if voters is not self._judged[0]:
            self._judged = voters, any(map(node_of, voters))
        if not self._judged[1]:
            return len(voters) >= MIN_VOTERS
        least_beats = 0 if self._witnessing().seats else DEAD_AFTER_S / self._timing.heartbeat_s
        return any(
            f.is_voter and not (f.is_live or node_of(f.name)) and f.silent_beats >= least_beats
            for f in self._leadership.followers.values()
        )

    def _expects_more_hosts(self, now: float) -> bool:
        """Those that are first back from a power cut may all be in one rack."""
        if now - self._began_at >= FINDING_S or not any(self._inherited.since):
            return False
        seated = set(map(host_of, self._inherited.seats))
        return not seated or not seated <= set(map(host_of, self._panel.present_until))

    def _fit_to_await(self, now: float) -> list[str]:
        log, leadership, fit = self._log, self._leadership, []
        synced = {f.name: f.match for f in leadership.successors() if not f.is_catching_up}
        if self._stable.name in log.config.voters:
            synced[self._stable.name] = log.durable
        for name, index in synced.items():
            left_at, _, waits_until = self._left.get(name, (leadership.first_index, 0.0, now))
            if now >= waits_until and index >= max(left_at, log.commit - MAX_LAG_TO_REJOIN):
                fit.append(name)
        return fit
