import asyncio
import random
import shutil
import subprocess

import pytest
from hypothesis import given
from hypothesis import strategies as st

from skerry.images.formats import MAX_VIRTUAL_BYTES, blank_qcow2, check_qcow2_end, virtual_size
from skerry.runtime.errors import Invalid


def header(offset=0, value=b""):
    head = bytearray(blank_qcow2())
    head[7] = 3
    head[offset : offset + len(value)] = value
    return bytes(head)


def test_a_disk_has_the_size_of_its_raw_file_or_of_its_header():
    assert virtual_size(b"\xeb\x63", "raw", 5000) == 5000
    assert virtual_size(header(), "qcow2", 2048) == 1 << 20


@pytest.mark.parametrize(
    ("offset", "value", "cause"),
    [
        (0, b"KDMV", "it is a VMDK file"),
        (7, b"\1", "damaged"),
        (15, b"\x70", "refers to another file"),
        (23, b"\xff", "damaged"),
        (24, (1 << 40).to_bytes(8), "claims a size"),
        (35, b"\2", "encrypted"),
        (36, b"\1", "cut short"),
        (79, b"\2", "corrupt"),
        (79, b"\4", "refers to another file"),
        (79, b"\x40", "does not know"),
    ],
)
def test_a_header_that_a_host_must_not_trust_is_refused(offset, value, cause):
    with pytest.raises(Invalid, match=cause):
        virtual_size(header(offset, value), "qcow2", 2048)


@given(st.integers(4, 80), st.binary(max_size=8), st.integers(4, 100))
def test_any_header_is_refused_or_has_a_size_within_the_limit(offset, value, length):
    try:
        assert 0 < virtual_size(header(offset, value)[:length], "qcow2", 2048) <= MAX_VIRTUAL_BYTES
    except Invalid as refusal:
        assert refusal.message.startswith("The image")


def passes(data):
    async def read(offset, length):
        return data[offset : offset + length]

    try:
        virtual_size(data[:512], "qcow2", len(data))
        asyncio.run(check_qcow2_end(data[:512], len(data), read))
    except Invalid:
        return False
    return True


@pytest.mark.skipif(not shutil.which("qemu-img"), reason="needs qemu-img")
@pytest.mark.parametrize(
    "options",
    [
        "",
        "-c",
        "-c -o compression_type=zstd",
        "-c -o cluster_size=2M",
        "-o compat=0.10",
        "-o cluster_size=512",
        "-o extended_l2=on",
        "-o preallocation=metadata",
    ],
)
@pytest.mark.parametrize("size", [1 << 20, (1 << 20) + 5120])
def test_a_qcow2_file_passes_only_if_qemu_reads_its_whole_disk(tmp_path, options, size):
    raw, path = tmp_path / "raw", tmp_path / "qcow2"
    raw.write_text(random.Random(1).randbytes(size // 2).hex())
    subprocess.run(["qemu-img", "convert", *options.split(), "-O", "qcow2", raw, path], check=True)
    whole = path.read_bytes()
    assert passes(whole)
    for lost in (1, 100, 300, 500, 600, 20_000, 70_000):
        if passes(whole[:-lost]):
            path.write_bytes(whole[:-lost])
            assert subprocess.run(["qemu-img", "compare", "-q", raw, path]).returncode == 0, lost


@pytest.mark.skipif(not shutil.which("qemu-io"), reason="needs qemu-io")
@pytest.mark.parametrize("kind", ["zlib", "zstd", "zstd,cluster_size=1M"])
def test_a_compressed_file_may_end_inside_its_last_sector(tmp_path, kind):
    path, options = tmp_path / "qcow2", f"compression_type={kind}"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", "-o", options, path, "4M"], check=True)
    subprocess.run(["qemu-io", "-c", "write -qc 1M 1M", path], check=True)
    whole = path.read_bytes()
    assert len(whole) % 512 and passes(whole) and not passes(whole[:-5])
