"""What an image's home checks about data that the fleet keeps, and the quota of its bytes."""

from skerry.directory.placement import home_of
from skerry.mapper import Reader, replace
from skerry.models.directory import Image, Project
from skerry.models.images import DEFAULT_LIMIT_MB
from skerry.models.labels import require_filterable, require_removable
from skerry.net.topology import Topology
from skerry.runtime.errors import Conflict, Forbidden, Invalid, TooLarge

DISK_FORMATS = ("qcow2", "raw")


def limit_mb(reader: Reader, project_id: str) -> int:
    """-1 for none."""
    project = reader.get(Project, project_id)
    chosen = project.image_limit_mb if project else None
    return DEFAULT_LIMIT_MB if chosen is None else chosen


def used_bytes(reader: Reader, project_id: str) -> int:
    return sum(image.charged_bytes for image in reader.query(Image).where(owner=project_id))


def free_bytes(reader: Reader, project_id: str) -> float:
    limit = limit_mb(reader, project_id)
    return float("inf") if limit < 0 else (limit << 20) - used_bytes(reader, project_id)


def over_quota(reader: Reader, project_id: str) -> TooLarge:
    """Glance answers 413."""
    used_mb = used_bytes(reader, project_id) / (1 << 20)
    return TooLarge(
        f"Quota exceeded: the project's images may take {limit_mb(reader, project_id)} MiB, and "
        f"take {used_mb:.1f} already. Nothing was stored. Delete or unstage an image first."
    )


def check_growth(reader: Reader, topology: Topology, before: Image | None, after: Image) -> None:
    held = before.charged_bytes if before and before.owner == after.owner else 0
    if after.charged_bytes > held:
        check_is_counted(topology, after)
        if after.charged_bytes - held > free_bytes(reader, after.owner):
            raise over_quota(reader, after.owner)


def check_is_counted(topology: Topology, image: Image) -> None:
    """The sum is exact only if one region decides on all of a project's data."""
    if home_of(topology, image.id) is not home_of(topology, image.owner):
        raise Conflict(
            "The image's id belongs to another region than its project, which could not count its "
            "data. Nothing was done. Upload the data to a new image of that project, with no id."
        )


def as_stored(reader: Reader, topology: Topology, before: Image | None, after: Image) -> Image:
    """Sites launch a shared image unrecorded, so any may read it until it is closed again."""
    _check_edit(reader, topology, before, after)
    require_removable(after.tags, before.tags if before else ())
    if before or not (after.upload and after.upload.server_id):  # A snapshot inherits its base's.
        require_removable(after.properties, before.properties if before else ())
        require_filterable(after.properties, before.properties if before else ())
    if before is None or after.visibility in ("public", "community"):
        return replace(after, readers=None, unasked=())
    return replace(after, readers=before.readers, unasked=before.unasked)


def _check_edit(reader: Reader, topology: Topology, before: Image | None, after: Image) -> None:
    """Only the site that took an upload gives an image its file (`images/settling.py`)."""
    if (after.file, after.keepers) != ((before.file, before.keepers) if before else (None, ())):
        raise Forbidden("An image's data cannot be changed. Make a new image.")
    if before and (before.file or before.upload) and _formats(before) != _formats(after):
        raise Forbidden("The formats of an image cannot be changed once it is given data.")
    if (after.file or after.upload) and after.location:
        raise Conflict("An image cannot have both uploaded data and a skerry_location.")
    if after.file and (after.upload or after.awaits_data):
        raise Conflict("The image has its data already, which cannot be replaced.")
    if after.staged_at and not after.file:
        raise Conflict("Only an image whose data was uploaded, or a snapshot, can be staged here.")
    if after.upload:
        check_is_counted(topology, after)
        if after.disk_format not in DISK_FORMATS or after.container_format != "bare":
            raise Invalid(
                "An image with data needs a disk_format of qcow2 or raw, and the container_format "
                "bare. Nothing was stored. Set both, and convert any other file with qemu-img."
            )
    check_growth(reader, topology, before, after)


def _formats(image: Image) -> tuple[str | None, str | None]:
    return image.disk_format, image.container_format
