"""A node's old token keys: good for the tokens that they signed, and for no later ones."""

import time

from msgspec.structs import replace

from skerry.directory.sign_in import TOKEN_LIFE_S
from skerry.net.topology import Member

# A signer's clock may be ahead of the operator's.
CLOCK_MARGIN_S = 3600
# Checking a token may try each of its signer's keys.
MAX_LAPSING_KEYS = 4


def signing_with(member: Member, *keys: bytes) -> Member:
    now_s = int(time.time())
    ends_s = now_s + TOKEN_LIFE_S + CLOCK_MARGIN_S
    lapsing = [(key, ends_s) for key in member.token_keys if key not in keys]
    lapsing += [entry for entry in member.lapsing_token_keys if entry[1] > now_s]
    return replace(member, token_keys=keys, lapsing_token_keys=tuple(lapsing[:MAX_LAPSING_KEYS]))


def only_signing_with(member: Member, *keys: bytes) -> Member:
    """Every token that another key signed is void."""
    return replace(member, token_keys=keys, lapsing_token_keys=())
