import pytest
from hypothesis import given
from hypothesis import strategies as st

from skerry.images.formats import MAX_VIRTUAL_BYTES, blank_qcow2, virtual_size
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
