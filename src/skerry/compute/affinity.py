"""Keeping an affinity group at one site.

A site can enforce a policy only among its own hosts. That is enough for anti-affinity, but members
that must share a host must first share a site, so the group's region pins it to the first asked.
"""

import msgspec

from skerry.directory import Tokens
from skerry.mapper import Homes, Procedure, Transaction
from skerry.models.directory import ServerGroup
from skerry.models.hosts import Claim
from skerry.models.servers import AffinityPin
from skerry.net.rpc import any_node
from skerry.runtime.errors import Invalid, OutcomeUnknown, Unavailable

# Each new pin looks at this many others, and drops those of deleted groups.
PINS_SWEPT = 4
PIN_TIMEOUT_S = 3.0


class Pin(msgspec.Struct, frozen=True):
    token: str
    group_id: str
    site: str


PIN: Procedure[Pin, str] = Procedure("compute.pin_group", Pin, str)


def serve_pins(homes: Homes, tokens: Tokens) -> None:
    """For region nodes."""

    def pin(tx: Transaction, ask: Pin) -> str:
        group = tx.get(ServerGroup, ask.group_id)
        if group is None or not tokens.check(ask.token).has("member", group.project_id):
            raise Invalid(f"Server group {ask.group_id} could not be found.")
        held = tx.get(AffinityPin, ask.group_id)
        site = homes.topology.find(held.site) if held else None
        if held is not None and not (site and site.retired):
            return held.site
        for other in tx.query(AffinityPin).where(group_id__gt=ask.group_id).limit(PINS_SWEPT).all():
            if tx.get(ServerGroup, other.group_id) is None:
                tx.delete(other)
        return tx.put(AffinityPin(group_id=ask.group_id, site=ask.site)).site

    homes.serve_write(PIN, pin, any_node)


async def pinned_site(homes: Homes, ask: Pin) -> str:
    # A pin never moves, so a member here proves it, also while the region is out of reach.
    if homes.local.query(Claim).where(group_id=ask.group_id).first():
        return homes.site
    region = homes.topology.region_for_name(ask.group_id).name
    try:
        return await homes.write(region, PIN, ask, PIN_TIMEOUT_S)
    except OutcomeUnknown as error:
        raise Unavailable(
            f"Cannot learn the site of server group {ask.group_id}: {error} Nothing was created."
        ) from None
