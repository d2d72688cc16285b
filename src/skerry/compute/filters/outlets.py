"""The addresses from which real hosts' routers send, each claimed on the site's own network.

Each host keeps one more from the start, which its routers share while that network is full.
"""

from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.attachments.ports import making, rows, ways_out
from skerry.compute.restores.kept_outlets import claim, keep
from skerry.compute.site.settings import reconciled_settings
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.filters import router_mac
from skerry.models.hosts import Host
from skerry.models.ports import SHARED_OUTLET, Outlet

# It takes a host, and all the routers that need an outlet there.
SET = Procedure[tuple[str, list[str]], None]("compute.set_outlets", tuple[str, list[str]], None)
# It takes a host, and the outlets that it has kept through a restore, by their routers' MAC
# addresses. Each of those stands for its router's id until the site has the plan again.
_Kept = tuple[str, dict[str, str]]
KEEP = Procedure[_Kept, None]("compute.keep_outlets", _Kept, None)


def outlets_on(reader: Reader, host: str) -> dict[str, str]:
    """Each one's address by its router's id."""
    return {each.router_id: each.address for each in reader.query(Outlet).where(host=host)}


def serve_outlets(homes: Homes) -> None:
    number = homes.topology.group(homes.site).number

    def set_outlets(tx: Transaction, wanted: tuple[str, list[str]]) -> None:
        host, router_ids = wanted
        site = SiteFacts(number, reconciled_settings(tx, homes.site))
        held = outlets_on(tx, host)
        kept = {key: held[mac] for key in router_ids if (mac := router_mac(key, host)) in held}
        unwanted = held.keys() - set(router_ids)
        if unwanted:
            # A launch or a move may have claimed one since the list was made.
            unwanted -= ways_out.needed_on(tx, host)
        for outlet in tx.query(Outlet).where(host=host).all():
            if outlet.router_id in unwanted or outlet.router_id in kept:
                rows.delete_outlet(tx, outlet)
        for router_id, address in kept.items():
            claim(tx, number, host, router_id, address)
        _free_those_of_removed_hosts(tx)
        lacking = set(router_ids) - outlets_on(tx, host).keys()
        for router_id in sorted(lacking, key=lambda key: (key != SHARED_OUTLET, key)):
            for address in making.site_addresses(tx, site):
                claim(tx, number, host, router_id, address)

    homes.serve_write(KEEP, lambda tx, kept: keep(tx, number, *kept), homes.rpc.own_group)
    homes.serve_write(SET, set_outlets, homes.rpc.own_group)


def _free_those_of_removed_hosts(tx: Transaction) -> None:
    host = ""
    while first := tx.query(Outlet).where(host__gt=host).first():
        if not tx.row(Host, host := first.host):
            for outlet in tx.query(Outlet).where(host=host).all():
                rows.delete_outlet(tx, outlet)
