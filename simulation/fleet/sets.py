"""A client's requests about server sets."""

from typing import Any

from simulation.fleet.client import IMAGE_ID, Client, Reply, flavor_id
from simulation.world import Pending

SETS = "/fleet/v1/server-sets"


def template(cores: int = 1, **fields: Any) -> dict[str, Any]:
    return {"flavorRef": flavor_id(cores), "imageRef": IMAGE_ID} | fields


def begin_new_set(client: Client, **fields: Any) -> Pending[Reply]:
    wish = {"name": "web", "sites": client.fleet.sites, "per_site": 2, "server": template()}
    return client.begin("POST", SETS, {"server_set": wish | fields})


def begin_set_change(client: Client, set_id: str, **fields: Any) -> Pending[Reply]:
    return client.begin("PUT", f"{SETS}/{set_id}", {"server_set": fields})
