"""A server keeps the properties that its image had when its guest was built, for its snapshots.

They can be large, and cost a launch's sender nothing, so servers with equal ones share a record.
"""

import hashlib

import msgspec

from skerry.directory.catalog import is_image_for
from skerry.mapper import Reader, Transaction
from skerry.models.directory import Image
from skerry.models.servers import BuiltFrom, ImageProperties, Server


def inherited_from(image: Image) -> dict[str, str]:
    """Without the clients' checksums of its data."""
    return {k: v for k, v in image.properties.items() if not k.startswith("owner_specified.")}


def keep(tx: Transaction, server: Server) -> None:
    """Its guest has a new disk. An image that it may no longer read adds nothing."""
    image = tx.get(Image, server.image_id)
    if not (image and is_image_for(server.project_id, image)):
        return
    forget(tx, server)
    if properties := inherited_from(image):
        digest = hashlib.sha256(msgspec.msgpack.encode(properties)).hexdigest()
        if tx.row(ImageProperties, digest) is None:
            tx.put(ImageProperties(digest=digest, properties=properties))
        tx.put(BuiltFrom(server_id=server.id, image_id=image.id, digest=digest))


def kept_by(reader: Reader, server: Server) -> dict[str, str] | None:
    built = reader.get(BuiltFrom, server.id)
    if built is None or built.image_id != server.image_id:
        return None
    kept = reader.get(ImageProperties, built.digest)
    return kept.properties if kept else None


def forget(tx: Transaction, server: Server) -> None:
    if built := tx.get(BuiltFrom, server.id):
        tx.delete(built)
        if tx.query(BuiltFrom).where(digest=built.digest).first() is None:
            tx.delete(ImageProperties(digest=built.digest, properties={}))
