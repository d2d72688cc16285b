from hypothesis import given
from hypothesis import strategies as st

from skerry.mapper.keys import pack, range_end

texts = st.text() | st.text("\x00\x01a\xff", max_size=4)
numbers = st.integers(-(2**63), 2**63 - 1)
blobs = st.binary() | st.lists(st.sampled_from([0, 1, 255]), max_size=4).map(bytes)
keys = st.tuples(texts, numbers, blobs, texts)


@given(keys, keys, st.integers(0, 4))
def test_keys_sort_as_their_tuples_do(a, b, shared):
    b = a[:shared] + b[shared:]
    assert (pack(a) < pack(b), pack(a) == pack(b)) == (a < b, a == b)


@given(keys, keys, st.integers(0, 4), st.integers(0, 4))
def test_a_prefix_range_holds_exactly_the_keys_that_extend_it(a, b, shared, length):
    b = a[:shared] + b[shared:]
    prefix = pack(a[:length])
    assert (prefix <= pack(b) < range_end(prefix)) == (b[:length] == a[:length])


def test_plain_and_unusual_text_keep_their_stored_form():
    assert pack(("vm", "", "é", "a\0", "\ud800")) == (
        b"svm\0\0s\0\0s\xc3\xa9\0\0sa\0\1\0\0s\xed\xa0\x80\0\0"
    )
