"""Uploads images while nodes fail, and reads each confirmed one back at any node."""

import asyncio
from random import Random

from skerry.lab.bench.client import Answer
from skerry.lab.bench.fleet import Fleet
from skerry.lab.chaos.habits import Habits
from skerry.lab.chaos.history import Tally
from skerry.lab.chaos.recorder import Account, Recorder

IMAGES = "/image/v2/images"
FIELDS = {"name": "chaos", "disk_format": "raw", "container_format": "bare"}
EVERY_S, READS_AN_UPLOAD = 1.0, 4
# Below the most that one project may have.
MOST_IMAGES = 150
LARGEST_BYTES = 150_000
LAST_TRIES = 30


class Uploader:
    def __init__(self, fleet: Fleet, account: Account, recorder: Recorder, habits: Habits) -> None:
        self._fleet, self._account, self._recorder, self._habits = fleet, account, recorder, habits
        self._random = Random()
        # With its data, once its upload is confirmed.
        self._images: dict[str, bytes] = {}

    async def upload_and_read(self) -> None:
        while not self._habits.is_ending:
            if len(self._images) < MOST_IMAGES:
                await self._upload()
            for _ in range(READS_AN_UPLOAD):
                if confirmed := [image_id for image_id, data in self._images.items() if data]:
                    await self._read(self._random.choice(confirmed[-READS_AN_UPLOAD:]))
                await self._habits.rest(EVERY_S)

    async def read_all_and_delete(self) -> None:
        """Once the faults have ended."""
        for image_id, data in self._images.items():
            tries_left = LAST_TRIES
            while data and not await self._read(image_id) and (tries_left := tries_left - 1):
                await asyncio.sleep(EVERY_S)
            self._tally(f"losses of image {image_id}", not tries_left)
            await self._call("DELETE", f"{IMAGES}/{image_id}")
        self._images.clear()

    async def _upload(self) -> None:
        if (made := await self._call("POST", IMAGES, FIELDS)).status == 201:
            image_id = made.json()["id"]
            data = b"\0" + self._random.randbytes(self._random.randrange(LARGEST_BYTES))
            answer = await self._call("PUT", f"{IMAGES}/{image_id}/file", data)
            self._images[image_id] = data if answer.status == 204 else b""

    async def _read(self, image_id: str) -> bool:
        answer = await self._call("GET", f"{IMAGES}/{image_id}/file")
        if is_definite := answer.status in (200, 204, 404):
            what = f"wrong downloads of {image_id} ({answer.status}, {self._recorder.now():.3f} s)"
            self._tally(what, answer.body != self._images[image_id])
        return is_definite

    async def _call(self, method: str, path: str, body: object = None) -> Answer:
        site = self._random.randrange(len(self._fleet.sites))
        endpoint = self._random.choice(self._fleet.endpoints[site])
        return await endpoint.call(method, path, self._account.token, body)

    def _tally(self, what: str, is_wrong: bool) -> None:
        self._recorder.events.add(Tally("durability", what, 0, int(is_wrong)))
