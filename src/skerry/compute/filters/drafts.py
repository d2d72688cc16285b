"""What a replica has worked out for one machine. Only noted projects are looked at again."""

import asyncio
import hashlib
import math
from collections.abc import Callable

import msgspec

from skerry.compute.attachments import addresses
from skerry.compute.claims import is_unheard
from skerry.compute.filters.machine import MachineFilters, Part
from skerry.compute.filters.project import ProjectFilters
from skerry.compute.filters.protocol import FilterNews, FilterPoll, all_of
from skerry.mapper import Reader
from skerry.models.filters import Filters
from skerry.models.hosts import Claim, Host


def bearing_of(claim: Claim | None) -> object:
    """All that filters depend on in a claim, at a site that has not gone back."""
    if claim is None or claim.guest is None:
        return None
    return claim.guest.project_id, claim.guest.address, claim.tombstone, claim.unknown


class Draft:
    def __init__(self, hosts: list[str]) -> None:
        self.hosts, self.has_news = hosts, asyncio.Event()
        self.digest, self.asked_at = b"", -math.inf
        # If not, the host may keep routers of which the news says nothing.
        self.is_whole = True
        # What every part rests on. All are worked out again when it changes.
        self.basis: object = None
        self.machine: MachineFilters | None = None
        self.parts: dict[str, Part] = {}
        # By project, and then by host and server. Only their bearing is kept current.
        self.claims: dict[str, dict[tuple[str, str], Claim]] = {}
        self._barred: dict[str, list[str]] = {}
        self._has_old_claims, self._noted = True, set[str]()
        # Of its last answer: the tag, and each part's digest.
        self.tag: int | None = None
        self._sent: dict[str, bytes] = {}

    def note(self, project_id: str, server_id: str = "") -> None:
        """With a server, only if that is here."""
        claims = self.claims.get(project_id)
        if claims and not (server_id and all((h, server_id) not in claims for h in self.hosts)):
            self._noted.add(project_id)
            self.has_news.set()

    def note_claim(self, before: Claim | None, after: Claim | None) -> None:
        if before and before.guest:
            self.note(key := before.guest.project_id)
            self.claims.get(key, {}).pop((before.host, before.server_id), None)
            if not self.claims.get(key, True):
                del self.claims[key]
        if after and after.guest:
            key = after.guest.project_id
            self.claims.setdefault(key, {})[after.host, after.server_id] = after
            self.note(key)

    def note_all(self) -> None:
        self.basis = None
        self.has_news.set()

    def begin_again(self, basis: object, machine: MachineFilters) -> None:
        self.basis, self.machine, self._has_old_claims = basis, machine, True
        self._noted |= {"", *self.claims}

    def update(self, reader: Reader, project_of: Callable[[str], ProjectFilters]) -> set[str]:
        """Gives the projects that it has looked at."""
        self.has_news.clear()
        if not self._noted:
            return set()
        if self._has_old_claims:
            self.claims, self._has_old_claims = {}, False
            for host in self.hosts:
                for claim in reader.query(Claim).where(host=host):
                    self.note_claim(None, claim)
            self.has_news.clear()
        noted, self._noted = self._noted, set()
        unheard = (reader.row(Host, host) and is_unheard(reader, host) for host in self.hosts)
        self.is_whole = not (reader.restored_at and any(unheard))
        if not self.is_whole:
            self.basis = None
        for key in sorted(noted):
            earlier = self.parts.pop(key, None)
            self._barred.pop(key, None)
            if key in self.claims:
                self._work_out(reader, project_of(key), earlier)
        digests = sorted((key, part.digest) for key, part in self.parts.items())
        self.digest = hashlib.sha256(msgspec.msgpack.encode((digests, self._all_barred()))).digest()
        return noted & self.claims.keys()

    def _work_out(self, reader: Reader, project: ProjectFilters, earlier: Part | None) -> None:
        """A host keeps the ports that it has of a guest that is neither given any nor barred."""
        assert self.machine is not None
        key, barred, wirings = project.project_id, [], []
        for _, claim in sorted(self.claims[key].items()):
            address = claim.guest and claim.guest.address
            wiring = project.servers.get(claim.server_id)
            has_address = addresses.is_held_for(reader, address or "", claim.server_id)
            if claim.tombstone or ((address or claim.unknown) and not has_address):
                barred.append(claim.server_id)
            elif claim.unknown:
                continue
            elif _is_from_backup(reader, claim):
                self.is_whole = False
            elif wiring is None:
                barred.append(claim.server_id)
            elif project.knows(wiring):
                wirings.append(wiring)
            else:
                self.is_whole = False
        if barred:
            self._barred[key] = barred
        if wirings:
            self.parts[key] = self.machine.part(project, wirings, earlier)
        # What it lacks may come by rows that nobody watches.
        if len(wirings) < len(self.claims[key]) or project.is_unsure or reader.restored_at:
            self._noted.add(key)

    def _all_barred(self) -> list[str]:
        return sorted(server_id for each in self._barred.values() for server_id in each)

    def answer(self, poll: FilterPoll, tag: int) -> FilterNews:
        barred, parts = frozenset(self._all_barred()), self.parts
        if poll.tag is None:
            return FilterNews(
                all_of(parts[key].filters for key in sorted(parts)), barred, self.digest
            )
        held = self._sent if poll.tag == self.tag else {}
        news = {k: None if held.get(k) == p.digest else p.filters for k, p in sorted(parts.items())}
        self.tag, self._sent = tag, {key: part.digest for key, part in parts.items()}
        return FilterNews(Filters(), barred, self.digest, news, tag)


def _is_from_backup(reader: Reader, claim: Claim) -> bool:
    """Then its host may know of a later change of groups, and keeps the port that it has."""
    return claim.revision <= reader.restored_at and is_unheard(reader, claim.host)
