"""Whatever a tenant's image holds, examining a disk on it costs the host little."""

import shutil
import struct
import subprocess
import tracemalloc

import pytest

from skerry.agent.libvirt import files, qemu_img

pytestmark = pytest.mark.skipif(not shutil.which("qemu-img"), reason="needs qemu-img")


def test_a_name_in_the_image_need_not_be_utf_8(tmp_path):
    qemu_img.qemu_img("create", "-f", "qcow2", image := tmp_path / "image", "1M")
    subprocess.run(["qemu-img", "snapshot", "-c", b"caf\xe9", image], check=True)
    files._create_overlay(tmp_path / "disk", image, "qcow2", 1)
    files._check_disk(tmp_path / "disk")


def test_the_images_extents_are_not_loaded(tmp_path):
    image, options = tmp_path / "image", "cluster_size=512,preallocation=metadata"
    qemu_img.qemu_img("create", "-f", "qcow2", "-o", options, image, "16M")
    data = bytearray(image.read_bytes())
    tables, first = struct.unpack_from(">IQ", data, 36)
    for entry in struct.unpack_from(f">{tables}Q", data, first):
        for every_other in range(0, 512, 16):
            struct.pack_into(">Q", data, entry % (1 << 56) + every_other, 0)
    image.write_bytes(data)
    files._create_overlay(tmp_path / "disk", image, "qcow2", 1)
    tracemalloc.start()
    try:
        files._check_disk(tmp_path / "disk")
        assert tracemalloc.get_traced_memory()[1] < 6 << 20
    finally:
        tracemalloc.stop()


def test_only_the_beginning_of_a_long_output_is_kept(monkeypatch):
    monkeypatch.setattr(qemu_img, "MOST_OUTPUT", 8, raising=False)
    assert qemu_img.qemu_img("--help") == "qemu-img"
