from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st

from skerry.native import Pump, framed
from skerry.net.link import MAX_FRAME_BYTES


def new_reader():
    reader = Pump()
    reader.most_bytes = MAX_FRAME_BYTES
    return reader


@given(st.lists(st.binary(max_size=40)), st.lists(st.integers(0, 400)))
def test_frames_survive_any_split(frames, cuts):
    stream, reader = b"".join(map(framed, frames)), new_reader()
    pieces = [stream[a:b] for a, b in pairwise(sorted([0, *cuts, len(stream)]))]
    assert [frame for piece in pieces for frame in reader.feed(piece)] == frames


@given(st.lists(st.binary(max_size=12) | st.just(b"\0\0\0")))
def test_noise_is_refused_or_read_as_the_frames_that_it_spells(pieces):
    reader = new_reader()
    try:
        frames = [frame for piece in pieces for frame in reader.feed(piece)]
    except ValueError:
        return
    assert b"".join(pieces).startswith(b"".join(map(framed, frames)))


def test_an_oversized_frame_is_refused_at_its_header():
    with pytest.raises(ValueError):
        new_reader().feed(b"\xff\xff\xff\xff")
