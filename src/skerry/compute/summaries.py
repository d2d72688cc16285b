"""How full a site is. Asked for when it is needed, so an idle fleet exchanges none."""

import heapq

from skerry.compute.orders import SiteSummary
from skerry.mapper import Procedure, Reader
from skerry.models.hosts import Host
from skerry.models.servers import Shape

ROOMIEST_HOSTS = 3

SUMMARY: Procedure[None, SiteSummary] = Procedure("compute.summary", None, SiteSummary)


def summarise(reader: Reader, site: str) -> SiteSummary:
    hosts = reader.query(Host).all()
    free = [host.free for host in hosts if host.takes_guests]
    return SiteSummary(
        site=site,
        hosts=len(hosts),
        hosts_taking_guests=len(free),
        guests=sum(host.guests for host in hosts),
        capacity=sum((host.capacity for host in hosts), Shape()),
        used=sum((host.used for host in hosts), Shape()),
        roomiest=tuple(heapq.nlargest(ROOMIEST_HOSTS, free, key=_roominess)),
    )


def _roominess(free: Shape) -> tuple[bool, int]:
    return min(free.ram_mb, free.disk_gb) > 0, free.vcpus
