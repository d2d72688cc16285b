"""Every compute and network route: a request that works, and who may send it."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

from simulation.fleet import Fleet
from simulation.fleet.client import COMPUTE, IMAGE_ID, Client
from skerry.api.compute.absent import COLLECTIONS
from skerry.api.network.resources import ROOT as NETWORK

SITE = "site-001"
HOST = "site-001-host-01"
PUBLIC_KEY = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIDtqJ7zOtqQtYqOo0CpvDXNlMhV3HeJDpjrASKGLWdop"


@dataclass(frozen=True)
class Case:
    """`{name}` in the path or body stands for that attribute of `Things`.

    `stranger` is what a member of another project gets, where that differs from `status`.
    """

    role: str
    status: int
    method: str
    path: str
    body: Any = None
    stranger: int | None = None
    microversion: str = "2.79"

    def __str__(self) -> str:
        action = next(iter(self.body)) if self.path.endswith("/action") else ""
        return f"{self.method} {self.path} {action}".strip()


class Things:
    """What a case needs, made fresh on first use. `owner` owns whatever can be owned."""

    def __init__(self, fleet: Fleet, owner: Client, label: str) -> None:
        self._admin, self._owner = fleet.admin, owner
        self.label, self.project, self.user = label, owner.project_id, owner.user_id
        self.image, self.host = IMAGE_ID, HOST

    def fill(self, template: Any) -> Any:
        if isinstance(template, dict):
            return {key: self.fill(value) for key, value in template.items()}
        if isinstance(template, list):
            return [self.fill(value) for value in template]
        return template.format_map(self) if isinstance(template, str) else template

    def __getitem__(self, name: str) -> Any:
        return getattr(self, name)

    def _server_after(self, action: str, status: str, argument: Any = None) -> str:
        self._owner.act(self.server, action, argument).expect(202)
        self._owner.wait_for(self.server, status)
        return self.server

    @cached_property
    def server(self) -> str:
        labels = {"metadata": {"key": "value"}, "tags": ["tag"]}
        return self._owner.boot(site=SITE, networks="auto", **labels)

    @cached_property
    def stopped(self) -> str:
        return self._server_after("os-stop", "SHUTOFF")

    @cached_property
    def paused(self) -> str:
        return self._server_after("pause", "PAUSED")

    @cached_property
    def suspended(self) -> str:
        return self._server_after("suspend", "SUSPENDED")

    @cached_property
    def resized(self) -> str:
        return self._server_after("resize", "VERIFY_RESIZE", {"flavorRef": "c2"})

    @cached_property
    def request(self) -> str:
        history = self._owner.get(f"{COMPUTE}/servers/{self.server}/os-instance-actions")
        return history.json["instanceActions"][0]["request_id"]

    @cached_property
    def flavor(self) -> str:
        """Private, with the owner's project on its list, and one extra spec."""
        size = {"vcpus": 1, "ram": 1, "disk": 1, "os-flavor-access:is_public": False}
        flavor = {"id": f"f-{self.label}", "name": f"f-{self.label}", **size}
        self._admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
        url = f"{COMPUTE}/flavors/{flavor['id']}"
        self._admin.post(f"{url}/action", {"addTenantAccess": {"tenant": self.project}}).expect(200)
        self._admin.post(f"{url}/os-extra_specs", {"extra_specs": {"key": "value"}}).expect(200)
        return flavor["id"]

    @cached_property
    def key_pair(self) -> str:
        key_pair = {"name": f"k-{self.label}", "public_key": PUBLIC_KEY}
        self._owner.post(f"{COMPUTE}/os-keypairs", {"keypair": key_pair}).expect(201)
        return key_pair["name"]

    @cached_property
    def group(self) -> str:
        body = {"server_group": {"name": "group", "policy": "anti-affinity"}}
        return self._owner.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]

    @cached_property
    def aggregate(self) -> int:
        body = {"aggregate": {"name": f"a-{self.label}"}}
        return self._admin.post(f"{COMPUTE}/os-aggregates", body).json["aggregate"]["id"]

    def _first(self, collection: str) -> str:
        reply = self._owner.get(f"{NETWORK}/{collection}").expect(200)
        return reply.json[collection.replace("-", "_")][0]["id"]

    @cached_property
    def port(self) -> str:
        return self._owner.get(f"{NETWORK}/ports?device_id={self.server}").json["ports"][0]["id"]

    network = cached_property(lambda self: self._first("networks"))
    subnet = cached_property(lambda self: self._first("subnets"))
    security_group = cached_property(lambda self: self._first("security-groups"))
    rule = cached_property(lambda self: self._first("security-group-rules"))


def _compute(role: str, status: int, method: str, path: str, *body: Any, **more: Any) -> Case:
    return Case(role, status, method, COMPUTE + path, *body, **more)


def _server(role: str, status: int, method: str, path: str, body: Any = None) -> Case:
    return _compute(role, status, method, "/servers/{server}" + path, body, stranger=404)


def _action(role: str, status: int, server: str, name: str, argument: Any = None) -> Case:
    path = f"/servers/{{{server}}}/action"
    stranger = 403 if role == "admin" else 404
    return _compute(role, status, "POST", path, {name: argument}, stranger=stranger)


_NEW_SERVER = {
    "name": "web",
    "flavorRef": "c1",
    "imageRef": "{image}",
    "networks": [{"uuid": "{network}"}],
    "availability_zone": SITE,
    "min_count": 1,
    "max_count": 1,
    "metadata": {"key": "value"},
    "tags": ["tag"],
    "user_data": "aGk=",
    "description": "text",
    "accessIPv4": "192.0.2.1",
    "accessIPv6": "2001:db8::1",
    "security_groups": [{"name": "default"}],
    "config_drive": True,
}
_REBUILD = {"imageRef": "{image}", "name": "new", "metadata": {"a": "b"}, "user_data": "aGk="}
_NEW_FLAVOR = {"name": "n-{label}", "vcpus": 1, "ram": 1, "disk": 1, "swap": 0, "rxtx_factor": 1}
_NEW_GROUP = {"name": "g", "policy": "anti-affinity", "rules": {"max_server_per_host": 2}}
_KEY_PAIR = "/os-keypairs/{key_pair}?user_id={user}"
_SPEC = "/flavors/{flavor}/os-extra_specs"
_QUOTA = "/os-quota-sets/{project}"

# fmt: off
CASES = [
    Case("anyone", 200, "GET", "/compute"),
    Case("anyone", 200, "GET", COMPUTE),
    _compute("member", 202, "POST", "/servers", {"server": _NEW_SERVER}),
    _compute("reader", 200, "GET", "/servers"),
    _compute("reader", 200, "GET", "/servers/detail"),
    _compute("admin", 200, "GET", "/servers/detail?all_tenants=1"),
    _compute("admin", 200, "GET", "/servers/detail?host={host}"),
    _server("reader", 200, "GET", ""),
    _server("member", 200, "PUT", "", {"server": {"name": "new", "accessIPv4": "192.0.2.1"}}),
    _server("member", 204, "DELETE", ""),
    _server("reader", 200, "GET", "/ips"),
    _server("reader", 200, "GET", f"/ips/{SITE}"),
    _server("reader", 200, "GET", "/os-security-groups"),
    _server("reader", 200, "GET", "/os-volume_attachments"),
    _server("reader", 200, "GET", "/os-instance-actions"),
    _server("reader", 200, "GET", "/os-instance-actions/{request}"),
    _server("reader", 200, "GET", "/metadata"),
    _server("member", 200, "PUT", "/metadata", {"metadata": {"a": "b"}}),
    _server("member", 200, "POST", "/metadata", {"metadata": {"a": "b"}}),
    _server("reader", 200, "GET", "/metadata/key"),
    _server("member", 200, "PUT", "/metadata/key", {"meta": {"key": "new"}}),
    _server("member", 204, "DELETE", "/metadata/key"),
    _server("reader", 200, "GET", "/tags"),
    _server("member", 200, "PUT", "/tags", {"tags": ["a"]}),
    _server("member", 204, "DELETE", "/tags"),
    _server("reader", 204, "GET", "/tags/tag"),
    _server("member", 201, "PUT", "/tags/new"),
    _server("member", 204, "DELETE", "/tags/tag"),
    _action("member", 202, "server", "os-stop"),
    _action("member", 202, "stopped", "os-start"),
    _action("member", 202, "server", "pause"),
    _action("member", 202, "paused", "unpause"),
    _action("member", 202, "server", "suspend"),
    _action("member", 202, "suspended", "resume"),
    _action("member", 202, "server", "reboot", {"type": "HARD"}),
    _action("member", 202, "server", "rebuild", _REBUILD),
    _action("member", 202, "server", "resize", {"flavorRef": "c2"}),
    _action("member", 204, "resized", "confirmResize"),
    _action("member", 202, "resized", "revertResize"),
    _action("member", 202, "server", "lock", {"locked_reason": "why"}),
    _action("member", 202, "server", "unlock"),
    _action("member", 202, "server", "forceDelete"),
    _action("member", 501, "server", "shelve"),
    _action("admin", 202, "server", "migrate", {"host": None}),
    _action("admin", 400, "server", "evacuate", {"host": None}),
    _action("admin", 202, "server", "os-resetState", {"state": "error"}),
    _compute("reader", 200, "GET", "/flavors"),
    _compute("reader", 200, "GET", "/flavors/detail"),
    _compute("admin", 200, "POST", "/flavors", {"flavor": _NEW_FLAVOR}),
    _compute("reader", 200, "GET", "/flavors/{flavor}", stranger=404),
    _compute("admin", 200, "PUT", "/flavors/{flavor}", {"flavor": {"description": "new"}}),
    _compute("admin", 202, "DELETE", "/flavors/{flavor}"),
    _compute("admin", 200, "GET", "/flavors/{flavor}/os-flavor-access"),
    _compute("admin", 200, "POST", "/flavors/{flavor}/action",
             {"removeTenantAccess": {"tenant": "{project}"}}),
    _compute("reader", 200, "GET", _SPEC, stranger=404),
    _compute("admin", 200, "POST", _SPEC, {"extra_specs": {"a": "b"}}),
    _compute("reader", 200, "GET", _SPEC + "/key", stranger=404),
    _compute("admin", 200, "PUT", _SPEC + "/key", {"key": "new"}),
    _compute("admin", 200, "DELETE", _SPEC + "/key"),
    _compute("reader", 200, "GET", "/os-keypairs"),
    _compute("member", 201, "POST", "/os-keypairs",
             {"keypair": {"name": "n-{label}", "type": "ssh", "public_key": PUBLIC_KEY}}),
    _compute("member", 200, "GET", "/os-keypairs?user_id={user}", stranger=403),
    _compute("member", 200, "GET", _KEY_PAIR, stranger=403),
    _compute("member", 204, "DELETE", _KEY_PAIR, stranger=403),
    _compute("reader", 200, "GET", "/os-server-groups"),
    _compute("admin", 200, "GET", "/os-server-groups?all_projects=1"),
    _compute("member", 200, "POST", "/os-server-groups", {"server_group": _NEW_GROUP}),
    _compute("reader", 200, "GET", "/os-server-groups/{group}", stranger=404),
    _compute("member", 204, "DELETE", "/os-server-groups/{group}", stranger=404),
    _compute("reader", 200, "GET", _QUOTA, stranger=403),
    _compute("reader", 200, "GET", _QUOTA + "/detail", stranger=403),
    _compute("reader", 200, "GET", _QUOTA + "/defaults"),
    _compute("admin", 200, "PUT", _QUOTA, {"quota_set": {"cores": 4000, "force": True}}),
    _compute("admin", 202, "DELETE", _QUOTA),
    _compute("reader", 200, "GET", "/limits"),
    _compute("reader", 200, "GET", "/limits?tenant_id={project}", stranger=403),
    _compute("reader", 200, "GET", "/os-availability-zone"),
    _compute("admin", 200, "GET", "/os-availability-zone/detail"),
    _compute("admin", 200, "GET", "/os-hypervisors"),
    _compute("admin", 200, "GET", "/os-hypervisors/detail?with_servers=1"),
    _compute("admin", 200, "GET", "/os-hypervisors/statistics"),
    _compute("admin", 200, "GET", "/os-hypervisors/{host}"),
    _compute("admin", 501, "GET", "/os-hypervisors/{host}/uptime"),
    _compute("admin", 200, "GET", "/os-hypervisors/{host}/search", microversion="2.52"),
    _compute("admin", 200, "GET", "/os-hypervisors/{host}/servers", microversion="2.52"),
    _compute("admin", 200, "GET", "/os-services"),
    _compute("admin", 200, "PUT", "/os-services/{host}", {"status": "enabled"}),
    _compute("admin", 200, "PUT", "/os-services/enable",
             {"host": "{host}", "binary": "nova-compute"}, microversion="2.52"),
    _compute("admin", 404, "DELETE", "/os-services/no-such-host"),
    _compute("admin", 200, "GET", "/os-aggregates"),
    _compute("admin", 200, "POST", "/os-aggregates",
             {"aggregate": {"name": "n-{label}", "availability_zone": SITE}}),
    _compute("admin", 200, "GET", "/os-aggregates/{aggregate}"),
    _compute("admin", 200, "PUT", "/os-aggregates/{aggregate}", {"aggregate": {"name": "{label}"}}),
    _compute("admin", 200, "DELETE", "/os-aggregates/{aggregate}"),
    _compute("admin", 200, "POST", "/os-aggregates/{aggregate}/action",
             {"set_metadata": {"metadata": {"a": "b"}}}),
    _compute("reader", 501, "POST", "/servers/any/os-volume_attachments"),
    *(
        _compute("reader", 501, method, path.replace("{id}", "any") + item)
        for path in COLLECTIONS
        for item in ("", "/any")
        for method in ("GET", "POST", "PUT", "DELETE")
    ),
    Case("anyone", 200, "GET", "/network"),
    Case("anyone", 200, "GET", NETWORK),
    Case("reader", 200, "GET", NETWORK + "/networks/{network}"),
    Case("reader", 200, "GET", NETWORK + "/subnets/{subnet}"),
    Case("reader", 200, "GET", NETWORK + "/ports/{port}", stranger=404),
    Case("reader", 200, "GET", NETWORK + "/security-groups/{security_group}", stranger=404),
    Case("reader", 200, "GET", NETWORK + "/security-group-rules/{rule}", stranger=404),
    *(
        Case("reader", 404, "GET", f"{NETWORK}/{empty}/any")
        for empty in ("floatingips", "routers", "extensions", "availability_zones")
    ),
    *(
        Case("reader", status, method, f"{NETWORK}/{collection}{item}")
        for collection in (
            "networks", "subnets", "ports", "security-groups", "security-group-rules",
            "floatingips", "routers", "extensions", "availability_zones",
        )
        for status, method, item in (
            (200, "GET", ""), (501, "POST", ""), (501, "PUT", "/any"), (501, "DELETE", "/any"),
        )
    ),
]
# fmt: on
