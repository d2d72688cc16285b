"""A site's rights to one project's quota: the rules that keep the limit, at the site's end.

A site spends and pays only idle rights, and a payment is debited before it is sent. So trades make
no rights, though they can lose some. To find those, the ledger begins a new era and recounts: each
site states what it had traded as it entered, and from then on refuses the old era's payments.

A restored site has forgotten what it paid, so it keeps no rights and no pairs. Its servers are
`inherited`: they need no rights, and free none, until a recount has included them.

A site drops its totals with a deleted project, and a region's restore can bring that project back.
So once the project's record tells of a restore, no total from an earlier era is believed.
"""

import logging

from skerry.mapper import Reader, Transaction, replace
from skerry.models.directory import Project
from skerry.models.quota import (
    NOTHING,
    Appointment,
    Era,
    Keeps,
    KeptPayments,
    Pair,
    ReserveHolder,
    RetiredSites,
    Rights,
)
from skerry.models.size import Size
from skerry.quota.notes import Notice, Pay, Statement, are_totals

log = logging.getLogger(__name__)


def read_rights(reader: Reader, project_id: str) -> Rights:
    return _after_restores(reader, _stored(reader, project_id))


def last_restore(reader: Reader, project_id: str) -> int:
    """Of the project's region, as far as this group knows. Every later era has a higher number."""
    project = reader.get(Project, project_id)
    return project.restored_at if project else 0


def _stored(reader: Reader, project_id: str) -> Rights:
    rights = reader.get(Rights, project_id)
    return rights or Rights(project_id=project_id, incarnation=reader.restored_at)


def _after_restores(reader: Reader, rights: Rights) -> Rights:
    if rights.incarnation == reader.restored_at:
        return rights
    return Rights(
        project_id=rights.project_id,
        used=rights.used,
        inherited=rights.used,
        era=rights.era,
        incarnation=reader.restored_at,
        centre=rights.centre,
        was_covered=_stays_covered(reader, rights),
    )


def _stays_covered(reader: Reader, before: Rights) -> bool:
    kept, epochs = reader.get(KeptPayments, 0), (before.incarnation, reader.restored_at)
    was_covered = not before.inherited and (before.was_covered or not before.incarnation)
    return was_covered and kept is not None and (kept.former_restore, kept.restored_at) == epochs


def date_kept_payments(tx: Transaction) -> None:
    """For `Homes.before_leading`, so that no later restore of this state is taken for that one."""
    if (kept := tx.get(KeptPayments, 0)) and not kept.restored_at:
        tx.put(kept, restored_at=tx.restored_at)


def _debt(rights: Rights) -> Size:
    return (rights.burnt + rights.used).beyond(rights.minted + rights.traded + rights.inherited)


class Purse:
    """One project's rights, inside one transaction. Nothing is kept until `save`."""

    __slots__ = ("_saved", "_tx", "owes_statement", "rights")

    def __init__(self, tx: Transaction, project_id: str) -> None:
        self._tx, self._saved = tx, _stored(tx, project_id)
        self.rights = _after_restores(tx, self._saved)
        self.owes_statement = self.rights is not self._saved
        if self.owes_statement:
            self._drop_pairs()
            self.save()

    def save(self) -> None:
        if (rights := self.rights) is not self._saved:
            if rights.is_in_debt:
                rights = self._settle_debt(rights)
            self._saved = self.rights = self._tx.put(rights)

    def forget(self) -> None:
        self._drop_pairs()
        self._tx.delete(self.rights)
        self._tx.delete(ReserveHolder(project_id=self.rights.project_id))

    def release(self, size: Size) -> None:
        rights = self.rights
        self.rights = replace(
            rights, used=rights.used.beyond(size), inherited=rights.inherited.beyond(size)
        )
        self._drain()

    def inherit(self, size: Size) -> None:
        rights = self.rights
        used, inherited = rights.used + size, rights.inherited + size
        self.rights = replace(rights, used=used, inherited=inherited, was_covered=False)
        self.owes_statement = True

    def follow(self, era: Era, centre: Appointment) -> None:
        rights = self.rights
        if centre.stamp > rights.centre.stamp:
            rights = self.rights = replace(rights, centre=centre)
        if era.number > rights.era.number:
            if rights.incarnation and rights.keeps is Keeps.ALL and not rights.inherited:
                rights = replace(rights, was_covered=True)
            if rights.keeps is not Keeps.ALL and self._is_outdated():
                # The restored ledger has forgotten that the project is over its limit.
                rights = replace(rights, kept_before=rights.keeps)
            era = self._without_retired(era)
            self.rights = replace(rights, era=era, traded_before=rights.traded, declared=None)
            self._drain()

    def era_to_send(self) -> Era:
        era = self.rights.era
        kept = self._tx.get(RetiredSites, 0) if era.number and not era.retired else None
        return replace(era, retired=kept.names) if kept else era

    def _without_retired(self, era: Era) -> Era:
        """Every launch rewrites the rights."""
        if not era.retired:
            return era
        kept = self._tx.get(RetiredSites, 0) or RetiredSites()
        if not set(era.retired) <= set(kept.names):
            self._tx.put(replace(kept, names=tuple(sorted({*kept.names, *era.retired}))))
        return replace(era, retired=())

    def pay(self, payee: str, incarnation: int, amount: Size) -> Pay | None:
        pair, rights = self._pair(payee, incarnation), self.rights
        if pair is None or self._is_outdated():
            return None
        if amount := amount.at_least(NOTHING).at_most(rights.idle.beyond(rights.idle_reserve)):
            pair = self._tx.put(replace(pair, paid=pair.paid + amount))
            self.rights = replace(rights, traded=rights.traded - amount)
        return Pay(pair.paid, rights.incarnation, incarnation)

    def payments(self) -> list[tuple[str, Pay]]:
        """All that it has paid each site in this era. A payee takes only what it has missed."""
        rights = self.rights
        return [
            (pair.peer, Pay(pair.paid, rights.incarnation, pair.incarnation, is_repeat=True))
            for pair in self._tx.query(Pair).where(project_id=rights.project_id)
            if pair.paid and pair.era == rights.era.number
        ]

    def take(self, payer: str, era: Era, pay: Pay) -> Size:
        """Returns what was new in the payment."""
        rights = self.rights
        is_mine = (era.number, pay.payee_incarnation) == (rights.era.number, rights.incarnation)
        pair = self._pair(payer, pay.payer_incarnation) if is_mine else None
        if (
            pair is None
            or not are_totals(pay.total, rights.idle + pay.total)
            or self._is_outdated()
        ):
            return NOTHING
        if amount := pay.total.beyond(pair.received):
            self._tx.put(replace(pair, received=pair.received + amount))
            self.rights = replace(rights, traded=rights.traded + amount)
            self._drain()
        return amount

    def burn(self, amount: Size) -> None:
        rights = self.rights
        if amount := amount.at_least(NOTHING).at_most(rights.idle.beyond(rights.idle_reserve)):
            self.rights, self.owes_statement = replace(rights, burnt=rights.burnt + amount), True

    def hear(self, era: Era, notice: Notice) -> Size:
        """Returns what was newly minted."""
        rights = self.rights
        era = replace(era, retired=rights.era.retired)
        if era != rights.era or notice.incarnation != rights.incarnation or self._is_outdated():
            self.owes_statement = True
            return NOTHING
        amount = notice.minted.beyond(rights.minted)
        if notice.stamp > rights.heard:
            if bool(notice.reserve) != bool(rights.reserve):
                note = self._tx.put if notice.reserve else self._tx.delete
                note(ReserveHolder(project_id=rights.project_id))
            rights = replace(rights, heard=notice.stamp, reserve=notice.reserve)
            self._drop_pairs(before_era=notice.counted_era)
        if rights.kept_before is not Keeps.ALL and notice.counted_era == era.number:
            rights = replace(rights, kept_before=Keeps.ALL)
        if notice.spared:
            rights = replace(rights, spared=notice.spared, spared_in=era.number)
        if amount:
            rights = replace(rights, minted=rights.minted + amount)
        if notice.has_counted_site and (declared := rights.declared):
            rights = replace(
                rights,
                traded=rights.traded + declared,
                inherited=rights.inherited.beyond(declared),
                declared=NOTHING,
            )
        self.rights = rights
        self.owes_statement |= not (notice.is_counted and notice.burnt.covers(rights.burnt))
        self._drain()
        return amount

    def statement(self, knows_its_use: bool) -> Statement:
        rights, count = self.rights, None
        if knows_its_use and rights.declared is None:
            rights = self.rights = replace(rights, declared=rights.inherited)
        if rights.declared is not None:
            count = rights.traded_before + rights.declared
        earlier = self._tx.query(Pair).where(
            project_id=rights.project_id, era__lt=rights.era.number
        )
        return Statement(
            rights.incarnation,
            rights.minted,
            rights.burnt,
            count,
            payees=list(dict.fromkeys((p.peer, p.incarnation) for p in earlier if p.paid)),
            has_declared=bool(rights.declared),
            needs_recount=knows_its_use
            and not (rights.declared or NOTHING).covers(rights.inherited),
            traded=rights.traded + (rights.declared or NOTHING),
            awaits_recount=rights.kept_before is not Keeps.ALL,
        )

    def peers(self) -> list[str]:
        return [pair.peer for pair in self._tx.query(Pair).where(project_id=self.rights.project_id)]

    def _is_outdated(self) -> bool:
        """Its era began before the project's region was restored. The ledger will end it."""
        is_outdated = self.rights.era.number < last_restore(self._tx, self.rights.project_id)
        self.owes_statement |= is_outdated
        return is_outdated

    def _settle_debt(self, rights: Rights) -> Rights:
        """A debt that this transaction would make fails it, and nothing else.

        One that was already stored is inherited, so that deletes go on and a recount includes it.
        """
        if not _debt(self._saved).covers(debt := _debt(rights)):
            raise AssertionError(f"it would spend more than it holds: {rights}")
        log.error("a site had spent more quota than it held: %s", rights)
        self.owes_statement = True
        return replace(rights, inherited=rights.inherited + debt, was_covered=False)

    def _drain(self) -> None:
        """In this very transaction, or the next launch could spend past a lowered limit."""
        if (rights := self.rights).keeps is not Keeps.ALL:
            self.burn(rights.idle.beyond(rights.spared_now))

    def _pair(self, peer: str, incarnation: int) -> Pair | None:
        """None if the peer has been restored since that incarnation."""
        project_id, era = self.rights.project_id, self.rights.era.number
        pair = self._tx.get(Pair, project_id, era, peer)
        if pair is None or pair.incarnation < incarnation:
            return Pair(project_id=project_id, era=era, peer=peer, incarnation=incarnation)
        return pair if pair.incarnation == incarnation else None

    def _drop_pairs(self, before_era: int = 2**63 - 1) -> None:
        pairs = self._tx.query(Pair).where(project_id=self.rights.project_id, era__lt=before_era)
        for pair in pairs.all():
            self._tx.delete(pair)
