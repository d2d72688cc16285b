"""What earlier releases left in a copy of the directory."""

from functools import partial

from msgspec import Struct

from skerry.directory import log
from skerry.mapper import Homes, Record, Transaction, model, replace
from skerry.mapper.ages import some_of
from skerry.models.directory import LogEntry, LogPosition

ROWS_A_STEP = 200


@model("directory_former", home="site", key=("key", "sequence"), indexes=[("origin", "sequence")])
class _Former(Record, kw_only=True, frozen=True):
    """What a site showed in place of a change that was not confirmed."""

    key: bytes
    sequence: int
    origin: int
    value: bytes | None
    is_unknown: bool = False


@model("directory_signed", home="site", key=("origin", "settled", "sequence"))
class _SignedBatch(Record, kw_only=True, frozen=True):
    origin: int
    settled: int
    sequence: int
    since: int
    horizon: int
    statement: bytes
    credential: bytes
    proof: bytes
    bytes_before: int


@model("directory_replaced", home="region", key=("origin", "sequence"), indexes=[("replaced_at",)])
class _ReplacedEntry(Record, kw_only=True, frozen=True):
    origin: int
    sequence: int
    replaced_at: int
    kind: str
    key: bytes
    body: bytes | None


@model("directory_purge", home="any", key=("origin",))
class DuePurge(Record, kw_only=True, frozen=True):
    """A restored region's order to drop its old records, which 0.6.0 had yet to carry out."""

    origin: int
    sequence: int
    floor: int


@model("vouch_check", home="region", key=("origin",))
class VouchCheck(Record, kw_only=True, frozen=True):
    """While it was open, 0.6.0 was asking the fleet whether a vouch had been mistaken."""

    origin: int
    term: int
    restored_at: int
    sequence: int
    written: int
    is_open: bool


class Gap(Struct, frozen=True):
    sites: tuple[str, ...]


@model("directory_gaps", home="any", key=("origin",))
class Gaps(Record, kw_only=True, frozen=True):
    """The sites that a restore by 0.6.0 did without, and that may hold changes which it lost."""

    origin: int
    sequence: int
    gaps: tuple[Gap, ...]


def convert(homes: Homes) -> None:
    is_region = homes.rpc.identity.role == "region"
    homes.before_leading(partial(_convert, is_region))
    if is_region:
        homes.while_leading(partial(_check_repairs, homes))


def _convert(is_region: bool, tx: Transaction) -> None:
    unread: list[type[Record]] = [_ReplacedEntry] if is_region else [_Former, _SignedBatch]
    for kind in unread:
        for row in tx.query(kind).limit(ROWS_A_STEP).all():
            tx.delete(row)
    for due in tx.query(DuePurge).all():
        if due.sequence > log.position(tx, due.origin).settled:
            log.note_trim(tx, due.origin, due.sequence, forgotten=0)
        tx.delete(due)
    for held in tx.query(LogPosition).all():
        if held.whole_at != (held.settled, held.sequence, held.previewed):
            if not (moved := _made_whole(tx, held) if is_region else _rewound(held)):
                return
            log.move_to(tx, replace(moved, unconfirmed_after=None))
        elif held.unconfirmed_after is not None:
            tx.put(held, unconfirmed_after=None)


def _rewound(held: LogPosition) -> LogPosition:
    """A leader of 0.6.0 passed over the kinds that it did not know, so they are read again."""
    whole_to = held.whole_at[0]
    return replace(held, sequence=whole_to, settled=whole_to, horizon=held.reach, previewed=0)


def _made_whole(tx: Transaction, held: LogPosition) -> LogPosition | None:
    """A region has those in its log. None after a step that has not got to the end."""
    settled, *rest = held.whole_at
    after = tx.query(LogEntry).where(origin=held.origin, sequence__gt=settled)
    entries = after.limit(ROWS_A_STEP).all()
    for entry in tx.while_room(entries):
        kind, settled = log.KINDS.get(entry.kind), entry.sequence
        record = kind and tx.get(kind, *log.entry_key(entry))
        is_lacked = record.sequence < entry.sequence if record else entry.body is not None
        if kind and is_lacked and not log.is_superseded(tx, entry):
            log.store_record(tx, entry)
    if entries:
        tx.put(held, whole_at=(settled, -1, rest[-1]))
    return None if entries else held


async def _check_repairs(homes: Homes) -> None:
    local, origin = homes.local, homes.topology.group(homes.group).number
    check, held = local.get(VouchCheck, origin), local.get(Gaps, origin)
    awaited = {site for gap in held.gaps for site in gap.sites} if held else ()
    sites = [site.name for site in homes.topology.sites() if site.name in awaited]
    if held and sites and held.revision > local.restored_at:
        homes.replica.withdraw(
            f"0.6.0 restored {homes.group} without {some_of(sites)}, and only that release can "
            "take back what was confirmed there. With 0.6.0, wait for those sites to return, or "
            f"run `skerry group take-back {homes.group} --give-up SITE`. Then upgrade."
        )
    elif check and check.is_open and check.restored_at == local.restored_at:
        homes.replica.admit_loss("an earlier release had yet to check a vouch")
