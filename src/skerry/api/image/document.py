"""An image as Glance shows it: one flat object, whose unknown members are free properties."""

from datetime import UTC, datetime
from typing import Any, Literal

import msgspec

from skerry.mapper import replace
from skerry.models.directory import (
    MAX_PROPERTIES,
    Count,
    Image,
    Location,
    Name,
    Properties,
    Sha256,
    Tags,
    Text,
    Visibility,
)
from skerry.runtime.errors import Conflict, Forbidden, Invalid, OverQuota

Json = dict[str, Any]

DiskFormat = Literal[
    "ami", "ari", "aki", "vhd", "vhdx", "vmdk", "raw", "qcow2", "vdi", "iso", "ploop"
]
ContainerFormat = Literal["ami", "ari", "aki", "bare", "ovf", "ova", "docker", "compressed"]
_NO_DATA = dict.fromkeys(("size", "virtual_size", "checksum", "os_hash_algo", "os_hash_value"))
# To a client these are properties: absent until they are set, and removable.
_OPTIONAL = ("skerry_location", "skerry_sha256")
_READ_ONLY = frozenset(
    [*_NO_DATA, "id", "status", "created_at", "updated_at", "self", "file", "schema", "locations"]
)


class Attributes(msgspec.Struct):
    """What a client may set, by Glance's names."""

    owner: Name
    name: Text | None = None
    visibility: Visibility = "shared"
    disk_format: DiskFormat | None = None
    container_format: ContainerFormat | None = None
    min_disk_gb: Count = msgspec.field(default=0, name="min_disk")
    min_ram_mb: Count = msgspec.field(default=0, name="min_ram")
    protected: bool = False
    hidden: bool = msgspec.field(default=False, name="os_hidden")
    tags: Tags = ()
    location: Location | None = msgspec.field(default=None, name="skerry_location")
    sha256: Sha256 | None = msgspec.field(default=None, name="skerry_sha256")


_ATTRIBUTES = {field.encode_name: field.name for field in msgspec.structs.fields(Attributes)}


class Operation(msgspec.Struct):
    """One step of Glance's subset of JSON Patch."""

    op: Literal["add", "replace", "remove"]
    path: str
    value: Any = None

    @property
    def name(self) -> str:
        return self.path[1:].replace("~1", "/").replace("~0", "~")


def read_patch(steps: list[Json]) -> list[Operation]:
    """Glance also takes an early draft's spelling: {"replace": "/name", "value": ...}."""
    for step in steps:
        for verb in ("add", "replace", "remove"):
            if verb in step and "op" not in step:
                step.update(op=verb, path=step[verb])
    try:
        return msgspec.convert(steps, list[Operation])
    except msgspec.ValidationError as error:
        raise Invalid(f"Invalid patch: {error}") from None


def schema() -> Json:
    """python-glanceclient refuses any view that does not fit it."""
    properties = msgspec.json.schema(Attributes)["$defs"]["Attributes"]["properties"]
    for name in sorted(_READ_ONLY - {"locations"}):
        kind = "integer" if name.endswith("size") else "string"
        properties[name] = {"type": ["null", kind], "readOnly": name != "id"}
    return {"name": "image", "properties": properties, "additionalProperties": {"type": "string"}}


def view(image: Image) -> Json:
    path = f"/v2/images/{image.id}"
    return {
        **_writable(image),
        **_of_data(image),
        "id": image.id,
        "status": image.shown_status,
        "created_at": _timestamp(image.created_at),
        "updated_at": _timestamp(image.updated_at),
        "self": path,
        "file": f"{path}/file",
        "schema": "/v2/schemas/image",
    }


def member(image: Image, name: str) -> Any:
    """One member of its view, or None."""
    if name == "status":
        return image.shown_status
    is_plain = name in _ATTRIBUTES or name == "id"
    return getattr(image, _ATTRIBUTES.get(name, name)) if is_plain else view(image).get(name)


def filled(image: Image, members: Json) -> Image:
    """The image with exactly these attributes and properties."""
    for name in members:
        _check_writable(name)
    free = {name: value for name, value in members.items() if name not in _ATTRIBUTES}
    try:
        attributes = msgspec.convert(members, Attributes)
        properties = msgspec.convert(free, Properties)
    except msgspec.ValidationError as error:
        raise Invalid(f"Invalid image attribute or property: {error}") from None
    attributes.tags = tuple(dict.fromkeys(attributes.tags))
    image = replace(image, awaits_data=image.awaits_data and not attributes.location)
    return replace(image, **msgspec.structs.asdict(attributes), properties=properties)


def with_properties(image: Image, properties: dict[str, str]) -> Image:
    """For Nova's metadata, which may set no attribute."""
    for name in properties:
        if name in _ATTRIBUTES or name in _READ_ONLY or name.startswith("os_glance"):
            raise Invalid(f"{name} is an attribute of an image, and cannot be set as metadata.")
    if len(properties) > MAX_PROPERTIES:
        raise OverQuota(f"An image may have at most {MAX_PROPERTIES} properties.")
    return replace(image, properties=properties)


def patched(image: Image, operations: list[Operation]) -> Image:
    members = _writable(image)
    for operation in operations:
        if not operation.path.startswith("/") or "/" in operation.path[1:]:
            raise Invalid("A patch path must name one member of the image, as in /name.")
        _check_writable(name := operation.name)
        if operation.op != "add" and name not in members:
            raise Conflict(f"The image has no property {name[:255]!r}.")
        if operation.op != "remove":
            members[name] = operation.value
        elif name in _ATTRIBUTES and name not in _OPTIONAL:
            raise Forbidden(f"The attribute {name} cannot be removed.")
        else:
            del members[name]
    return filled(image, members)


def _of_data(image: Image) -> Json:
    members, sha256 = _NO_DATA.copy(), image.sha256
    if file := image.file:
        members |= {"size": file.size, "virtual_size": file.virtual_size, "checksum": file.md5}
        sha256 = file.sha256
    return members | ({"os_hash_algo": "sha256", "os_hash_value": sha256} if sha256 else {})


def _writable(image: Image) -> Json:
    found = image.properties | {name: getattr(image, field) for name, field in _ATTRIBUTES.items()}
    return {name: value for name, value in found.items() if value or name not in _OPTIONAL}


def _check_writable(name: str) -> None:
    if name in _READ_ONLY or name.startswith("os_glance"):
        raise Forbidden(f"The attribute {name} is read-only.")


def _timestamp(at_ms: int) -> str:
    return datetime.fromtimestamp(at_ms // 1000, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
