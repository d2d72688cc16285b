"""Servers and their churn: Zipf tenants, each at about as many sites as the root of its size."""

import random
from itertools import accumulate

from skerry.mapper import replace
from skerry.models.servers import Server, ServerFlavor, new_id

EPOCH_MS = 1_800_000_000_000
FLAVORS = [ServerFlavor(f"c{n}", f"c{n}", n, 4096 * n, 20 * n) for n in (1, 2, 4, 8, 16)]
FLAVOR_WEIGHTS = list(accumulate((35, 35, 18, 9, 3)))
IMAGE = "6f1b3c0e-52a7-4d19-9c6e-0b8e7a41d2f3"
ANYWHERE_SHARE = 0.02
ERROR_SHARE = 0.0005


class Load:
    def __init__(self, seed: int, sites: int, tenants: int, servers: int) -> None:
        self.chance = chance = random.Random(seed)
        self._sites = range(1, sites + 1)
        weights = [1 / rank for rank in range(1, tenants + 1)]
        self._tenants, self._tenant_weights = range(tenants), list(accumulate(weights))
        self.projects = [chance.randbytes(16).hex() for _ in weights]
        self._users = [chance.randbytes(16).hex() for _ in weights]
        # The hottest site gets about ten times the mean.
        heat = [rank**-0.6 for rank in chance.sample(self._sites, sites)]
        sizes = [servers * weight / self._tenant_weights[-1] for weight in weights]
        self._homes = [chance.choices(self._sites, heat, k=round(n**0.5) or 1) for n in sizes]
        self._made = 0

    def tenant(self) -> int:
        return self.chance.choices(self._tenants, cum_weights=self._tenant_weights)[0]

    def site_of(self, tenant: int) -> int:
        is_anywhere = self.chance.random() < ANYWHERE_SHARE
        return self.chance.choice(self._sites if is_anywhere else self._homes[tenant])

    def server(self, now_s: float, site: int | None = None) -> tuple[int, Server]:
        """A new server, and its site's number."""
        chance, tenant = self.chance, self.tenant()
        site, now_ms = site or self.site_of(tenant), EPOCH_MS + int(now_s * 1000)
        self._made += 1
        return site, Server(
            id=new_id(site, now_ms, chance),
            project_id=self.projects[tenant],
            user_id=self._users[tenant],
            name=f"{chance.choice(('web', 'db', 'cache', 'worker'))}-{self._made:07}",
            site=f"site-{site:03}",
            flavor=chance.choices(FLAVORS, cum_weights=FLAVOR_WEIGHTS)[0],
            image_id=IMAGE,
            status="BUILD",
            created_at=now_ms,
            updated_at=now_ms,
            request_id=f"req-{new_id(0, chance.getrandbits(48), chance)}",
            host=f"site-{site:03}-host-{chance.randrange(40):02}",
            address=f"10.{site % 256}.{chance.randrange(32)}.{chance.randrange(256)}",
            task="spawning",
        )

    def booted(self, server: Server) -> Server:
        status = "ERROR" if self.chance.random() < ERROR_SHARE else "ACTIVE"
        at = server.created_at + self.chance.randrange(5, 50)
        return replace(
            server, status=status, task=None, power="running", launched_at=at, updated_at=at
        )
