"""A node's old token keys: good for the tokens that they signed, and for no later ones."""

import time

from msgspec.structs import replace

from skerry.directory.ticks import TOKEN_LIFE_S
from skerry.net.topology import Member

# A signer's clock may be ahead of the operator's.
CLOCK_MARGIN_S = 3600


def still_lapsing(member: Member) -> list[tuple[bytes, int]]:
    """Its old keys whose tokens may not have expired yet, each with its end, the latest first."""
    now_s = time.time()
    return [entry for entry in member.lapsing_token_keys if entry[1] > now_s]


def signing_with(member: Member, *keys: bytes) -> Member:
    """Every token that is good stays good, and every void one stays void."""
    ends_s = int(time.time()) + TOKEN_LIFE_S + CLOCK_MARGIN_S
    withdrawn = member.withdrawn_token_keys
    lapsing = [(key, ends_s) for key in member.token_keys if key not in keys + withdrawn]
    lapsing += still_lapsing(member) + [(key, 0) for key in withdrawn if key in keys]
    return replace(member, token_keys=keys, lapsing_token_keys=tuple(lapsing))


def withdrawing(member: Member, old_keys: tuple[bytes, ...]) -> Member:
    """The tokens of those keys and of all lapsing ones are void, even if it has no other key."""
    marks = tuple((key, 0) for key in member.token_keys if key in old_keys)
    return replace(member, lapsing_token_keys=marks)


def only_signing_with(member: Member, *keys: bytes) -> Member:
    """Every token that another key signed is void."""
    return replace(member, token_keys=keys, lapsing_token_keys=())
