"""Somebody who needs room removes the directory of images under a running node."""

import asyncio
import shutil

import pytest

from skerry.images import shelf as shelves
from skerry.models.images import ImageFile
from skerry.runtime.errors import Unavailable


def test_the_shelf_makes_it_again(tmp_path, monkeypatch):
    monkeypatch.setattr(shelves, "KEPT_FREE_BYTES", 0)
    shelf, file = shelves.Shelf.at(tmp_path / "images"), ImageFile("image", 4, "", "")

    async def store_and_lose_twice():
        for _ in range(2):
            shelf.require_room(4)
            await shelf.write(file.name, 0, b"data")
            await shelf.seal(file)
            assert await shelf.read(file, 0, 1) == b"data"
            shutil.rmtree(tmp_path / "images")
            assert not await shelf.still_has(file.name)

    asyncio.run(store_and_lose_twice())


def test_a_shelf_that_cannot_make_it_refuses(tmp_path):
    shelf = shelves.Shelf.at(tmp_path / "data" / "images")
    shutil.rmtree(tmp_path / "data")
    with pytest.raises(Unavailable, match="Its disk failed"):
        shelf.require_room(4)
