"""An unknown outcome may quote a step's refusal, but never its promise that nothing happened."""

import pytest

from skerry.api.errors import error_response
from skerry.runtime.errors import OutcomeUnknown, PackedError


@pytest.mark.parametrize(
    ("quoted", "shown"),
    [
        ("It is busy. Nothing was done.", "It is busy."),
        ("It is busy. Nothing was changed. Try again.", "It is busy. Try again."),
        ("The leader changed. Nothing was done; try again.", "The leader changed; try again."),
        ("It is full, so nothing was stored. Try again.", "It is full. Try again."),
        ("a: Late. Nothing was done. Nothing was created. b: Cut.", "a: Late. b: Cut."),
        ("It is stored: Nothing was done.", "It is stored."),
    ],
)
def test_a_504_never_says_that_nothing_was_done(quoted, shown):
    for error in OutcomeUnknown(quoted), PackedError("OutcomeUnknown", quoted, {}).unpack():
        response = error_response(error, "/")
        assert (str(error), response.status) == (shown, 504)
        assert f'"{shown}"'.encode() in response.body
