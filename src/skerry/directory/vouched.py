"""A region that was vouched for decides and logs nothing until `vouch_check.py` has asked."""

from skerry.mapper import Reader
from skerry.models.vouches import VouchCheck
from skerry.runtime.errors import Unavailable


def is_in_doubt(reader: Reader) -> bool:
    """A restore since the vouch has dealt with whatever was lost."""
    check = reader.query(VouchCheck).first()
    return check is not None and check.is_open and check.restored_at == reader.restored_at


def require_checked(reader: Reader) -> None:
    if is_in_doubt(reader):
        raise Unavailable(
            "The home region was vouched for, and is asking the other groups whether it has "
            "forgotten anything. Nothing was done. Try again shortly."
        )
