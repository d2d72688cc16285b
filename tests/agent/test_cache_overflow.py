"""One tenant's images in use leave room for another's."""

import os

from skerry.agent.libvirt.images import ImageCache


def test_an_image_in_use_keeps_no_other_off_a_nearly_empty_disk(tmp_path):
    cache = ImageCache(None, tmp_path / "cache", 64)
    cache.spare_bytes = lambda: 1 << 30
    (used := cache.path_of("a" * 64)).write_bytes(bytes(60))
    os.link(used, tmp_path / "a guest's")
    assert cache.make_room(10, "b" * 64)
    assert not cache.make_room(10, "b" * 64, may_overflow=False)
    assert not cache.make_room(65, "b" * 64)

    (idle := cache.path_of("b" * 64)).write_bytes(bytes(10))
    assert cache.overflow_bytes() == 0
    assert cache.make_room(10, "c" * 64) and not idle.exists()
    (other := cache.path_of("c" * 64)).write_bytes(bytes(10))
    os.link(other, tmp_path / "another guest's")
    assert cache.overflow_bytes() == 6

    cache.spare_bytes = lambda: 79
    assert not cache.make_room(10, "d" * 64)
