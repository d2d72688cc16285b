import asyncio
import os

import pytest
from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.images import ImageCache
from skerry.runtime import real_runtime


@pytest.fixture
def cache(tmp_path):
    return tmp_path / "cache"


@pytest.fixture
def fetch(cache):
    """Each call is a new process's, with room for 25 bytes."""

    async def fetch_all(images):
        fetcher = ImageCache(real_runtime(), cache, 25)
        return (await asyncio.gather(*map(fetcher.fetch, images)))[0]

    return lambda *images: asyncio.run(fetch_all(images))


def held(cache):
    return sorted(path.read_bytes()[:1] for path in cache.iterdir())


def test_an_image_is_fetched_once(fetch, image_server):
    image = image_server.offer(b"a" * 10)
    assert fetch(image, image, image).read_bytes() == fetch(image).read_bytes() == b"a" * 10
    assert len(image_server.asked) == 1


def test_a_redirect_is_followed(fetch, image_server):
    image = image_server.offer(b"a")
    mirror = image_server.offer(b"", status=302, headers={"Location": image.location})
    assert fetch(replace(image, location=mirror.location)).read_bytes() == b"a"


def test_a_failure_names_its_cause_and_leaves_nothing(fetch, image_server, cache, tmp_path):
    offer = image_server.offer
    (tmp_path / "file").write_bytes(b"a")
    for image, cause in (
        (replace(offer(b"a"), sha256="0" * 64), "its checksum is ca9781"),
        (replace(offer(b"a"), location=(tmp_path / "file").as_uri()), "unknown url type"),
        (offer(b"b", status=404), "404"),
        (offer(b"c", headers={"Content-Length": 9}), "ended 8 bytes early"),
        (offer(b"d" * 26), "does not fit"),
        (offer(b"e" * 26, headers={}), "does not fit"),
    ):
        with pytest.raises(GuestFailure, match=cause):
            fetch(image)
        assert held(cache) == []


def test_a_full_disk_is_named_and_the_next_launch_tries_again(image_server, cache):
    async def story():
        fetcher, image = ImageCache(real_runtime(), cache, 25), image_server.offer(b"a")
        (cache / "download").symlink_to("/dev/full")
        with pytest.raises(GuestFailure, match="No space left"):
            await fetcher.fetch(image)
        await fetcher.fetch(image)

    asyncio.run(story())
    assert held(cache) == [b"a"]


def test_the_longest_unused_image_goes_first_and_one_in_use_never(fetch, image_server, cache):
    a, b, c, d = (image_server.offer(letter * 10) for letter in (b"a", b"b", b"c", b"d"))
    os.utime(fetch(a), (1, 1)), os.utime(fetch(b), (2, 2))
    fetch(a), fetch(c)
    assert held(cache) == [b"a", b"c"]
    os.link(fetch(a), cache.parent / "one guest's"), os.link(fetch(c), cache.parent / "another's")
    with pytest.raises(GuestFailure, match="beside the images that guests use"):
        fetch(d)
    assert held(cache) == [b"a", b"c"]
