"""One tenant's images in use leave room for another's."""

import os

import pytest

from skerry.agent.libvirt.images import ImageCache


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/one-tenants-image-blocks-the-hosts.md"
)
def test_an_image_in_use_keeps_no_other_off_a_nearly_empty_disk(tmp_path):
    cache = ImageCache(None, tmp_path / "cache", 64)
    cache.spare_bytes = lambda: 1 << 30
    (used := cache.path_of("a" * 64)).write_bytes(bytes(60))
    os.link(used, tmp_path / "a guest's")
    assert cache.make_room(10, "b" * 64)
