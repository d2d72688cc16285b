"""A server set, which the directory carries to every site, and its members at one site."""

from hashlib import blake2b
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from skerry.mapper import Record, model, replace
from skerry.models.directory import DirectoryRecord, Name, Properties, Tags, Text
from skerry.models.filters import DEFAULT_GROUP

MAX_SITES, MAX_PER_SITE, MAX_READY_S = 1000, 100, 3600

# Its members' names begin with it, and go on with their site's.
SetName = Annotated[str, Meta(min_length=1, max_length=100, pattern=r"\A[^\x00-\x1f\x7f-\x9f]*\Z")]
Sites = Annotated[tuple[Name, ...], Meta(max_length=MAX_SITES)]
PerSite = Annotated[int, Meta(ge=0, le=MAX_PER_SITE)]
MaxUnavailable = Annotated[int, Meta(ge=1, le=MAX_PER_SITE)]
ReadySeconds = Annotated[int, Meta(ge=0, le=MAX_READY_S)]

_encode_sorted = msgspec.msgpack.Encoder(order="sorted").encode


def essence_of(user_data: str | None) -> bytes:
    return blake2b("".join((user_data or "").split()).encode(), digest_size=8).digest()


class Hidden(Struct, frozen=True, array_like=True):
    """What a template says of its user data, where it is without it."""

    name: bytes
    essence: bytes
    # Those of the whole template.
    digest: bytes
    meaning: bytes


class Template(Struct, frozen=True, kw_only=True, omit_defaults=True):
    flavor_id: Text = ""
    image_id: Text = ""
    wants_address: bool = True
    # The name of each shared group, and the id of each of the project's own.
    security_groups: Annotated[tuple[Name, ...], Meta(max_length=16)] = ()
    key_name: Name | None = None
    # A copy, as a key pair is one user's and can be deleted.
    public_key: str | None = None
    user_data: str | None = None
    description: Text | None = None
    metadata: Properties = {}
    tags: Tags = ()
    config_drive: bool = False
    hidden: Hidden | None = None

    def user_data_name(self, set_id: str) -> bytes:
        """Empty if it has none."""
        if self.user_data:
            return blake2b((set_id + self.user_data).encode(), digest_size=16).digest()
        return self.hidden.name if self.hidden else b""

    def user_data_essence(self) -> bytes:
        return self.hidden.essence if self.hidden else essence_of(self.user_data)

    def without_user_data(self, set_id: str) -> "Template":
        digests = self.user_data_essence(), self.digest(), self.meaning()
        return replace(self, user_data=None, hidden=Hidden(self.user_data_name(set_id), *digests))

    def encoded(self) -> bytes:
        return _encode_sorted(self)

    def digest(self) -> bytes:
        """Members store it, so a release that changed it would roll every set."""
        if self.hidden:
            return self.hidden.digest
        return blake2b(self.encoded(), digest_size=8).digest()

    def meaning(self) -> bytes:
        """A digest that is the same for all templates that make the same server."""
        if self.hidden:
            return self.hidden.meaning
        return replace(
            self,
            security_groups=self.security_groups or (DEFAULT_GROUP,),
            user_data="".join((self.user_data or "").split()) or None,
            description=self.description or None,
            tags=tuple(sorted(self.tags)),
        ).digest()


class UsedKey(Struct, frozen=True, array_like=True):
    name: Name
    public_key: str
    owner: Name | None
    templates: tuple[bytes, ...]
    """The meaning of each that the set has had with this key, the latest first."""


@model("server_set", home="any", key=("id",), indexes=[("project_id",)])
class ServerSet(DirectoryRecord, kw_only=True, frozen=True):
    """Its id hashes to the project's home."""

    id: Name
    project_id: Name
    user_id: Name
    """Who last changed it. Servers are launched as that user, and only while they have access."""
    name: SetName
    sites: Sites = ()
    per_site: PerSite = 0
    template: Template = Template()
    max_unavailable: MaxUnavailable = 1
    min_ready_s: ReadySeconds = 10
    deleted: bool = False
    """Only this lets a site delete the members. A copy may lack a record for other reasons."""
    changed: int = 0
    """The sequence of its last change. A restore logs it again, but does not raise this."""
    created_at: int = 0
    updated_at: int = 0
    key_owner: Name | None = None
    """Whose key pair the template has a copy of. None if that is not known, as 0.7.0 kept none."""
    former_keys: tuple[UsedKey, ...] = ()
    """Those of its earlier templates, which servers may still have. The latest comes first."""
    former_sites: tuple[Name, ...] | None = None
    """Those that it has named and no longer does. None if that is not known, as up to 0.8.0."""

    def wanted_at(self, site: str) -> int:
        return self.per_site if site in self.sites else 0


@model("set_user_data", home="any", key=("project_id", "set_id", "name"), indexes=[("set_id",)])
class SetUserData(Record, kw_only=True, frozen=True):
    """At the project's region, and at the sites that the set names."""

    project_id: str
    set_id: str
    name: bytes
    text: str

    @classmethod
    def of(cls, wish: ServerSet) -> "SetUserData":
        name, text = wish.template.user_data_name(wish.id), wish.template.user_data or ""
        return cls(project_id=wish.project_id, set_id=wish.id, name=name, text=text)


@model("set_member", home="site", key=("set_id", "server_id"))
class SetMember(Record, kw_only=True, frozen=True):
    """It follows `Server.in_set`. An index would cost every server's writes."""

    set_id: str
    server_id: str
    filled: int = 0
    """How many of its present places the set has ever had filled here. 0 if that is not known."""
    history_at: int = 0
    """The site's latest restore after which its history was known to lack no action."""
