"""Times three ways to turn a page of servers into Nova's JSON, and checks that they agree."""

import json
import random
import time
from collections.abc import Callable
from datetime import UTC, datetime
from json.encoder import encode_basestring as quoted  # type: ignore[attr-defined]

import msgspec

from skerry.api.compute.server_view import ServerView, host_id
from skerry.models.servers import Server, ServerFlavor, new_id

BASE = "http://127.0.0.1:8774"
ROOT = BASE + "/compute/v2.1"
DEFAULT = '[{"name":"default"}]'
ROWS, ROUNDS = 100, 2000


def page() -> list[Server]:
    source = random.Random(1)
    servers = []
    for index in range(ROWS):
        site, at = source.randrange(1, 30), 1_790_000_000_000 + source.randrange(10**10)
        servers.append(
            Server(
                id=new_id(site, at, source),
                project_id="7" * 32,
                user_id="9" * 32,
                name=f"web-{index}",
                site=f"site-{site:03}",
                host=f"site-{site:03}-host-{source.randrange(40):02}",
                flavor=ServerFlavor("2", "c2", 2, 8192, 40),
                image_id="0b5d2c0e-7c1f-4b7a-9d2e-3f6a8c1e5b47",
                status="ACTIVE",
                power="running",
                address=f"10.0.{site}.{index}",
                created_at=at,
                updated_at=at + 900,
                launched_at=at + 900,
                other_groups=(),
            )
        )
    return servers


def stamp(ms: int) -> str:
    return datetime.fromtimestamp(ms // 1000, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def exact_stamp(ms: int) -> str:
    return f"{stamp(ms)[:-1]}.{ms % 1000:03}000"


def as_dict(server: Server) -> dict[str, object]:
    flavor = server.flavor
    image = f"{BASE}/image/v2/images/{server.image_id}"
    address = {"addr": server.address, "version": 4, "OS-EXT-IPS:type": "fixed"}
    address["OS-EXT-IPS-MAC:mac_addr"] = server.mac
    return {
        "id": server.id,
        "name": server.name,
        "status": server.status,
        "tenant_id": server.project_id,
        "user_id": server.user_id,
        "links": [{"rel": "self", "href": f"{ROOT}/servers/{server.id}"}],
        "flavor": {
            "original_name": flavor.name,
            "vcpus": flavor.vcpus,
            "ram": flavor.ram_mb,
            "disk": flavor.disk_gb,
            "ephemeral": flavor.ephemeral_gb,
            "swap": flavor.swap_mb,
            "extra_specs": flavor.extra_specs,
        },
        "image": {"id": server.image_id, "links": [{"rel": "bookmark", "href": image}]},
        "addresses": {server.site: [address]},
        "metadata": server.metadata,
        "created": stamp(server.created_at),
        "updated": stamp(server.updated_at),
        "hostId": host_id.__wrapped__(server.project_id, server.host or ""),
        "accessIPv4": server.access_ipv4,
        "accessIPv6": server.access_ipv6,
        "OS-DCF:diskConfig": server.disk_config,
        "progress": 0,
        "OS-EXT-AZ:availability_zone": server.site,
        "OS-EXT-STS:vm_state": server.vm_state,
        "OS-EXT-STS:task_state": server.task,
        "OS-EXT-STS:power_state": server.power_state,
        "OS-SRV-USG:launched_at": exact_stamp(server.launched_at or 0),
        "OS-SRV-USG:terminated_at": None,
        "os-extended-volumes:volumes_attached": [],
        "key_name": server.key_name,
        "config_drive": "",
        "security_groups": [{"name": "default"}],
        "locked": server.locked,
        "description": server.description,
        "tags": server.tags,
        "trusted_image_certificates": None,
        "locked_reason": server.locked_reason,
    }


def as_text(server: Server) -> str:
    """A template at its best: one microversion, and only the branches that this page takes."""
    flavor, launched = server.flavor, server.launched_at or 0
    return (
        f'{{"id":"{server.id}","name":{quoted(server.name)},"status":"{server.status}",'
        f'"tenant_id":"{server.project_id}","user_id":"{server.user_id}",'
        f'"links":[{{"rel":"self","href":"{ROOT}/servers/{server.id}"}}],'
        f'"flavor":{{"original_name":{quoted(flavor.name)},"vcpus":{flavor.vcpus},'
        f'"ram":{flavor.ram_mb},"disk":{flavor.disk_gb},"ephemeral":{flavor.ephemeral_gb},'
        f'"swap":{flavor.swap_mb},"extra_specs":{"?" if flavor.extra_specs else "{}"}}},'
        f'"image":{{"id":"{server.image_id}","links":[{{"rel":"bookmark",'
        f'"href":"{BASE}/image/v2/images/{server.image_id}"}}]}},'
        f'"addresses":{{"{server.site}":[{{"addr":"{server.address}","version":4,'
        f'"OS-EXT-IPS:type":"fixed","OS-EXT-IPS-MAC:mac_addr":"{server.mac}"}}]}},'
        f'"metadata":{"?" if server.metadata else "{}"},'
        f'"created":"{table_stamp(server.created_at)}",'
        f'"updated":"{table_stamp(server.updated_at)}",'
        f'"hostId":"{host_id(server.project_id, server.host)}",'
        f'"accessIPv4":"{server.access_ipv4}","accessIPv6":"{server.access_ipv6}",'
        f'"OS-DCF:diskConfig":"{server.disk_config}","progress":0,'
        f'"OS-EXT-AZ:availability_zone":"{server.site}",'
        f'"OS-EXT-STS:vm_state":"{server.vm_state}",'
        f'"OS-EXT-STS:task_state":{quoted(server.task) if server.task else "null"},'
        f'"OS-EXT-STS:power_state":{server.power_state},'
        f'"OS-SRV-USG:launched_at":"{table_stamp(launched)[:-1]}.{launched % 1000:03}000",'
        f'"OS-SRV-USG:terminated_at":null,"os-extended-volumes:volumes_attached":[],'
        f'"key_name":{quoted(server.key_name) if server.key_name else "null"},'
        f'"config_drive":"{"True" if server.config_drive else ""}",'
        f'"security_groups":{"[]" if server.left_default_group else DEFAULT},'
        f'"locked":{"true" if server.locked_by else "false"},'
        f'"description":{quoted(server.description) if server.description else "null"},'
        f'"tags":{"?" if server.tags else "[]"},"trusted_image_certificates":null,'
        f'"locked_reason":{quoted(server.locked_reason) if server.locked_reason else "null"}}}'
    )


DAYS = {day: stamp(day * 86_400_000)[:11] for day in range(20_000, 21_500)}
SECONDS = [stamp(second * 1000)[11:] for second in range(86_400)]


def table_stamp(ms: int) -> str:
    return DAYS[ms // 86_400_000] + SECONDS[ms // 1000 % 86_400]


def main(rounds: int = ROUNDS) -> None:
    servers, encode = page(), msgspec.json.Encoder().encode
    view, old_view = ServerView(BASE, 79, is_admin=False), ServerView(BASE, 1, is_admin=False)
    ways: dict[str, Callable[[], bytes]] = {
        "dicts, json": lambda: json.dumps([as_dict(s) for s in servers]).encode(),
        "dicts, msgspec": lambda: encode([as_dict(s) for s in servers]),
        "text template": lambda: f"[{','.join([as_text(s) for s in servers])}]".encode(),
        "structs (in use)": lambda: encode([view.detail(s) for s in servers]),
    }
    expected = json.loads(ways["structs (in use)"]())
    assert all(json.loads(way()) == expected for way in ways.values())
    ways["structs, at 2.1"] = lambda: encode([old_view.detail(s) for s in servers])
    timings: dict[str, list[float]] = {name: [] for name in ways}
    for _ in range(rounds):
        for name, way in ways.items():
            start = time.perf_counter()
            way()
            timings[name].append((time.perf_counter() - start) / ROWS * 1e6)
    for name, way in ways.items():
        median = sorted(timings[name])[rounds // 2]
        print(f"{name:18} {median:5.2f} µs a row, {len(way()) // ROWS} bytes")


if __name__ == "__main__":
    main()
