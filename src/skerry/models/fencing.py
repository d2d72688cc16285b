"""How a site switches a host off. `Host.bmc_state` says how far that has come."""

from typing import Literal

from skerry.mapper import Record, model

BmcState = Literal[
    # At its last check, the BMC said that the host was on, and the site's nodes reached the host.
    "ready",
    # It has not been checked since its fence was lifted, or it failed its last check.
    "unproven",
    "unfit",
    # The host is silent, but a rule forbids the fence, or the BMC did not carry it out.
    "held",
    "failed",
    "switching_off",
    # It is fenced. In the second, it has been heard since, so it may be running its guests.
    "off",
    "on_again",
]
# The states in which a silent host may be switched off.
ARMED: tuple[BmcState, ...] = ("ready", "held", "failed", "switching_off")


@model("bmc", home="site", key=("host",))
class Bmc(Record, kw_only=True, frozen=True):
    host: str
    # One of Debian's fence-agents, and the options that it is given.
    agent: str
    options: dict[str, str]
    # An address and TCP port of the host itself, at which the site's nodes look for it.
    probe: tuple[str, int]
    # Encrypted to each of the site's nodes.
    sealed_password: dict[bytes, bytes]
    # Its host was told to switch off within the last hour.
    is_counted: bool = False
    # Too many of its site's hosts were silent lately, or may have been.
    awaits_calm: bool = False
    # The password together with the BMC that it is for, encrypted likewise. Hosts keep only this.
    sealed_order: dict[bytes, bytes] | None = None
    # An operator has said that it or its host has no system UUID, and vouches for its address.
    lacks_uuid: bool = False
