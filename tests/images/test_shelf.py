"""A shelf on a real directory."""

import asyncio

from skerry.images.shelf import Shelf
from skerry.models.images import ImageFile
from skerry.runtime.disk import DirectoryDisk


def test_a_file_that_vanishes_under_a_running_node_can_be_stored_again(tmp_path):
    shelf, file = Shelf(DirectoryDisk(tmp_path)), ImageFile("image", 4, "", "")

    async def store_and_lose_twice():
        for _ in range(2):
            await shelf.write(file.name, 0, b"data")
            await shelf.seal(file)
            assert await shelf.read(file, 0, 1) == b"data"
            (tmp_path / file.name).unlink()
            assert await shelf.read(file, 0, 1) == b""
            assert not shelf.is_whole(file.name)

    asyncio.run(store_and_lose_twice())
