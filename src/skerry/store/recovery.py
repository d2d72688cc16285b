"""How a replica that may have forgotten something earns the right to count again. No I/O.

A rolled-back disk passes its own checksums, so the evidence has to come from the others:

1. LEARN its latest incarnation from a recovery quorum, and add one.
2. ANNOUNCE that to a quorum. Each reply is a promise to ignore its earlier votes and
   acknowledgements, and gives a log position.
3. COPY a log at or past the best position, from the leader or else from whoever holds it.
4. SEAL: sync that log with a new epoch, and with the current term marked as voted in.

A recovery quorum is a majority of the voters among the others that are not recovering, or else
all the others, provided that no majority is known to be damaged. At a site with witnesses, they
must answer for any awaited replica that is silent. With them any majority will do, if together
they prove that it lacks nothing.

On an operator's word any majority will do, though the others may then know of terms that it has
not heard of. So the replica first leaps to a term past all of those, and never acts in one of them.
The leap dismisses the witnesses, who must first store that. If they all missed it, and this disk
later went back, they would show that the absent replica had missed nothing.

A hub's only voter is a quorum by itself, but first hears its parent's nodes. To do without one, it
leaps likewise, and stores where its log ended, for a later comparison.
"""

import math
from collections.abc import Callable, Iterable
from enum import Enum, auto
from random import Random

from skerry.store.messages import (
    LOSS_ACCEPTED,
    SMALL_COPY_BYTES,
    VOUCHED,
    Config,
    Copy,
    Fetch,
    Position,
    Stage,
    Survey,
    SurveyReply,
)
from skerry.store.stable import Stable
from skerry.store.timing import Timing
from skerry.store.witnesses.evidence import Proof, Survivor, proof_in
from skerry.store.witnesses.panel import Panel, in_force

WITHOUT_WITNESSES = "if that cannot be mended, see `skerry group vouch --without-witnesses`"


class Phase(Enum):
    LEARN = auto()
    ANNOUNCE = auto()
    COPY = auto()
    SEAL = auto()


class Recovery:
    def __init__(
        self,
        stable: Stable,
        timing: Timing,
        random: Random,
        panel: Panel,
        acquaintances: Callable[[], Iterable[str]],
        enter_term: Callable[[int, float], None],
        may_resume: Callable[["Recovery", float], bool],
        now: float,
    ) -> None:
        self._stable, self._timing, self._random = stable, timing, random
        self._acquaintances, self._enter_term = acquaintances, enter_term
        self._panel, self._may_resume = panel, may_resume
        # The replicas at its parent that a hub of one does without, once it has stopped waiting.
        self.given_up: set[str] | None = None
        self.phase = Phase.LEARN
        self.proof: Proof | None = None
        self._has_mark = False
        self._proven_since = math.inf
        # What an operator's word adds to the incarnations, should the word be needed.
        self._word: dict[str, int] = {}
        self._tells_witnesses, self._awaits_witnesses = True, False
        # A majority is recovering, so a commit may have been known only to disks that went back.
        self.is_unwitnessed = False
        self.source = ""
        self.target: Position = (0, 0)
        self._fetch_after, self._piece_bytes = 0, SMALL_COPY_BYTES
        self._progress_at = now
        stable.state.epoch = 0
        stable.is_dirty = True
        self._survey(Phase.LEARN, now)

    @property
    def accepts_entries(self) -> bool:
        return self.phase in (Phase.COPY, Phase.SEAL)

    @property
    def config(self) -> Config:
        """By the best log that it has heard of."""
        return self._best()[2]

    @property
    def heard(self) -> set[str]:
        return set(self._replies)

    @property
    def is_vouched_for(self) -> bool:
        return bool(self._word)

    def do_without(self, silent: set[str], term: int) -> None:
        self.given_up = silent | (self.given_up or set())
        self._stable.learn_incarnations({VOUCHED: term})
        self._enter_term(term, self._survey_began)

    def vouch(self, term: int, accepts_loss: bool, without_witnesses: bool = False) -> None:
        self._word[VOUCHED], self._tells_witnesses = term, not without_witnesses
        if accepts_loss:
            self._word[LOSS_ACCEPTED] = term

    def tick(self, now: float, has_leader: bool) -> None:
        self.deadline = now + self._timing.heartbeat_s
        if self.phase in (Phase.LEARN, Phase.ANNOUNCE):
            self._ask()
            self._conclude(now)
        elif self.phase is Phase.COPY and has_leader:
            self._progress_at = now
        elif self.phase is Phase.COPY and now - self._progress_at > 2 * self._timing.election_s[1]:
            self._survey(Phase.ANNOUNCE, now)
        elif self.phase is Phase.COPY:
            self._fetch()

    def hear(self, sender: str, reply: SurveyReply, now: float) -> None:
        if reply.nonce == self._nonce and not self.accepts_entries:
            self._replies[sender] = reply
            self._conclude(now)

    def hear_witness(self, now: float) -> None:
        if not self.accepts_entries:
            self._conclude(now)

    def forget(self, name: str, now: float) -> None:
        """`name` has a newer incarnation, so what it said before no longer binds it."""
        self._replies.pop(name, None)
        if name == self._stable.name and self.phase is not Phase.LEARN:
            self._stable.state.epoch = 0
            self._survey(Phase.LEARN, now)

    def awaits(self, copy: Copy) -> bool:
        return copy.nonce == self._nonce and self.phase is Phase.COPY and copy.last >= self.target

    def copy(self, copy: Copy, now: float) -> bool:
        """Take entries from the source. Returns whether its snapshot is needed first."""
        log = self._stable.log
        if copy.nonce != self._nonce or self.phase is not Phase.COPY:
            return False
        # Only a log at or past the target is sure to hold every committed entry.
        if copy.last < self.target:
            self._survey(Phase.ANNOUNCE, now)
            return False
        if not log.has(copy.after, copy.after_term):
            self._progress_at, self._fetch_after = now, 0
            return True
        agreed = log.merge(copy.after, copy.entries, copy.commit)
        self.seal_if_copied()
        if agreed > self._fetch_after and self.phase is Phase.COPY:
            # A piece that took longer than an election would end this copy, again and again.
            is_prompt = now - self._progress_at < self._timing.heartbeat_s
            larger = min(2 * self._piece_bytes, self._timing.copy_bytes)
            self._piece_bytes = larger if is_prompt else SMALL_COPY_BYTES
            self._progress_at, self._fetch_after = now, agreed
            self._fetch(self._piece_bytes)
        return False

    def seal_if_copied(self) -> None:
        stable = self._stable
        if self.phase is Phase.COPY and stable.log.position >= self.target:
            self.phase = Phase.SEAL
            stable.state.voted_for = stable.name
            stable.state.epoch = self._random.getrandbits(62) + 1
            stable.state.damaged, stable.state.stop_note = False, 0
            if self.source != stable.name:
                stable.state.unchecked = None
            if self.given_up is not None and not stable.state.unchecked:
                stable.state.unchecked = stable.log.position
            stable.is_dirty = True

    def explain(self) -> str:
        if self.accepts_entries:
            last = self._stable.log.last
            return f"copying the log from {self.source}: at {last} of {self.target[1]}"
        config = self._best()[2]
        if not (voters := config.voters):
            return "no replica that answers holds any data; only `init` or a restore makes a group"
        silent = [v for v in voters if v != self._stable.name and v not in self._replies]
        cause = (
            f"it restarted after a reboot or lost data, and needs to hear from {', '.join(silent)}"
            if silent
            else "most of the group's disks are empty or went back in time"
        )
        witnessing = in_force(config, self._stable.state)
        if self._awaits_witnesses and witnessing.seats:
            return (
                f"it is vouched for, and goes on once {witnessing.must_store} of its witnesses have"
                f" stored that, so start their agents ({self._panel.silent_hosts(witnessing)});"
                f" {WITHOUT_WITNESSES}"
            )
        if silent and witnessing.seats and self._panel.latest_since > witnessing.since:
            cause += f", as {self._panel.latest_host} says that the site has had later witnesses"
        elif silent and self._panel.testimony(witnessing) is not None:
            cause += ", as its witnesses cannot show that the others have every write"
        elif silent and self._panel.is_asking(witnessing):
            cause += f", or from its silent witnesses ({self._panel.silent_hosts(witnessing)})"
        return f"{cause}; if that cannot be mended, vouch for the disks with `skerry group vouch`"

    def _survey(self, phase: Phase, now: float) -> None:
        self.phase = phase
        self.deadline = now + self._timing.heartbeat_s
        self._nonce = self._random.getrandbits(63)
        self._replies: dict[str, SurveyReply] = {}
        self._survey_began = now
        self._panel.close()
        self._ask()

    def _ask(self) -> None:
        stable, state = self._stable, self._stable.state
        survey = Survey(state.term, state.incarnations, self._nonce, bool(state.stop_note))
        for name in dict.fromkeys((*self._best()[2].voters, *self._acquaintances())):
            if name != stable.name:
                stable.send(name, survey)

    def _fetch(self, most_bytes: int = SMALL_COPY_BYTES) -> None:
        """A repeat asks for little, as the last answer may still be on its way."""
        stable = self._stable
        after = max(self._fetch_after, stable.log.commit)
        state = stable.state
        fetch = Fetch(state.term, state.incarnations, self._nonce, after, most_bytes)
        stable.send(self.source, fetch)

    def _best(self) -> tuple[Position, str, Config]:
        log = self._stable.log
        heard = [(reply.last, name, reply.config) for name, reply in self._replies.items()]
        return max([(log.position, self._stable.name, log.config), *heard], key=lambda h: h[0])

    def _has_quorum(self, config: Config) -> bool:
        replies = [self._replies[name] for name in config.voters if name in self._replies]
        if sum(not reply.recovering for reply in replies) >= config.quorum:
            return True
        is_voter = self._stable.name in config.voters
        heard = len(replies) + is_voter
        damaged = sum(r.damaged for r in replies) + (is_voter and self._stable.state.damaged)
        return 0 < heard == len(config.voters) and damaged < config.quorum

    def _has_evidence(self, config: Config, now: float) -> bool:
        stable, state, panel = self._stable, self._stable.state, self._panel
        witnessing, heard = in_force(config, state), {stable.name, *self._replies}
        if self.phase is Phase.LEARN:
            self._has_mark = state.stopped_in == state.incarnations.get(stable.name, 0)
        left_out = panel.testimony(witnessing)
        if self._has_quorum(config) and (left_out is not None or heard >= set(witnessing.awaited)):
            return True
        if witnessing.stage is Stage.NAMED or len(heard & set(config.voters)) < config.quorum:
            return False
        if not panel.is_asking(witnessing):
            panel.ask(witnessing)
        if not (proof := self._prove(config, left_out)):
            return False
        # A replica that is only a moment late makes the proof needless, and a host may refute it.
        self._proven_since = min(self._proven_since, now)
        if now - self._proven_since >= self._timing.election_s[0]:
            self.proof = proof
        return self.proof is not None

    def _prove(self, config: Config, left_out: dict[str, int] | None) -> Proof | None:
        stable, own = self._stable, self._stable.log.config
        witnessing = in_force(config, stable.state)
        if stable.state.stop_note and self._panel.is_stored(witnessing):
            # With no reboot it has forgotten nothing, as after a kill. It only has to withdraw its
            # mark, and a recovery that would use that mark hears every witness.
            return "clean_stop"
        if left_out is None:
            return None
        if self._panel.latest_since > witnessing.since:
            return None  # A vouch dismissed these witnesses, and no survivor remembers it.
        survivors = {
            name: Survivor(reply.recovering, reply.damaged) for name, reply in self._replies.items()
        }
        survivors[stable.name] = Survivor(True, stable.state.damaged)
        # Its withdrawal may be known only to other members, or other witnesses.
        is_same = (own.voters, in_force(own, stable.state).since) == (
            config.voters,
            witnessing.since,
        )
        return proof_in(config, witnessing, survivors, left_out, self._has_mark and is_same)

    def _is_majority_recovering(self, best: Position, config: Config) -> bool:
        """Not counting a vouch, or a group that has yet to write since its founding or restore."""
        others = (self._replies.get(name) for name in config.voters)
        count = sum(bool(reply and reply.may_have_forgotten) for reply in others)
        count += self._stable.name in config.voters and not self._stable.state.stop_note
        return count >= config.quorum and best[0] != best[1] and not self._word

    def _has_vouched_quorum(self, config: Config, now: float) -> bool:
        heard = sum(name in self._replies or name == self._stable.name for name in config.voters)
        has_waited = now - self._survey_began >= self._timing.election_s[1]
        return (
            bool(self._word) and heard >= (config.quorum if has_waited else len(config.voters)) > 0
        )

    def _has_told_witnesses(self, config: Config) -> bool:
        witnessing = in_force(config, self._stable.state)
        must_tell = self._tells_witnesses and witnessing.stage is not Stage.NAMED
        self._awaits_witnesses = must_tell and not self._panel.dismiss(witnessing)
        return not self._awaits_witnesses

    def _leap(self, now: float) -> None:
        self._stable.learn_incarnations(self._word)
        if self._word[VOUCHED] > self._stable.state.term:
            self._enter_term(self._word[VOUCHED], now)

    def _conclude(self, now: float) -> None:
        if not self._may_resume(self, now - self._survey_began):
            return
        position, holder, config = self._best()
        if not self._has_evidence(config, now):
            if not (self._has_vouched_quorum(config, now) and self._has_told_witnesses(config)):
                return
            self._leap(now)
        stable = self._stable
        if self.phase is Phase.LEARN:
            self.is_unwitnessed = self._is_majority_recovering(position, config)
            latest = stable.state.incarnations.get(stable.name, 0)
            stable.learn_incarnations({stable.name: latest + 1})
            self._survey(Phase.ANNOUNCE, now)
            return
        self.phase, self.target, self.source = Phase.COPY, position, holder
        self._progress_at, self._fetch_after, self._piece_bytes = now, 0, SMALL_COPY_BYTES
        self.seal_if_copied()
        if self.phase is Phase.COPY:
            self._fetch()


def answer_survey(stable: Stable, asker: str, survey: Survey, is_recovering: bool) -> None:
    state, log = stable.state, stable.log
    reply = SurveyReply(
        state.term,
        state.incarnations,
        survey.nonce,
        log.position,
        log.config,
        is_recovering,
        state.damaged,
        heeds_witnesses=True,
        is_whole=bool(state.stop_note),
    )
    stable.promise(asker, reply)


def answer_fetch(stable: Stable, asker: str, fetch: Fetch) -> None:
    state, log = stable.state, stable.log
    after = min(max(fetch.after, log.base.index), log.last)
    # A replica that may need a snapshot first could not use any entries yet.
    entries = log.batch_after(after, fetch.most_bytes)[0] if fetch.after >= after else []
    copy = Copy(
        state.term,
        state.incarnations,
        fetch.nonce,
        after,
        log.term_at(after),
        entries,
        log.commit,
        log.position,
    )
    stable.send(asker, copy)
