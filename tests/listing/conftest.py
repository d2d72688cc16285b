import random
from collections.abc import Callable
from typing import Any

import pytest

from skerry.models.servers import Server, ServerFlavor, new_id


@pytest.fixture
def make_server() -> Callable[..., Server]:
    """Each server is newer than the last, and has the next revision."""
    chance, made = random.Random(1), 0

    def make(site: int = 1, **fields: Any) -> Server:
        nonlocal made
        made += 1
        defaults = {
            "id": new_id(site, made, chance),
            "project_id": "p",
            "user_id": "u",
            "name": f"vm-{made}",
            "site": f"site-{site:03}",
            "flavor": ServerFlavor("c1", "c1", 1, 1024, 10),
            "image_id": "linux",
            "status": "ACTIVE",
            "created_at": made,
            "updated_at": made,
            "revision": made,
        }
        return Server(**defaults | fields)

    return make
