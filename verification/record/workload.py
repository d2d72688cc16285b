"""What the clients ask for, and the shape of what they record. The checks share it."""

import time
from typing import Any

Line = dict[str, Any]
now = time.monotonic
NOT_SENT, NO_ANSWER = -1, 0
FLAVORS = {
    "s": (1, 512, 1),
    "m": (2, 512, 1),
    "r": (1, 3000, 1),
    "l": (4, 2048, 1),
    "fat": (1, 512, 2000),
    "tiny": (1, 512, 0),
}
HOSTS, HOST_SIZE, FAT_PER_SITE = 3, (256, 524288, 5000), 6
RESERVE = (2, 4, 4096)
# Owners each run one server at a time. `think` is their mean pause and `steps` their mean number of
# changes.
TENANTS = {
    "wide": dict(
        limit=(300, 700, 900000), owners=24, think=0.5, steps=6, flavors="smrl", batch=0.1
    ),
    "quiet": dict(limit=(-1, -1, -1), owners=40, think=14, steps=3, flavors="sm"),
    "tight": dict(limit=(100, 11, 900000), owners=8, think=1, steps=3, flavors="sml", batch=0.15),
    "ram": dict(limit=(100, 200, 8000), owners=6, think=2, steps=3, flavors="smrl"),
    "vary": dict(limit=(8, 14, 12000), owners=8, think=1.2, steps=3, flavors="smrl", batch=0.1),
    "res": dict(limit=None, owners=14, think=1.5, steps=2, flavors="sml", even=True),
    "rvary": dict(limit=(10, 20, 20000), owners=7, think=1.5, steps=2, flavors="smr"),
    "fat": dict(limit=(100, 200, 900000), owners=0, think=4, steps=2, flavors=["fat"], nosite=0.5),
    "hot": dict(limit=(5000, 5000, 9000000), owners=0, think=1, steps=1, flavors=["tiny", "s"]),
    "group": dict(limit=(100, 200, 900000), owners=7, think=1, steps=2, flavors="sm"),
}
# `size` is how many addresses the lasting subnet has.
NETS = {
    "na": dict(
        cidr="192.168.0.0/24",
        size=253,
        limits=dict(port=9, floatingip=3, security_group=4, network=3),
        ports=10,
        floating=4,
    ),
    "nb": dict(
        cidr="192.168.1.0/28", size=13, limits=dict(port=-1, floatingip=-1), ports=15, floating=2
    ),
    "nc": dict(
        cidr="192.168.2.0/26", size=61, limits=dict(port=6, floatingip=3), ports=7, floating=3
    ),
    # Its things change slowly.
    "nd": dict(
        cidr="192.168.3.0/26", size=61, limits=dict(port=-1, floatingip=-1), ports=50, floating=30
    ),
}
# The tenant of NETS that has volumes, its limit of them, and how many it tries to keep.
VOLUME_TENANT, VOLUME_LIMIT, VOLUME_OWNERS = "nb", 5, 6
SETS = {"steady": dict(per_site=2), "rolled": dict(per_site=3), "varied": dict(per_site=1)}
UNSURE, GOOD = (NO_ANSWER, 504), (200, 201, 202, 204)
ID, NAME, STATUS, TASK, FLAVOR, TEXT, SITE, AGE, ADDRESS, HOST = range(10)


def host_size(hosts: int) -> tuple[int, int, int]:
    """A site has the same room on 3 hosts or on 6."""
    vcpus, ram, disk = (amount * HOSTS // hosts for amount in HOST_SIZE)
    return vcpus, ram, disk


def row_of(server: dict):
    address = next((a[0]["addr"] for a in server.get("addresses", {}).values()), None)
    return [
        server["id"],
        server["name"],
        server["status"],
        server.get("OS-EXT-STS:task_state"),
        (server.get("flavor") or {}).get("original_name"),
        server.get("description"),
        server.get("OS-EXT-AZ:availability_zone"),
        server.get("skerry:age_ms"),
        address,
        server.get("hostId"),
    ]
