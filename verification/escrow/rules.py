"""Each rule of the protocol, and the edit to the real code that takes it away."""

import inspect
import pkgutil
import textwrap
from typing import NamedTuple

from verification.escrow.pooled_refusals import LATE_ANSWERS, LATE_READINGS, SPOKEN_FOR, PooledRace
from verification.escrow.refusals import Race
from verification.escrow.rights import Bounds
from verification.escrow.stage import ENDLESS, FALSE, LEDGER, LOST, MADE, OVERSPENT, TAKEN

UNSAFE = OVERSPENT, MADE
STUCK = LOST, ENDLESS


class Rule(NamedTuple):
    name: str
    bounds: Bounds | Race | PooledRace
    breaks: tuple[str, ...]
    method: str
    text: str
    without: str

    def source(self):
        owner, name = self._place()
        method = vars(owner)[name]
        return textwrap.dedent(inspect.getsource(getattr(method, "fget", method)))

    def take_away(self):
        """For the rest of this process."""
        (owner, name), source, edited = self._place(), self.source(), {}
        assert source.count(self.text) == 1, f"{self.method} no longer says {self.text!r}"
        exec(source.replace(self.text, self.without), vars(inspect.getmodule(owner)), edited)
        if inspect.ismodule(owner):
            # Others have imported the function by its name.
            vars(owner)[name].__code__ = edited[name].__code__
        else:
            setattr(owner, name, edited[name])

    def _place(self):
        path, _, name = f"skerry.quota.{self.method}".rpartition(".")
        return pkgutil.resolve_name(path), name


TRADE = Bounds(recounts=1, launches=0)
LOWER = Bounds(limit=2, mints=2, launches=2, pays=0, limits=(1,), delays=0)
RESTORE = Bounds(restores=("a",), delays=0)
RESTORE_IDLE = Bounds(restores=("a",), launches=0)
AMNESIA = Bounds(restores=(LEDGER,), mints=2, recounts=1, launches=0)
RETIRE = Bounds(retirements="a", recounts=2, launches=0, delays=0)
REFILL = Bounds(limit=2, reserves="a", mints=2, pays=0, limits=(0, 2), delays=0)
REVIVE = Bounds(restores=(LEDGER,), is_revived=True, launches=0)
DEPOSITED = Bounds(restores=(LEDGER,), is_deposited=True, takes_back=True, launches=0, delays=0)
RACE = Race(censuses=2, changes=1, elections=0)
ROOM = Race(censuses=2, changes=2, elections=0, finds_room=True)

# fmt: off
RULES = [
    Rule("A payment is debited before it is sent", TRADE, UNSAFE,
         "rights.Purse.pay", "rights.traded - amount", "rights.traded"),
    Rule("A payment carries its pair's total", TRADE, UNSAFE,
         "rights.Purse.take", ".beyond(pair.received)", ""),
    Rule("A notice carries the total minted", TRADE, UNSAFE,
         "rights.Purse.hear", ".beyond(rights.minted)", ""),
    Rule("A payment is good only in its era", TRADE, UNSAFE,
         "rights.Purse.take", "(era.number,", "(rights.era.number,"),
    Rule("A site counts its trades as it entered the era", TRADE, UNSAFE + STUCK,
         "rights.Purse.statement", "rights.traded_before", "rights.traded"),
    Rule("Only a statement of this era counts", TRADE._replace(recounts=2, burns=1), UNSAFE,
         "ledger.Books.hear", "envelope.era", "self.ledger.era"),
    Rule("A recount asks whoever was paid", TRADE, UNSAFE,
         "ledger.Books._take_statement", "statement.payees if", "() if"),
    Rule("A recount waits for every site that it asks", TRADE, UNSAFE + STUCK,
         "ledger.Books._try_to_end_recount", "awaited.first()", "None"),
    Rule("A recount sets `out` anew", TRADE, STUCK,
         "ledger.Books._try_to_end_recount", "out=out", "out=ledger.out"),
    Rule("Pairs stay until their recount has ended", TRADE, UNSAFE,
         "rights.Purse.hear", "before_era=notice.counted_era", "before_era=era.number"),
    Rule("A lowered limit is enforced only after a recount", LOWER, UNSAFE,
         "ledger.Books._enforce", "Keeps.NOTHING and not ledger.is_counting", "Keeps.NOTHING"),
    Rule("Over the limit, a delete burns what it frees", LOWER, UNSAFE,
         "rights.Purse.release", "self._drain()", "pass"),
    Rule("Over the limit, reserves go too", LOWER._replace(reserves="a"), STUCK,
         "ledger.Books._enforce", "keeps if ledger.is_counting else Keeps.NOTHING", "keeps"),
    Rule("A reserve is filled before anything else is minted", REFILL, (TAKEN,),
         "ledger.Books._owed_to", "if held is None or", "if True or"),
    Rule("Sites burn idle rights while a reserve lacks them",
         REFILL._replace(limits=(0, 1)), (TAKEN,),
         "ledger.Books._enforce", "if unminted.covers(", "if True or unminted.covers("),
    Rule("What a reserve lacks outlives its site's restore",
         REFILL._replace(limits=(0, 1), restores=("a",), launches=0), (TAKEN,),
         "ledger.Books._meet", "account.held_lately", "None"),
    Rule("A restored site keeps no rights", RESTORE, UNSAFE,
         "rights.Purse.__init__", "_after_restores(tx, self._saved)",
         "replace(self._saved, incarnation=tx.restored_at) if "
         "self._saved.incarnation != tx.restored_at else self._saved"),
    Rule("A payment names the payee's incarnation", RESTORE._replace(restores=("b",)), UNSAFE,
         "rights.Purse.take", "pay.payee_incarnation)", "rights.incarnation)"),
    Rule("A notice names the site's incarnation", RESTORE, UNSAFE,
         "rights.Purse.hear", " or notice.incarnation != rights.incarnation", ""),
    Rule("Inherited use frees no rights", RESTORE, UNSAFE,
         "rights.Purse.release", "rights.inherited.beyond(size)", "rights.inherited"),
    Rule("A site counts only once it knows its guests", RESTORE, UNSAFE,
         "rights.Purse.statement", "if knows_its_use and rights", "if rights"),
    Rule("Inherited use is counted", RESTORE, UNSAFE,
         "rights.Purse.statement", " + rights.declared", ""),
    Rule("Inherited use gets rights only from an ended recount", RESTORE, UNSAFE,
         "rights.Purse.hear", "notice.has_counted_site and ", ""),
    Rule("A restored site makes the recount ask everybody", RESTORE_IDLE, UNSAFE,
         "ledger.Books._meet", "asks_everybody=True", ""),
    Rule("A payer names the incarnations that it paid",
         Bounds(restores=("b",), recounts=1, launches=0, delays=0), UNSAFE,
         "ledger.Books._take_statement", "self._meet(payee, incarnation)", "pass"),
    Rule("A restored ledger mints nothing until it has recounted", AMNESIA, UNSAFE,
         "ledger.Books._free", "self._has_forgotten or ", ""),
    Rule("A restored ledger asks everybody", AMNESIA, UNSAFE,
         "ledger.Books.__init__", "asks_everybody=True", ""),
    Rule("A restored ledger uses no era's number again", AMNESIA, UNSAFE + STUCK,
         "ledger.Books._begin_era", ", self._tx.revision, self._last_restore", ", 1"),
    Rule("A notice is good only in its era", AMNESIA, UNSAFE,
         "rights.Purse.hear", "era != rights.era or ", ""),
    Rule("A restored ledger learns from the site what it minted", AMNESIA, UNSAFE,
         "ledger.Books._take_statement", "minted.at_least(statement.minted)", "minted"),
    Rule("A project with no ledger row is new only if it has been through no restore",
         AMNESIA._replace(is_young=True), UNSAFE,
         "ledger.read_ledger", "not last_restore(reader, project_id)", "True"),
    Rule("A site believes no total from before the region's restore", REVIVE, UNSAFE,
         "rights.Purse._is_outdated", "return is_outdated", "return False"),
    Rule("A site enters no era of a restore that it has not heard of", REVIVE, UNSAFE,
         "holder._is_level", "if envelope.restored_at:", "if False:"),
    Rule("A restored ledger keeps no totals from its backup", REVIVE, UNSAFE,
         "ledger.Books.__init__", "for old in self._accounts():", "for old in ():"),
    Rule("A restored ledger believes no statement from before", REVIVE, UNSAFE,
         "ledger.Books._take_statement", "era.number < self._last_restore", "False"),
    Rule("A restored ledger counts twice",
         REVIVE._replace(restores=(LEDGER, "a"), delays=0), UNSAFE,
         "ledger.Books._try_to_end_recount", "ledger.counted_era < self._forgot_at", "False"),
    Rule("A site goes on burning until the restored ledger has counted",
         Bounds(restores=(LEDGER,), limits=(0,), takes_back=True, pays=0, delays=0), UNSAFE,
         "rights.Purse.follow", "kept_before=rights.keeps", ""),
    Rule("A site keeps a deleted project's totals while its ledger is deposited",
         DEPOSITED._replace(is_revived=True), UNSAFE + STUCK,
         "holder.Holder.wake", "self._site.may_forget(project_id)", "True"),
    Rule("A ledger that had yet to recount is not taken back",
         DEPOSITED._replace(restores=(LEDGER, LEDGER), sites="a"), UNSAFE,
         "deposited.take_back", "ledger.incarnation < epoch or ", ""),
    Rule("A ledger that has recounted is not replaced by its copy",
         DEPOSITED._replace(pays=0), UNSAFE,
         "deposited.take_back", " or (own and _has_decided(tx, own))", ""),
    Rule("A retired site is written off", RETIRE, STUCK,
         "ledger.Books._is_lost", "return site", "return False and site"),
    Rule("A retired payee makes the recount ask everybody",
         RETIRE._replace(sites="abc", retirements="b", pays=2, recounts=1), UNSAFE,
         "ledger.Books._try_to_end_recount", "self._is_lost(a.site)", "a.site in era.retired"),
    Rule("A retired site enters no later era", RETIRE, UNSAFE,
         "ledger.Books._begin_era", "self._atlas.retired()",
         "tuple(filter(self._atlas.is_retired, sites))"),
    Rule("A census takes no answer to an earlier one", RACE, (FALSE,),
         "census.Census.hear", "if round_.number <= answer.census:", "if True:"),
    Rule("A late answer counts only for the rounds that have ended", RACE, (FALSE,),
         "census.Census.hear", "if round_.number <=", "if is_late or round_.number <="),
    Rule("A census speaks only for asks that came before it", RACE, (FALSE,),
         "census.Census._give_verdicts", "is_hopeless=is_hopeless,", "ticket=asker.ask.ticket,"),
    Rule("A ticket in an answer waits for the next census", ROOM, (FALSE,),
         "census.Census._give_verdicts", "is_hopeless=is_hopeless,",
         "ticket=asker.ticket or verdict.ticket,"),
    Rule("A site's peak counts only for the launches that were waiting", ROOM, (FALSE,),
         "census.Census._judge_again", "is_pursued=True", "ticket=asker.ticket"),
    Rule("A verdict spares later launches", RACE, (FALSE,),
         "waiting.Line.judge", " if w.ticket <= verdict.ticket", ""),
    Rule("A new line has new tickets", Race(censuses=1, changes=1, elections=1), (FALSE,),
         "waiting.Line.begin", "random.getrandbits(61)", "0"),
    Rule("A depot's verdict spares launches that it heard of later", SPOKEN_FOR, (FALSE,),
         "waiting.Line.judge", "ticket=t,", "ticket=t + 1,"),
    Rule("A customer does not add its own use to a depot's verdict", SPOKEN_FOR, (FALSE,),
         "waiting.Line.judge", "NOTHING if verdict.is_whole else ", ""),
    Rule("A depot takes no reading for an earlier count", LATE_READINGS, (FALSE,),
         "pools.depot.Depot.take_reading", "self._relayed.get(reading.census)",
         "next(iter(self._relayed.values()), None)"),
    Rule("A census takes no depot's readings for an earlier one", LATE_ANSWERS, (FALSE,),
         "census.Census._take_readings", " if r.number <= answer.census", ""),
]
# fmt: on
