"""Records that are homed in one region and copied to every other group of the fleet.

A record's home is the region that owns the hash slot of the first field of its key.

The limits on the fields are checked wherever a record is decoded, its home included. No index here
is unique: copies from different homes arrive in any order, so names are settled by `NameClaim`.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from skerry.mapper import Record, model
from skerry.models.images import MAX_STAGED_SITES, ImageFile, Upload
from skerry.models.images import Sha256 as Sha256
from skerry.models.size import Size
from skerry.net.topology import Group

MAX_PROPERTIES = 128
MAX_TAGS = 80
MAX_FLAVOR_ACCESS = 5000
# Cluster API makes a failure domain of each, and a cluster may have 100.
MAX_PROJECT_SITES = 100

Role = Literal["admin", "manager", "member", "reader"]
ROLES: tuple[Role, ...] = ("admin", "manager", "member", "reader")
"""Strongest first; each implies those after it."""

Name = Annotated[str, Meta(min_length=1, max_length=255)]
Text = Annotated[str, Meta(max_length=255)]
LongText = Annotated[str, Meta(max_length=65535)]
Count = Annotated[int, Meta(ge=0, le=2**31 - 1)]
Tags = Annotated[tuple[Name, ...], Meta(max_length=MAX_TAGS)]
Properties = Annotated[dict[Name, Text], Meta(max_length=MAX_PROPERTIES)]
# With no user or password, as everyone who sees the image sees this.
Location = Annotated[str, Meta(max_length=2048, pattern=r"^https?://[\w.:\[\]-]+/[!-~]*\Z")]
Visibility = Literal["public", "community", "shared", "private"]
Stamps = tuple[tuple[str, int], ...]
"""Nothing reads it. It keeps the place of a field that 0.6.0 stored."""


class DirectoryRecord(Record, kw_only=True, frozen=True):
    sequence: int = 0
    """The place of its last change in its home's log. Unlike `revision`, equal in every copy."""

    @property
    def unique_name(self) -> str | None:
        """The name that no other record of its kind may have."""
        return None


class SecretHash(Struct, frozen=True, array_like=True):
    """An scrypt digest, with 2**cost as its work factor."""

    cost: Annotated[int, Meta(ge=1, le=17)]
    salt: Annotated[bytes, Meta(max_length=32)]
    digest: Annotated[bytes, Meta(max_length=32)]
    login_key: Annotated[bytes, Meta(max_length=32)] = b""
    """The public half of the key that signs its logins. A secret that was set before version 0.7.0
    has none until its next login."""
    is_random: bool = False
    """It is too long to guess, so any site may hold its hash."""
    hidden_by: Annotated[str, Meta(max_length=16)] = ""
    """The SaltKey without which `salt` is of no use, if any."""

    def is_same(self, other: "SecretHash | None") -> bool:
        """Whether or not either has its login key, or is hidden."""
        return other is not None and self.digest == other.digest


@model("salt_key", home="region", key=("id",))
class SaltKey(Record, kw_only=True, frozen=True):
    """It hides the salts of admins' passwords. Regions pass it to each other, and to no site."""

    id: Annotated[str, Meta(min_length=1, max_length=16)]
    secret: bytes


@model("project", home="any", key=("id",), indexes=[("name",)])
class Project(DirectoryRecord, kw_only=True, frozen=True):
    id: Name
    name: Name
    description: LongText = ""
    enabled: bool = True
    tags: Tags = ()
    tokens_from: int = 0
    """Tokens issued from a state older than this sequence are void."""
    limit: Size | None = None
    """A copy of its ledger's, for a cut site to show and for a restored ledger to take back."""
    restored_at: int = 0
    """The latest restore of its region that it has been through."""
    reserves: tuple[tuple[str, Size], ...] = ()
    reserves_era: int = 0
    """Its ledger's as they were in that era, for a restored ledger to take back."""
    security_group_serial: Count = 0
    """How often its default security group has been deleted, and made again with a new id."""
    stamps: Stamps = ()
    image_limit_mb: Annotated[int, Meta(ge=-1)] | None = None
    """For the data of its images. None is the default, and -1 is no limit."""
    endings: tuple[Name, ...] = ()
    """The ids of the Endings that its home has carried out."""
    sites: Annotated[tuple[Name, ...], Meta(max_length=MAX_PROJECT_SITES)] = ()
    """The only zones that it is shown, and that are chosen for it. With none, all are."""

    @property
    def unique_name(self) -> str:
        return self.name


@model("quota_class", home="any", key=("id",))
class QuotaClass(DirectoryRecord, kw_only=True, frozen=True):
    """The limits that a new project begins with. There is one, and it is never deleted."""

    id: Name
    limit: Size
    stamps: Stamps = ()


@model("user", home="any", key=("id",), indexes=[("name",)])
class User(DirectoryRecord, kw_only=True, frozen=True):
    id: Name
    name: Name
    password: SecretHash | None = None
    enabled: bool = True
    email: Text | None = None
    description: LongText | None = None
    default_project_id: Name | None = None
    tokens_from: int = 0
    stamps: Stamps = ()
    endings: tuple[Name, ...] = ()
    disabled_at: int = 0
    """The last sequence at which it was disabled, which ended its application credentials."""

    @property
    def unique_name(self) -> str:
        return self.name


@model("grant", home="any", key=("project_id", "user_id"), indexes=[("user_id",)])
class Grant(DirectoryRecord, kw_only=True, frozen=True):
    """The roles that one user was given in one project."""

    project_id: Name
    user_id: Name
    roles: Annotated[tuple[Role, ...], Meta(min_length=1, max_length=len(ROLES))]
    tokens_from: int = 0
    demoted_at: int = 0
    """When a role was last lost, if before `tokens_from`, as 0.6.0 could leave it."""
    stamps: Stamps = ()
    endings: tuple[Name, ...] = ()

    def has_ended(self, made_at: int, role: Role) -> bool:
        """Whether a credential that was made then, with that role, went with a lost role."""
        is_held = any(ROLES.index(held) <= ROLES.index(role) for held in self.roles)
        return made_at < (self.demoted_at if is_held and self.demoted_at else self.tokens_from)


@model("credential", home="any", key=("id",), indexes=[("user_id",)])
class ApplicationCredential(DirectoryRecord, kw_only=True, frozen=True):
    """A secret that logs in as a user, in one project. Its id hashes to the user's home."""

    id: Name
    user_id: Name
    project_id: Name
    name: Name
    role: Role
    secret: SecretHash
    description: LongText | None = None
    expires_at_us: int | None = None
    unrestricted: bool = False
    project_sequence: int = 0
    """That of the token which made it, so a later loss of a role shows. 0 before version 0.6.0."""
    named_roles: Annotated[tuple[Role, ...], Meta(max_length=len(ROLES))] = ()
    """As its maker listed them, if at all. They are only shown, and `role` is what counts."""
    stamps: Stamps = ()
    trustee_id: Text = ""
    """It is a Keystone trust: nobody has its secret, and that user logs in with it instead."""
    acts_as_trustee: bool = False
    """The trust has no impersonation."""


@model("revocation", home="any", key=("user_id", "audit_id"))
class Revocation(DirectoryRecord, kw_only=True, frozen=True):
    """Voids the token with this audit id, and the tokens made from it.

    Past a user's limit, one record stands for many tokens, as `directory/revocations.py` explains.
    """

    user_id: Name
    audit_id: Name
    expires_at: int
    stamps: Stamps = ()
    credential_id: Text | None = None
    """Of the token's login: empty for a password's, and None if a node of 0.6.0 revoked it."""
    tick: int = 0
    """The count of its home's Tick when it was stored."""
    shared_by: tuple[tuple[Name, int], ...] = ()
    """The latest audit ids that it stands for, each with the sequence of its revocation."""
    logins_from: int = 0
    """It also voids every token of its share that logged in before its home reached this."""
    tick_id: Text = ""
    """The Tick of that count. After a move, its user's home may count by another."""


@model("tick", home="any", key=("id",))
class Tick(DirectoryRecord, kw_only=True, frozen=True):
    """Time as a region's monotonic clocks have counted it, by which its users' tokens end."""

    id: Name
    count: int = 0
    # The latest format that every group of the fleet is known to use. See models/formats.py.
    format: int = 0


@model("flavor", home="any", key=("id",), indexes=[("name",)])
class Flavor(DirectoryRecord, kw_only=True, frozen=True):
    id: Name
    name: Name
    vcpus: Annotated[int, Meta(ge=1, le=2**31 - 1)]
    ram_mb: Annotated[int, Meta(ge=1, le=2**31 - 1)]
    disk_gb: Count
    ephemeral_gb: Count = 0
    swap_mb: Count = 0
    rxtx_factor: float = 1.0
    description: LongText | None = None
    is_public: bool = True
    access: Annotated[tuple[Name, ...], Meta(max_length=MAX_FLAVOR_ACCESS)] = ()
    """The projects that may use it when it is not public."""
    extra_specs: Properties = field(default_factory=dict)
    deleted: bool = False
    """A deleted flavor frees its name but can still be shown by id, as in Nova."""
    stamps: Stamps = ()

    @property
    def unique_name(self) -> str | None:
        return None if self.deleted else self.name


@model("image", home="any", key=("id",), indexes=[("owner",)])
class Image(DirectoryRecord, kw_only=True, frozen=True):
    """A catalog entry. Its data is at `location`, or else the fleet keeps it as `file`."""

    id: Name
    name: Text | None = None
    owner: Name
    visibility: Visibility = "shared"
    status: Literal["active", "deactivated"] = "active"
    disk_format: Text | None = None
    container_format: Text | None = None
    min_disk_gb: Count = 0
    min_ram_mb: Count = 0
    protected: bool = False
    hidden: bool = False
    tags: Tags = ()
    properties: Properties = field(default_factory=dict)
    created_at: int = 0
    updated_at: int = 0
    location: Location | None = None
    sha256: Sha256 | None = None
    stamps: Stamps = ()
    awaits_data: bool = False
    """Without this, an image with no data is a name that only fake hosts boot."""
    upload: Upload | None = None
    file: ImageFile | None = None
    keepers: tuple[Name, ...] = ()
    """The sites that keep its file for as long as it exists."""
    staged_at: Annotated[tuple[Name, ...], Meta(max_length=MAX_STAGED_SITES)] = ()
    first_try: Text = ""
    """Nothing reads this. It keeps its place, as 0.8.0 stored it."""
    readers: tuple[int, ...] | None = None
    """The numbers of the other sites that may read its file. None for any (`images/readers.py`)."""
    made_through: Text = ""
    """Nothing reads this. It keeps its place, as 0.8.0 stored it."""
    unasked: tuple[int, ...] | None = ()
    """The sites that may read it only until they have said whether they need it. None for all."""

    @property
    def shown_status(self) -> str:
        return "saving" if self.upload else "queued" if self.awaits_data else self.status

    @property
    def upload_stem(self) -> str:
        """How the names of its upload's files begin."""
        return f"image.{self.id}.{self.upload.ticket}" if self.upload else ""

    @property
    def sites(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(self.keepers + self.staged_at))

    @property
    def charged_bytes(self) -> int:
        return self.file.size * (1 + len(self.staged_at)) if self.file else 0


@model("key_pair", home="any", key=("user_id", "name"))
class KeyPair(DirectoryRecord, kw_only=True, frozen=True):
    user_id: Name
    name: Name
    type: Literal["ssh", "x509"] = "ssh"
    public_key: Annotated[str, Meta(max_length=16384)]
    fingerprint: Text
    created_at: int = 0
    stamps: Stamps = ()
    number: int = 0
    """Its first sequence, which clients know as its id, once a restore has logged it again."""


@model("server_group", home="any", key=("id",), indexes=[("project_id",)])
class ServerGroup(DirectoryRecord, kw_only=True, frozen=True):
    """A placement policy. Its id hashes to the project's home."""

    id: Name
    project_id: Name
    user_id: Name
    name: Name
    policy: Literal["affinity", "anti-affinity", "soft-affinity", "soft-anti-affinity"]
    max_server_per_host: Count | None = None
    created_at: int = 0
    stamps: Stamps = ()


@model("membership", home="any", key=("name",))
class Membership(DirectoryRecord, kw_only=True, frozen=True):
    """A site or region as it is now; it overrides the fleet map."""

    name: Name
    group: Group
    has_opened: bool = False
    """The site's own word that it is about to serve. It is never taken back."""

    @property
    def unique_name(self) -> str:
        return f"{self.group.kind} number {self.group.number}"


@model("opening", home="site", key=("site",))
class Opening(Record, kw_only=True, frozen=True):
    """Every region knows that this site serves."""

    site: str


@model("directory_entry", home="region", key=("kind", "key"), indexes=[("origin", "sequence")])
class LogEntry(Record, kw_only=True, frozen=True):
    """The last change to one record: together, a compacted log for each origin."""

    kind: str
    key: bytes
    origin: int
    """The number of the record's home."""
    sequence: int
    body: bytes | None
    """The encoded record, or None once it is deleted."""


@model("directory_own", home="region", key=("sequence",), indexes=[("kind", "key")])
class OwnEntry(Record, kw_only=True, frozen=True):
    """This region's own log, as its trustees store it. Those past its position wait for them."""

    sequence: int
    kind: str
    key: bytes
    body: bytes | None


class Tail(Struct, frozen=True, array_like=True):
    """The digest of a log's entries after a sequence, as `recovery/deposits/seals.py` makes it."""

    since: int
    digest: tuple[bytes, bytes, int]


@model("directory_mark", home="region", key=("origin",))
class Mark(Record, kw_only=True, frozen=True):
    """A home's signed word that its log is confirmed this far, and has exactly these entries."""

    origin: int
    through: int
    floor: int
    """A copy that is not settled this far may lack deletions that the log no longer has."""
    forgotten: int
    tails: tuple[Tail, ...]
    """The longest first, which is the whole log."""
    is_whole: bool
    """The region's OwnEntry rows have every change that it has confirmed."""
    credential: bytes = b""
    proof: bytes = b""


@model("directory_position", home="any", key=("origin",))
class LogPosition(Record, kw_only=True, frozen=True):
    """How much of one region's log this group holds."""

    origin: int
    sequence: int = 0
    settled: int = 0
    """A record made at or before this sequence is either here or deleted."""
    previewed: int = 0
    """The urgent entries up to this sequence have come, ahead of the others."""
    horizon: int = 0
    """How far its sources had got. It may have skipped an entry that had moved as far as that."""
    unconfirmed_after: int | None = None
    """Only a leader of 0.8.0 sets this, and `upgrades/directory.py` clears it."""
    whole_at: tuple[int, int, int] = (0, 0, 0)
    """`settled`, `sequence` and `previewed` again. A leader of 0.6.0 moved only those."""

    @property
    def reach(self) -> int:
        return max(self.sequence, self.previewed)


@model("directory_early", home="any", key=("kind", "key"), indexes=[("origin", "sequence")])
class EarlyEntry(Record, kw_only=True, frozen=True):
    """A LogEntry that was applied ahead of its turn. It is kept until that turn has come."""

    kind: str
    key: bytes
    origin: int
    sequence: int
    body: bytes | None


@model("directory_trim", home="any", key=("origin",))
class LogTrim(Record, kw_only=True, frozen=True):
    """Deletions up to this sequence may be missing from what this group has of a region's log."""

    origin: int
    floor: int
    swept_to: bytes = b""
    """Up to this key of the store, it has dropped the records that those deletions ended."""
    forgotten: int | None = None
    """The last deletion that was trimmed, if not `floor`, which a restore raises too."""
    missed: int = 0
    """The last one that was trimmed before this copy had heard of it, even in a preview."""


@model("directory_cascade", home="region", key=("user_id", "project_id"))
class DueCascade(Record, kw_only=True, frozen=True):
    """This user's grant changed at `sequence`, and what that ends has yet to be erased.

    With no project, the user was deleted or disabled. With no user, the project was deleted.
    """

    user_id: str
    project_id: str
    sequence: int


@model("directory_rollback", home="site", key=("restored_at",))
class Rollback(Record, kw_only=True, frozen=True):
    """A site's latest restore, which took its copy back to the backup's."""

    restored_at: int
    has_caught_up: bool = False


@model("name_claim", home="region", key=("kind", "name"))
class NameClaim(Record, kw_only=True, frozen=True):
    """The only record that may take a name; kept by the region that owns the name's hash slot."""

    kind: str
    name: str
    owner_id: str
    basis: int
    """The owner's version when it claimed. It takes the name only from exactly that version."""


@model("directory_restore", home="region", key=("restored_at",))
class Republication(Record, kw_only=True, frozen=True):
    """How far a region is in making every copy agree with it again, after one restore."""

    restored_at: int
    floor: int
    """Every record that the region still has is logged again, above this sequence."""
    is_done: bool = False
