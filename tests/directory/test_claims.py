"""The token parser, which reads whatever a stranger sends."""

import base64

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.directory.claims import (
    MAX_BETWEEN,
    MAX_TOKEN_CHARS,
    PREFIX,
    Claims,
    Proof,
    Trustee,
    parse,
    sign,
)
from skerry.runtime.errors import Unauthenticated

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
PUBLIC = KEY.public_key().public_bytes_raw()
CLAIMS = Claims(
    signer="site-001/node-1",
    user_id="a" * 32,
    user_sequence=1_800_000_000_000_000,
    project_id="b" * 32,
    project_sequence=1_800_000_000_000_001,
    role="member",
    elevated=False,
    method="password",
    credential_id=None,
    audit_ids=("c" * 16,),
    issued_at_s=1_800_000_000,
    expires_at_s=1_800_043_200,
)
TOKEN = sign(CLAIMS, KEY)

packable = st.recursive(
    st.none() | st.booleans() | st.integers(-(2**63), 2**64 - 1) | st.floats() | st.text(),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(), inner, max_size=2),
    max_leaves=4,
)


def test_the_longest_token_that_a_node_signs_can_be_read():
    far = 2**62
    longest = msgspec.structs.replace(
        CLAIMS,
        signer="s" * 255,
        credential_id="d" * 32,
        audit_ids=("c" * 16,) * 2,
        versions=(far, far),
        between=("c" * 16,) * MAX_BETWEEN,
        restored_at=far,
        proof=Proof(
            elevated=True,
            ends_s=2**36,
            tick_id="t" * 32,
            last_tick=far,
            home_sequence=far,
            signature=bytes(64),
        ),
        trustee=Trustee("e" * 32, far, True),
        image_pass=bytes(64),
    )
    assert parse(sign(longest, KEY)).claims == longest


def is_accepted(token: str) -> bool:
    try:
        return parse(token).signing_key([PUBLIC]) is not None
    except Unauthenticated:
        return False


def spelt(raw: bytes) -> str:
    return PREFIX + base64.urlsafe_b64encode(raw).decode().rstrip("=")


def test_a_token_carries_its_claims_in_about_300_characters():
    assert parse(TOKEN).claims == CLAIMS
    assert is_accepted(TOKEN)
    assert len(TOKEN) < 303


def test_another_key_or_a_broken_one_does_not_verify():
    other = Ed25519PrivateKey.from_private_bytes(b"\1" * 32).public_key().public_bytes_raw()
    assert parse(TOKEN).signing_key([other, b"short"]) is None
    assert parse(TOKEN).signing_key([other, PUBLIC]) == PUBLIC


def test_no_changed_added_or_dropped_character_is_accepted():
    for at in range(len(TOKEN) + 1):
        head, tail = TOKEN[:at], TOKEN[at:]
        variants = {
            head,
            head + tail[1:],
            *(head + c + t for c in "Ag= " for t in (tail, tail[1:])),
        }
        assert not any(is_accepted(variant) for variant in variants - {TOKEN})


@pytest.mark.parametrize(
    "token",
    ["", PREFIX, PREFIX + "\udc80", TOKEN + "A" * MAX_TOKEN_CHARS, spelt(b"\x91" * 700)],
    ids=["empty", "prefix", "surrogate", "long", "nested"],
)
def test_a_malformed_token_is_refused(token):
    with pytest.raises(Unauthenticated):
        parse(token)


@settings(max_examples=300, deadline=None)
@given(st.text() | st.text().map(PREFIX.__add__) | st.binary(max_size=300).map(spelt))
def test_arbitrary_text_is_refused_without_a_crash(token):
    assert not is_accepted(token)


@settings(max_examples=300, deadline=None)
@given(st.integers(0, len(Claims.__struct_fields__) - 1), packable)
def test_any_value_in_any_field_breaks_the_signature_or_the_parse(field, value):
    fields = list(msgspec.structs.astuple(CLAIMS))
    fields[field] = value
    token = spelt(msgspec.msgpack.encode(fields) + parse(TOKEN).signature)
    assert token == TOKEN or not is_accepted(token)
