"""What a region of 0.6.0 may have left half done when it was upgraded."""

from functools import partial

from skerry.mapper import Homes, Record, model


@model("vouch_check", home="region", key=("origin",))
class VouchCheck(Record, kw_only=True, frozen=True):
    """While it was open, the region was asking the fleet whether a vouch had been mistaken."""

    origin: int
    term: int
    restored_at: int
    sequence: int
    written: int
    is_open: bool


def migrate_region(homes: Homes) -> None:
    homes.while_leading(partial(_take_open_vouch_for_a_loss, homes))


async def _take_open_vouch_for_a_loss(homes: Homes) -> None:
    check = homes.local.query(VouchCheck).first()
    if check and check.is_open and check.restored_at == homes.local.restored_at:
        homes.replica.admit_loss("an earlier release had yet to check a vouch")
