import asyncio
import os
import threading
from functools import partial

import pytest
from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt import patience
from skerry.agent.libvirt.downloads import Chunk
from skerry.agent.libvirt.images import PARTIAL, ImageCache
from skerry.models.images import ImageFile
from skerry.runtime import real_runtime
from skerry.runtime.errors import NotFound


@pytest.fixture
def cache(tmp_path):
    return tmp_path / "cache"


@pytest.fixture
def fetch(cache):
    """Each call is a new process's, with room for 25 bytes."""

    async def fetch_all(images):
        fetcher = ImageCache(real_runtime(), cache, 25)
        return (await asyncio.gather(*(fetched(fetcher, image) for image in images)))[0]

    return lambda *images: asyncio.run(fetch_all(images))


async def fetched(fetcher, image):
    async with fetcher.holding(image) as path:
        return path


def held(cache):
    return sorted(path.read_bytes()[:1] for path in cache.iterdir() if path.suffix != PARTIAL)


async def under_way(fetcher, image):
    download = asyncio.ensure_future(fetched(fetcher, image))
    part = fetcher.path_of(image.sha256 + PARTIAL)
    while not (part.exists() and part.stat().st_size):
        await asyncio.sleep(0.001)
    return download


def test_an_image_is_fetched_once(fetch, image_server):
    image = image_server.offer(b"a" * 10)
    assert fetch(image, image, image).read_bytes() == fetch(image).read_bytes() == b"a" * 10
    assert len(image_server.asked) == 1


def test_a_redirect_is_followed(fetch, image_server):
    image = image_server.offer(b"a")
    mirror = image_server.offer(b"", status=302, headers={"Location": image.location})
    assert fetch(replace(image, location=mirror.location)).read_bytes() == b"a"


def test_a_failure_names_its_cause_and_leaves_no_image(fetch, image_server, cache, tmp_path):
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
        with pytest.raises(GuestFailure, match=cause) as failure:
            fetch(image)
        assert held(cache) == [] and failure.value.is_guests_fault


@pytest.mark.parametrize(
    ("status", "headers", "most_requests"), [(503, {"Retry-After": 1}, 2), (429, {}, 5)]
)
def test_a_busy_server_is_waited_for(fetch, image_server, status, headers, most_requests):
    image = image_server.offer(b"a", status=status, headers=headers)
    threading.Timer(0.8, image_server.offer, [b"a"]).start()
    assert fetch(image).read_bytes() == b"a"
    assert 2 <= len(image_server.asked) <= most_requests


@pytest.mark.parametrize("headers", [{}, {"Retry-After": 3600}, {"Retry-After": "soon"}])
def test_a_server_that_stays_busy_is_given_up(fetch, image_server, monkeypatch, headers):
    monkeypatch.setattr(patience, "BUSY_S", 0.5)
    with pytest.raises(GuestFailure, match="503"):
        fetch(image_server.offer(b"a", status=503, headers=headers))


def test_a_full_disk_is_named_and_the_next_launch_tries_again(image_server, cache):
    async def story():
        fetcher, image = ImageCache(real_runtime(), cache, 25), image_server.offer(b"a")
        (cache / (image.sha256 + PARTIAL)).symlink_to("/dev/full")
        with pytest.raises(GuestFailure, match="No space left"):
            await fetched(fetcher, image)
        await fetched(fetcher, image)

    asyncio.run(story())
    assert held(cache) == [b"a"]


def test_a_download_that_keeps_breaking_off_sends_each_byte_once(fetch, image_server):
    image_server.most_bytes, image_server.resumes = 3, True
    assert fetch(image_server.offer(b"0123456789")).read_bytes() == b"0123456789"
    assert image_server.bytes_sent == 10


@pytest.mark.parametrize("resumes", [True, False])
@pytest.mark.parametrize("left", [b"0123", b"0123456789", b"XXXX", b"X" * 12])
def test_whatever_an_earlier_process_left_ends_as_the_image(
    fetch, image_server, cache, left, resumes
):
    image, image_server.resumes = image_server.offer(b"0123456789"), resumes
    cache.mkdir()
    (cache / (image.sha256 + PARTIAL)).write_bytes(left)
    assert fetch(image).read_bytes() == b"0123456789"
    if resumes and left.startswith(b"0"):
        assert image_server.bytes_sent == 10 - len(left)


def test_a_stalled_download_blocks_no_other_and_ends_with_its_last_caller(image_server, cache):
    slow, quick = image_server.offer(b"s" * 10), image_server.offer(b"q")
    image_server.most_bytes, image_server.resumes = 3, True
    image_server.go_on.clear()

    async def story():
        fetcher = ImageCache(real_runtime(), cache, 25)
        stalled = await under_way(fetcher, slow)
        await fetched(fetcher, quick)
        assert stalled.cancel()
        image_server.go_on.set()
        await asyncio.sleep(0.1)
        assert (held(cache), len(image_server.asked), fetcher.demands) == ([b"q"], 2, {})
        await fetched(fetcher, slow)

    asyncio.run(story())
    assert image_server.bytes_sent == 11


def test_downloads_at_once_stay_within_the_bound_together(image_server, cache):
    first, second = image_server.offer(b"a" * 15), image_server.offer(b"b" * 15)
    image_server.most_bytes, image_server.resumes = 3, True
    image_server.go_on.clear()

    async def story():
        fetcher = ImageCache(real_runtime(), cache, 25)
        download = await under_way(fetcher, first)
        with pytest.raises(GuestFailure, match="does not fit"):
            await fetched(fetcher, second)
        image_server.go_on.set()
        await download

    asyncio.run(story())


def test_a_failure_is_shared_only_by_those_who_waited_for_the_same_location(image_server, cache):
    good = image_server.offer(b"a")
    bad = replace(good, location=image_server.offer(b"gone", status=404).location)

    async def story():
        fetcher = ImageCache(real_runtime(), cache, 25)
        fetches = (fetched(fetcher, image) for image in (bad, bad, good))
        return await asyncio.gather(*fetches, return_exceptions=True)

    assert [isinstance(end, GuestFailure) for end in asyncio.run(story())] == [True, True, False]
    assert len(image_server.asked) == 2


def test_the_longest_unused_image_goes_first_and_one_in_use_never(fetch, image_server, cache):
    a, b, c, d = (image_server.offer(letter * 10) for letter in (b"a", b"b", b"c", b"d"))
    os.utime(fetch(a), (1, 1)), os.utime(fetch(b), (2, 2))
    fetch(a), fetch(c)
    assert held(cache) == [b"a", b"c"]
    os.link(fetch(a), cache.parent / "one guest's"), os.link(fetch(c), cache.parent / "another's")
    with pytest.raises(GuestFailure, match="beside the images that guests use"):
        fetch(d)
    assert held(cache) == [b"a", b"c"]


def test_one_uploads_failure_is_not_that_of_another_with_the_same_bytes(image_server, cache):
    image = replace(image_server.offer(b"a"), location="")
    uploads = [replace(image, file=ImageFile(n, 1, image.sha256, "")) for n in ("deleted", "kept")]

    async def from_site(file, offset):
        if file.name == "deleted":
            raise NotFound("It is deleted.")
        yield Chunk(offset, b"a", 1)

    async def story():
        fetcher = ImageCache(real_runtime(), cache, 25)
        fetcher.from_site = lambda file: partial(from_site, file)
        return await asyncio.gather(*(fetched(fetcher, u) for u in uploads), return_exceptions=True)

    failure, path = asyncio.run(story())
    assert "deleted" in str(failure) and path == cache / image.sha256
