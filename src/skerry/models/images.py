"""What an image's record says of data that the fleet itself keeps."""

from typing import Annotated

from msgspec import Meta, Struct

from skerry.mapper import Record, model

DEFAULT_LIMIT_MB = 100 << 10
MAX_IMAGE_BYTES = 1 << 40
# Each change to an image is copied to every site, with all of these names.
MAX_STAGED_SITES = 500

Sha256 = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
Md5 = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]
Ticket = Annotated[str, Meta(pattern=r"^[0-9a-f]{16}\Z")]
# The image's id, its upload's ticket, and one try at that upload. A name never has two contents.
FILE_NAME = r"^image\.[0-9a-f-]{36}\.[0-9a-f]{16}\.[0-9a-f]{8}"
FileName = Annotated[str, Meta(pattern=FILE_NAME + r"\Z")]


class Upload(Struct, frozen=True, array_like=True):
    """The only upload that may still give its image data. A later one replaces it."""

    ticket: Ticket
    site: Annotated[str, Meta(max_length=255)]
    # For a snapshot, whose image is deleted if it fails.
    server_id: Annotated[str, Meta(max_length=36)] = ""


class ImageFile(Struct, frozen=True, array_like=True):
    name: FileName
    size: Annotated[int, Meta(gt=0, le=MAX_IMAGE_BYTES)]
    sha256: Sha256
    # Glance's `checksum`. Nothing here relies on it.
    md5: Md5
    # Of the disk that a guest sees.
    virtual_size: Annotated[int, Meta(ge=0)] = 0


@model("image_voucher", home="site", key=("image_id", "user_id"))
class ImageVoucher(Record, kw_only=True, frozen=True):
    """That user launched a private image here. See `images/vouchers.py`."""

    image_id: str
    user_id: str
    sealed_token: dict[bytes, bytes]


def stem_of(file_name: str) -> str:
    return file_name.rpartition(".")[0]


def image_id_of(file_name: str) -> str:
    return file_name.split(".")[1]
