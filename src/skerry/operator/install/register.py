"""The operator's directory: the fleet's authorities, its map, and the machines that may enrol.

It stays with the operator. No node holds an authority's key, so a stolen node cannot admit another.
The map is changed here first and published to the fleet's directory afterwards.
"""

import contextlib
import secrets
import sqlite3
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from skerry.hubs.protocol import first_voters
from skerry.net.certificates import Authority, key_from_pem, key_to_pem
from skerry.net.slots import Move
from skerry.net.topology import Group, Identity, Topology
from skerry.node.care import keyring
from skerry.node.care.web_certificates import WebAuthority, new_web_key
from skerry.node.config import Tls
from skerry.node.private_files import make_private_directory, require_private, write_private
from skerry.operator.install.inventory import Inventory, Machine
from skerry.operator.install.new_groups import plan_additions, resized_hosts
from skerry.runtime.errors import Conflict, Invalid, NotFound

FORMAT_VERSION = 1
# 0.8.0 refuses such a register, as it would drop each parent from it.
WITH_HUBS = 2
LOCK_TIMEOUT_S = 30.0
_SCHEMA = f"""
CREATE TABLE groups (name TEXT PRIMARY KEY, body BLOB NOT NULL, published INTEGER NOT NULL);
CREATE TABLE machines (
    name TEXT PRIMARY KEY, body BLOB NOT NULL, founds INTEGER NOT NULL, enrolled_at REAL,
    token_hash BLOB UNIQUE, token_expires_at REAL
);
PRAGMA user_version = {FORMAT_VERSION};
"""
# Made on first use, as registers from earlier releases lack it and a copy may be read-only.
_FORMER = "CREATE TABLE IF NOT EXISTS former (name TEXT, version INT, PRIMARY KEY (name, version))"
_FOUNDERS = "CREATE TABLE IF NOT EXISTS founders (name TEXT PRIMARY KEY, members BLOB NOT NULL)"
_MOVES = "CREATE TABLE IF NOT EXISTS moves (body BLOB PRIMARY KEY)"
_NETWORKS = "CREATE TABLE IF NOT EXISTS networks (cidr TEXT PRIMARY KEY)"


class Register:
    def __init__(self, path: Path) -> None:
        if not (path / "register.db").is_file():
            raise NotFound(
                f"{path} holds no fleet. Name its directory with --fleet, "
                "or make one with `skerry fleet create`."
            )
        self.path = path
        self.tls = Tls(
            authorities=path / "authorities.crt",
            certificate=path / "operator.crt",
            key=path / "operator.key",
        )
        self.api_authority_file = path / "api-authority.crt"
        self.api_key_file = path / "api-authority.key"
        self.db = sqlite3.connect(
            path / "register.db", timeout=LOCK_TIMEOUT_S, isolation_level=None
        )
        try:
            (version,) = self.db.execute("PRAGMA user_version").fetchone()
        except sqlite3.DatabaseError as error:
            raise Invalid(f"Cannot read {path / 'register.db'}: {error}.") from None
        if version not in (FORMAT_VERSION, WITH_HUBS):
            raise Invalid(f"{path} has format {version}. Use the version of Skerry that wrote it.")

    @classmethod
    def create(cls, path: Path, inventory: Inventory) -> "Register":
        if path.exists() and any(path.iterdir()):
            raise Conflict(f"{path} is not empty. Nothing was changed. Name a new directory.")
        plan_additions([], [], inventory)  # A faulty inventory leaves nothing behind.
        make_private_directory(path).chmod(0o700)
        authority, operator_key = Authority.create(), Ed25519PrivateKey.generate()
        operator = Identity("operator", "", "operator")
        web_key, _ = new_web_key()
        for name, data in {
            "authority.key": key_to_pem(authority.key),
            "authority.crt": authority.certificate_pem,
            "authorities.crt": authority.certificate_pem,
            "operator.key": key_to_pem(operator_key),
            "operator.crt": authority.issue(operator, operator_key.public_key()),
            "api-authority.key": web_key,
            "api-authority.crt": WebAuthority(web_key).own_certificate(),
            "admin-password": secrets.token_hex(16).encode() + b"\n",
            "register.db": b"",
        }.items():
            write_private(path / name, data)
        with contextlib.closing(sqlite3.connect(path / "register.db")) as db:
            db.executescript(_SCHEMA)
        register = cls(path)
        register.add(inventory)
        return register

    def __enter__(self) -> "Register":
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        self.db.close()
        if isinstance(error, sqlite3.OperationalError):
            raise Conflict(f"Cannot use {self.path / 'register.db'}: {error}.") from error

    @property
    def authority(self) -> Authority:
        """Read each time, as `fleet serve` may run through a rotation."""
        certificate, key = self.path / "authority.crt", self.path / "authority.key"
        keyring.settle(certificate, key)  # A rotation may have been killed between the two.
        return Authority(key_from_pem(require_private(key).read_bytes()), certificate.read_bytes())

    @property
    def web_authority(self) -> WebAuthority:
        return WebAuthority(require_private(self.api_key_file).read_bytes())

    @property
    def backup_key_file(self) -> Path:
        """The first HTTPS authority's key, which is kept for this when that is replaced."""
        kept = self.path / "backups.key"
        return kept if kept.exists() else self.api_key_file

    @property
    def admin_password(self) -> str:
        """The first one; it is not updated when the admin changes it."""
        return require_private(self.path / "admin-password").read_text().strip()

    @contextlib.contextmanager
    def transaction(self) -> Iterator[None]:
        """All or nothing, and alone among the programs that have the register open. It nests."""
        if self.db.in_transaction:
            yield
            return
        with self.db:
            self.db.execute("BEGIN IMMEDIATE")
            yield

    # For the files beside the register, which an enrolment reads within its transaction.
    between_enrolments = transaction

    def add(self, inventory: Inventory) -> list[Machine]:
        """Add what is new in an inventory, and return its new machines."""
        with self.transaction():
            self.db.execute(_NETWORKS)
            networks = [cidr for (cidr,) in self.db.execute("SELECT cidr FROM networks")]
            groups, machines = plan_additions(self.groups(), self.machines(), inventory, networks)
            for group in groups:
                self.put_group(group)
            for machine in machines:
                self.put_machine(machine, founds=machine.role != "agent")
            for machine in resized_hosts(self.machines(), inventory):
                self.update_machine(machine)
        return machines

    def note_network(self, cidr: str) -> None:
        """A site may have been given it, so no later site's default network may overlap it."""
        with self.transaction():
            self.db.execute(_NETWORKS)
            self.db.execute("INSERT OR IGNORE INTO networks VALUES (?)", (cidr,))

    def note_moves(self, moves: Iterable[Move]) -> None:
        """So that commands find each home with no look-up, once its founding region is gone."""
        with self.transaction():
            self.db.execute(_MOVES)
            rows = [(msgspec.json.encode(move),) for move in moves]
            self.db.execute("DELETE FROM moves")
            self.db.executemany("INSERT OR IGNORE INTO moves VALUES (?)", rows)

    def moves(self) -> list[Move]:
        if not self.db.execute("SELECT 1 FROM sqlite_master WHERE name = 'moves'").fetchone():
            return []
        rows = self.db.execute("SELECT body FROM moves")
        return [msgspec.json.decode(body, type=Move) for (body,) in rows]

    def groups(self, *, unpublished: bool = False) -> list[Group]:
        rows = self.db.execute(
            "SELECT body FROM groups WHERE NOT (? AND published) ORDER BY rowid", (unpublished,)
        )
        return [msgspec.json.decode(body, type=Group) for (body,) in rows]

    def group(self, name: str) -> Group:
        if (group := self._find(name)) is None:
            raise NotFound(f"The fleet has no site or region {name}. See `skerry fleet list`.")
        return group

    def _find(self, name: str) -> Group | None:
        row = self.db.execute("SELECT body FROM groups WHERE name = ?", (name,)).fetchone()
        return msgspec.json.decode(row[0], type=Group) if row else None

    def put_group(self, group: Group) -> None:
        """Read the group within the same transaction. Saving an older one would undo a change."""
        with self.transaction():
            if (stored := self._find(group.name)) and stored.version > group.version:
                raise Conflict(
                    f"Another command has changed {group.name} meanwhile, so this step was not "
                    "taken. Run the command again."
                )
            # By the clock too, so that a register restored from its own backup still moves forward.
            group = replace(group, version=max(group.version + 1, int(time.time() * 1000)))
            has_enrolled = group.has_enough_keys or self._has_enrolled(group.name)
            group = replace(group, has_enrolled=has_enrolled)
            group = replace(group, awaits_start=self._awaits_start(group))
            group = replace(group, former_housings=self._former_housings(group))
            self._note_former_version(group.name)
            if group.parent:
                self.db.execute(f"PRAGMA user_version = {WITH_HUBS}")
            with contextlib.suppress(NotFound):
                self.founders(group.name)
            self.db.execute(
                "INSERT INTO groups VALUES (?, ?, 0) "
                "ON CONFLICT DO UPDATE SET body = excluded.body, published = 0",
                (group.name, msgspec.json.encode(group)),
            )

    def founders(self, name: str) -> list[str]:
        """The group's members before any change to it. Raft needs all to be told the same."""
        group = self.group(name)
        parents = Topology(filter(None, [self._find(group.parent)]))
        members = msgspec.json.encode(first_voters(parents, group))
        self.db.execute(_FOUNDERS)
        self.db.execute("INSERT OR IGNORE INTO founders VALUES (?, ?)", (name, members))
        row = self.db.execute("SELECT members FROM founders WHERE name = ?", (name,)).fetchone()
        return msgspec.json.decode(row[0], type=list[str])

    def _former_housings(self, group: Group) -> tuple[tuple[str, ...], ...]:
        if (old := self._find(group.name)) is None:
            return ()
        housings = {*old.former_housings, old.housing} - {group.housing}
        return tuple(sorted(housings)) if group.kind == "region" and old.is_enrolled else ()

    def _awaits_start(self, group: Group) -> bool:
        if group.kind != "region" or not group.is_enrolled:
            return False
        if (old := self._find(group.name)) and old.is_enrolled:
            return old.awaits_start and group.awaits_start
        # The import that first gives out parts checks that the regions enrolled by then run.
        return any(each.index_parts for each in (group, *self.groups()))

    def note_started(self, name: str) -> None:
        with self.transaction():
            if (region := self.group(name)).awaits_start:
                self.put_group(replace(region, awaits_start=False))

    def _has_enrolled(self, name: str) -> bool:
        group = self._find(name)
        return group is not None and group.is_enrolled and not self.is_taken_for_enrolled(group)

    def is_taken_for_enrolled(self, group: Group) -> bool:
        """Whether 0.5.0 left a map in which it counts, though most founders have yet to enrol."""
        if group.has_enrolled is not None or not group.is_enrolled or group.has_enough_keys:
            return False
        waiting = {name for (name,) in self.db.execute("SELECT name FROM machines WHERE founds")}
        return 2 * sum(member.name in waiting for member in group.members) > len(group.members)

    def _note_former_version(self, name: str) -> None:
        self.db.execute(_FORMER)
        row = self.db.execute("SELECT published FROM groups WHERE name = ?", (name,)).fetchone()
        if row and row[0]:
            self.db.execute("DELETE FROM former WHERE name = ?", (name,))
        version = self.group(name).version if row else 0
        self.db.execute("INSERT OR IGNORE INTO former VALUES (?, ?)", (name, version))

    def versions(self, name: str) -> set[int]:
        """The group's versions here, from the last published one on. A new group's begin at 0."""
        try:
            versions = {self.group(name).version}
        except NotFound:
            return set()
        if self.db.execute("SELECT 1 FROM sqlite_master WHERE name = 'former'").fetchone():
            query = "SELECT version FROM former JOIN groups USING (name) WHERE name = ?"
            rows = self.db.execute(f"{query} AND NOT published", (name,))
            versions.update(version for (version,) in rows)
        return versions

    def mark_published(self, groups: list[Group]) -> None:
        """A group that has changed again meanwhile stays unpublished."""
        with self.transaction():
            self.db.executemany(
                "UPDATE groups SET published = 1 WHERE name = ?",
                # Not by the stored text, which an earlier release wrote with fewer fields.
                [(group.name,) for group in groups if self.group(group.name) == group],
            )
            self.db.execute(_FORMER)
            self.db.execute(
                "DELETE FROM former WHERE name IN (SELECT name FROM groups WHERE published)"
            )

    def machines(self, *, unenrolled: bool = False) -> list[Machine]:
        rows = self.db.execute(
            "SELECT body FROM machines WHERE NOT ? OR enrolled_at IS NULL ORDER BY rowid",
            (unenrolled,),
        )
        return [msgspec.json.decode(body, type=Machine) for (body,) in rows]

    def enrolled_before(self, time_s: float) -> set[str]:
        rows = self.db.execute("SELECT name FROM machines WHERE enrolled_at < ?", (time_s,))
        return {name for (name,) in rows}

    def machine(self, name: str) -> Machine:
        row = self.db.execute("SELECT body FROM machines WHERE name = ?", (name,)).fetchone()
        if row is None:
            raise NotFound(f"The fleet has no machine {name}. See `skerry fleet list`.")
        return msgspec.json.decode(row[0], type=Machine)

    def put_machine(self, machine: Machine, *, founds: bool = False) -> None:
        """Await its enrolment. Only a new group's first members found it; later ones copy it.

        A founder stays one until it enrols, as it can have promised nothing before that.
        """
        self.db.execute(
            "INSERT OR REPLACE INTO machines (name, body, founds) "
            "VALUES (:name, :body, "
            ":founds OR EXISTS (SELECT 1 FROM machines WHERE name = :name AND founds))",
            {"name": machine.name, "body": msgspec.json.encode(machine), "founds": founds},
        )

    def update_machine(self, machine: Machine) -> None:
        """Change its details, and leave it enrolled."""
        body = msgspec.json.encode(machine)
        self.db.execute("UPDATE machines SET body = ? WHERE name = ?", (body, machine.name))

    def remove_machine(self, name: str) -> None:
        self.db.execute("DELETE FROM machines WHERE name = ?", (name,))
