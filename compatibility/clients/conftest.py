import os
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest
import three_sites
import yaml
from openstack.exceptions import HttpException

WAIT_S = 30
# docs/guarantees.md: listings are fresh this long after a heal.
HEALED_WITHIN_S = 10


@pytest.fixture(scope="session")
def lab() -> Iterator[three_sites.Lab]:
    with three_sites.running() as lab:
        yield lab


@pytest.fixture(scope="session")
def environment(lab) -> dict[str, str]:
    """For a client's process. Its clouds are named like "demo@site-002"."""
    clouds = {
        f"{name}@{site}": lab.cloud(name, site)
        for name in ("admin", "demo")
        for site in three_sites.SITES
    }
    path = lab.directory.parent / "clouds.yaml"
    path.write_text(yaml.safe_dump({"clouds": clouds}))
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("OS_")}
    return inherited | {"OS_CLIENT_CONFIG_FILE": str(path), "HOME": str(path.parent)}


@pytest.fixture
def wait_until() -> Callable[[Callable[[], object]], None]:
    def wait(condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + WAIT_S
        while not condition():
            assert time.monotonic() < deadline, f"still false after {WAIT_S} s"
            time.sleep(0.2)

    return wait


@pytest.fixture
def wait_until_listed(lab, wait_until) -> Callable[[str, str, str], None]:
    """Waits until a listing at that site shows the named server with that status."""

    def wait(site: str, name: str, status: str) -> None:
        compute = lab.connect("demo", site).compute
        wait_until(lambda: [s.status for s in compute.servers(name=f"^{name}$")] == [status])

    return wait


@pytest.fixture
def wait_until_healed(lab) -> Callable[[str, str, str], None]:
    """For a site whose cut has just ended. Until it notices, it may refuse, but never deny."""

    def wait(site: str, name: str, status: str) -> None:
        deadline, compute = time.monotonic() + HEALED_WITHIN_S, lab.connect("demo", site).compute
        while True:
            try:
                (server,) = compute.servers(name=f"^{name}$")
            except HttpException as error:
                assert error.status_code == 503 and "Nothing recent is known of" in str(error)
            else:
                if server.status == status:
                    return
            assert time.monotonic() < deadline, f"not fresh {HEALED_WITHIN_S} s after the heal"
            time.sleep(0.2)

    return wait


@pytest.fixture
def two_flavors(lab) -> list[Any]:
    """The smallest, and one with more cores."""
    flavors = sorted(lab.connect("demo", "site-001").compute.flavors(), key=lambda f: f.vcpus)
    return [flavors[0], next(flavor for flavor in flavors if flavor.vcpus > flavors[0].vcpus)]
