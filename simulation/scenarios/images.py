"""A tenant who uploads, stages, reads and deletes images, and must lose none of them."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass

from simulation.checks import Violation
from simulation.checks.records import Records
from simulation.fleet import Client, Reply
from simulation.fleet.images import IMAGES, begin_new_image, begin_upload, staging_url
from simulation.scenarios.load import NOT_SERVED, Load
from simulation.world import Pending
from skerry.images.shelf import BLOCK_BYTES

# A restore of a region may have undone the tenant's account.
UNDONE = (401,)


@dataclass
class _Stored:
    sha256: bytes
    made_at: float
    # The sites that had its file when it was confirmed.
    held_at: set[str]
    may_be_deleted: bool = False


class ImageOwner:
    def __init__(self, load: Load, records: Records, client: Client) -> None:
        self._load, self._records, self._client = load, records, client
        self._stored: dict[str, _Stored] = {}
        self.habits = {
            self._make: (3,),
            self._snapshot: (0, 2),
            self._download: (4,),
            self._stage: (0, 2),
            self._delete: (0, 1),
        }

    def unreadable(self) -> list[str]:
        """Once the fleet is calm, every image that was confirmed is whole at every site."""
        return [
            f"{image_id} at {site}: {reply.status} {reply.body[:200]!r}"
            for image_id, stored in self._stored.items()
            if not (self._may_be_gone(stored) or self._was_given_up(image_id, stored))
            for site in self._load.fleet.sites
            if not _is_right(reply := self._client.at(site).get(_file(image_id)), stored)
        ]

    def leftovers(self) -> list[str]:
        """Files of images that are gone."""
        fleet = self._load.fleet
        ids = {image_id for site in fleet.sites for image_id in self._files_at(site)}
        return [each for each in sorted(ids) if fleet.admin.get(f"{IMAGES}/{each}").status == 404]

    def _make(self) -> None:
        load, client = self._load, self._load.somewhere(self._client)

        def upload(made_at: float, reply: Reply) -> None:
            if reply.status == 201 and load.is_running:
                self._upload(reply.json["id"], made_at)

        load.follow("make an image", client, begin_new_image(client), (201, *UNDONE), upload)

    def _upload(self, image_id: str, made_at: float) -> None:
        load, client = self._load, self._load.somewhere(self._client)
        data = b"\0" + load.chance.randbytes(load.chance.choice((0, 3 * BLOCK_BYTES // 2)))

        def judge(pending: Pending[Reply]) -> None:
            """An upload has no deadline."""
            load.waiting -= 1
            if isinstance(pending.error, ConnectionError):
                return
            if (reply := pending.result()).status == 204:
                load.tally["images stored"] += 1
                held_at = {site for site in load.fleet.sites if image_id in self._files_at(site)}
                self._stored[image_id] = _Stored(hashlib.sha256(data).digest(), made_at, held_at)
            elif reply.status not in (404, 409, *UNDONE, *NOT_SERVED):
                raise Violation("only documented answers", f"an upload got {reply}")

        load.waiting += 1
        begin_upload(client, image_id, data).then(judge)

    def _snapshot(self) -> None:
        """The other checks see to it that the step ends, and leaves its server sound."""
        load, client = self._load, self._load.somewhere(self._client)
        own = [s.id for s in self._records.living.values() if s.project_id == client.project_id]
        if own:
            pending = client.begin_act(load.chance.choice(own), "createImage", {"name": "copy"})
            load.follow("snapshot", client, pending, (202, 404, 409, *UNDONE), lambda *_: None)

    def _download(self) -> None:
        def judge(image_id: str, reply: Reply) -> None:
            stored = self._stored[image_id]
            if reply.status == 200 and not _is_right(reply, stored):
                raise Violation("an image's data never changes", f"{image_id} came back altered")
            if reply.status in (204, 404) and not self._may_be_gone(stored):
                raise Violation("a confirmed image is kept", f"{image_id} got {reply}")

        self._send("GET", _file, (200, 204, 404), judge)

    def _stage(self) -> None:
        chance = self._load.chance
        method, site = (
            chance.choice(("PUT", "PUT", "DELETE")),
            chance.choice(self._load.fleet.sites),
        )
        self._send(method, lambda image_id: staging_url(image_id, site), (202, 204, 404, 409))

    def _delete(self) -> None:
        if image_id := self._send("DELETE", f"{IMAGES}/{{}}".format, (204, 404)):
            self._stored[image_id].may_be_deleted = True

    def _send(
        self,
        method: str,
        url_of: Callable[[str], str],
        statuses: tuple[int, ...],
        judge: Callable[[str, Reply], None] = lambda *_: None,
    ) -> str | None:
        if not self._stored:
            return None
        load, image_id = self._load, self._load.chance.choice(list(self._stored))
        client, url = load.somewhere(self._client), url_of(image_id)
        pending, statuses = client.begin(method, url), statuses + UNDONE
        load.follow(f"{method} {url}", client, pending, statuses, lambda _, r: judge(image_id, r))
        return image_id

    def _files_at(self, site: str) -> set[str]:
        names = (name for node in self._load.fleet.nodes(site) for name in node.drive.files)
        return {name.split(".")[1] for name in names if name.startswith("image.")}

    def _was_given_up(self, image_id: str, stored: _Stored) -> bool:
        """An image survives the loss of one. The last is retired only if the image is given up."""
        is_lost = len(stored.held_at) >= 2 and stored.held_at.isdisjoint(self._load.fleet.sites)
        return is_lost and image_id in self._records.images_given_up

    def _may_be_gone(self, stored: _Stored) -> bool:
        went_back = (self._records.went_back_at.get(name, -1) for name in self._load.fleet.regions)
        return stored.may_be_deleted or max(went_back) >= stored.made_at


def _file(image_id: str) -> str:
    return f"{IMAGES}/{image_id}/file"


def _is_right(reply: Reply, stored: _Stored) -> bool:
    return reply.status == 200 and hashlib.sha256(reply.body).digest() == stored.sha256
