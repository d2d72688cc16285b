"""Every route: a request that works, and who may send it."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from simulation.fleet.volumes import VOLUME
from skerry.api.compute.absent import REFUSED
from skerry.networks.ids import EXTERNAL_NETWORK
from tests.api.things import IDENTITY, NETWORK, PUBLIC_KEY, SITE


@dataclass(frozen=True)
class Case:
    """`{name}` in the path or body stands for that attribute of `Things`.

    `role` is the least that gets `status`. `stranger` is what a member of another project gets,
    and `admin` what an admin gets, where that differs.
    """

    role: str
    status: int
    method: str
    path: str
    body: Any = None
    stranger: int | None = None
    admin: int | None = None
    microversion: str = "2.79"
    headers: dict[str, str] | None = None

    def __str__(self) -> str:
        action = next(iter(self.body)) if self.path.endswith("/action") else ""
        return f"{self.method} {self.path} {action}".strip()


def _compute(role: str, status: int, method: str, path: str, *body: Any, **more: Any) -> Case:
    return Case(role, status, method, COMPUTE + path, *body, **more)


def _server(role: str, status: int, method: str, path: str, body: Any = None) -> Case:
    return _compute(role, status, method, "/servers/{server}" + path, body, stranger=404)


def _action(role: str, status: int, server: str, name: str, argument: Any = None) -> Case:
    path = f"/servers/{{{server}}}/action"
    stranger = 403 if role == "admin" else 404
    return _compute(role, status, "POST", path, {name: argument}, stranger=stranger)


_old = partial(_compute, microversion="2.35")


def _neutron(kind: str, fields: dict[str, Any]) -> Iterator[Case]:
    collection = f"{NETWORK}/{kind.replace('_', '-')}s"
    item, names_another = f"{collection}/{{own_{kind}}}", "{own_" in str(fields)
    yield Case("reader", 200, "GET", collection)
    yield Case("member", 201, "POST", collection, {kind: fields}, 404 if names_another else None)
    yield Case("reader", 200, "GET", item, stranger=404)
    yield Case("member", 204, "DELETE", item, stranger=404)
    if kind != "security_group_rule":
        yield Case("member", 200, "PUT", item, {kind: {"description": "new"}}, stranger=404)
        yield Case("reader", 200, "GET", item + "/tags", stranger=404)
        yield Case("member", 200, "PUT", item + "/tags", {"tags": ["a"]}, stranger=404)
        yield Case("member", 204, "DELETE", item + "/tags", stranger=404)
        yield Case("reader", 204, "GET", item + "/tags/tag", stranger=404)
        yield Case("member", 201, "PUT", item + "/tags/new", stranger=404)
        yield Case("member", 204, "DELETE", item + "/tags/tag", stranger=404)


def _volume(role: str, status: int, method: str, path: str, body: Any = None) -> Case:
    return Case(role, status, method, VOLUME + "/volumes/{own_volume}" + path, body, stranger=404)


def _identity(role: str, status: int, method: str, path: str, *body: Any, **more: Any) -> Case:
    return Case(role, status, method, IDENTITY + path, *body, **more)


def _image(role: str, status: int, method: str, path: str, body: Any = None) -> Case:
    stranger = None if status == 400 else 404
    return Case(role, status, method, "/image/v2/images/{own_image}" + path, body, stranger)


_USER = {"name": "demo", "domain": {"id": "default"}, "password": PASSWORD}
_LOGIN = {
    "identity": {"methods": ["password"], "password": {"user": _USER}},
    "scope": {"project": {"id": "{project}"}},
}
_SUBJECT = {"X-Subject-Token": "{spare_token}"}
_GRANTS = "/projects/{spare_project}/users/{spare_user}/roles"
_CREDENTIALS = "/users/{user}/application_credentials"
_NEW_CREDENTIAL = {"name": "n-{label}", "expires_at": "2999-01-01", "roles": [{"name": "reader"}]}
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
_NEW_VOLUME = {"size": 1, "name": "a", "availability_zone": SITE, "metadata": {"a": "b"}}
_VOLUME_QUOTA = VOLUME + "/os-quota-sets/{spare_project}"
_TRUSTS = "/identity/v3/OS-TRUST/trusts"
_NEW_TRUST = {
    "trustor_user_id": "{user}",
    "trustee_user_id": "{spare_user}",
    "project_id": "{project}",
    "roles": [{"name": "reader"}],
    "impersonation": True,
}
_REBUILD = {"imageRef": "{image}", "name": "new", "metadata": {"a": "b"}, "user_data": "aGk="}
_NEW_FLAVOR = {"name": "n-{label}", "vcpus": 1, "ram": 1, "disk": 1, "swap": 0, "rxtx_factor": 1}
_NEW_GROUP = {"name": "g", "policy": "anti-affinity", "rules": {"max_server_per_host": 2}}
_SETS = "/fleet/v1/server-sets"
_NEW_SET = {
    "name": "n-{label}",
    "sites": [SITE],
    "per_site": 0,
    "max_unavailable": 1,
    "min_ready_s": 1,
    "server": {
        name: _NEW_SERVER[name]
        for name in ("flavorRef", "imageRef", "metadata", "tags", "user_data", "security_groups")
    },
}
_KEY_PAIR = "/os-keypairs/{key_pair}?user_id={user}"
_SPEC = "/flavors/{flavor}/os-extra_specs"
_QUOTA = "/os-quota-sets/{project}"
_CLASS = "/os-quota-class-sets/default"
_PROVIDERS = "/placement/resource_providers"

# fmt: off
_NEVER_ANY = ("subnetpools", "service-providers", "agents")
# For each kind, the fields of a new one.
_NEUTRON = {
    "network": {"name": "a", "mtu": 1400, "availability_zone_hints": [SITE]},
    "subnet": {
        "network_id": "{own_network}", "cidr": "192.168.2.0/24", "ip_version": 4,
        "gateway_ip": "192.168.2.1", "dns_nameservers": ["192.0.2.53"],
        "allocation_pools": [{"start": "192.168.2.5", "end": "192.168.2.9"}],
        "host_routes": [{"destination": "10.0.0.0/8", "nexthop": "192.168.2.2"}],
    },
    "router": {"name": "a", "external_gateway_info": {"network_id": EXTERNAL_NETWORK}},
    "port": {
        "network_id": "{own_network}", "fixed_ips": [{"subnet_id": "{own_subnet}"}],
        "security_groups": ["{own_security_group}"],
        "allowed_address_pairs": [{"ip_address": "192.0.2.0/24"}],
    },
    "floatingip": {"floating_network_id": EXTERNAL_NETWORK, "subnet_id": "{subnet}"},
    "security_group": {"name": "a", "description": "b"},
    "security_group_rule": {
        "security_group_id": "{own_security_group}", "direction": "ingress", "protocol": "tcp",
        "port_range_min": 1, "port_range_max": 2, "remote_ip_prefix": "192.0.2.0/24",
    },
}
_NOVA_GROUP = "/os-security-groups/{own_security_group}"
_NOVA_RULE = {"parent_group_id": "{own_security_group}", "ip_protocol": "icmp", "from_port": -1,
              "to_port": -1}  # fmt: skip
CASES = [
    Case("anyone", 200, "GET", "/compute"),
    Case("anyone", 200, "GET", COMPUTE),
    _compute("member", 202, "POST", "/servers", {"server": _NEW_SERVER}),
    _compute("reader", 200, "GET", "/servers"),
    _compute("reader", 200, "GET", "/servers/detail"),
    _compute("reader", 200, "GET", "/servers/detail?uuid={server}"),
    _compute("admin", 200, "GET", "/servers/detail?all_tenants=1"),
    _compute("admin", 200, "GET", "/servers/detail?host={host}"),
    _server("reader", 200, "GET", ""),
    _server("member", 200, "PUT", "", {"server": {"name": "new", "accessIPv4": "192.0.2.1"}}),
    _server("member", 204, "DELETE", ""),
    _server("reader", 200, "GET", "/ips"),
    _server("reader", 200, "GET", f"/ips/{SITE}"),
    _server("reader", 200, "GET", "/os-interface"),
    _server("reader", 200, "GET", "/os-interface/{port}"),
    _server("member", 200, "POST", "/os-interface",
            {"interfaceAttachment": {"port_id": "{own_port}"}}),
    _server("member", 202, "DELETE", "/os-interface/{second_port}"),
    _server("reader", 200, "GET", "/os-security-groups"),
    _server("reader", 200, "GET", "/os-volume_attachments"),
    _server("reader", 200, "GET", "/os-volume_attachments/{attached_volume}"),
    _server("member", 202, "DELETE", "/os-volume_attachments/{attached_volume}"),
    _server("member", 200, "POST", "/os-volume_attachments",
            {"volumeAttachment": {"volumeId": "{own_volume}", "tag": "a", "device": None}}),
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
    _server("member", 200, "POST", "/remote-consoles",
            {"remote_console": {"protocol": "serial", "type": "serial"}}),
    _compute("member", 200, "POST", "/servers/{server}/action",
             {"os-getSerialConsole": {"type": "serial"}}, stranger=404, microversion="2.5"),
    Case("anyone", 426, "GET", "/compute/serial-console"),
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
    _action("member", 202, "server", "addSecurityGroup", {"name": "default"}),
    _action("member", 202, "server", "removeSecurityGroup", {"name": "default"}),
    _action("member", 202, "server", "createImage", {"name": "a", "metadata": {"a": "b"}}),
    _action("member", 501, "server", "shelve"),
    _action("admin", 202, "server", "migrate", {"host": None}),
    _action("admin", 202, "server", "os-migrateLive", {"host": None}),
    _action("admin", 400, "server", "evacuate", {"host": None}),
    _action("admin", 202, "server", "os-resetState", {"state": "error"}),
    _compute("reader", 200, "GET", "/images", microversion="2.35"),
    _compute("reader", 200, "GET", "/images/detail", microversion="2.35"),
    _compute("reader", 200, "GET", "/images/{own_image}", microversion="2.35", stranger=404),
    *(
        _compute("reader" if method == "GET" else "member", status, method,
                 "/images/{own_image}/metadata" + item, body, microversion="2.38", stranger=404)
        for status, method, item, body in (
            (200, "GET", "", None), (200, "GET", "/key", None), (204, "DELETE", "/key", None),
            (200, "POST", "", {"metadata": {"a": "b"}}), (200, "PUT", "", {"metadata": {"a": "b"}}),
            (200, "PUT", "/key", {"meta": {"key": "b"}}),
        )
    ),
    _compute("member", 204, "DELETE", "/images/{own_image}", microversion="2.35", stranger=404),
    _compute("admin", 200, "GET", "/os-simple-tenant-usage?start=2020-01-01"),
    _compute("reader", 200, "GET", "/os-simple-tenant-usage/{project}?start=2020-01-01",
             stranger=403),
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
    _compute("admin", 200, "GET", _CLASS),
    _compute("admin", 200, "PUT", _CLASS, {"quota_class_set": {"cores": 4000}}),
    _compute("reader", 200, "GET", "/limits"),
    _compute("reader", 200, "GET", "/limits?tenant_id={project}", stranger=403),
    _compute("reader", 200, "GET", "/os-availability-zone"),
    _compute("admin", 200, "GET", "/os-availability-zone/detail"),
    _compute("admin", 200, "GET", "/os-migrations"),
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
    _compute("reader", 501, "PUT", "/servers/any/os-volume_attachments/any"),
    *(
        _compute("reader", 501, method, path.format(id="any", item="any"))
        for method, path, _ in REFUSED
    ),
    _compute("reader", 200, "GET", "/os-floating-ips", microversion="2.35"),
    _compute("reader", 404, "GET", "/os-floating-ips/any", microversion="2.35"),
    _compute("reader", 200, "GET", "/os-floating-ip-pools", microversion="2.35"),
    _old("reader", 200, "GET", "/os-security-groups"),
    _old("member", 200, "POST", "/os-security-groups", {"security_group": {"name": "a"}}),
    _old("reader", 200, "GET", _NOVA_GROUP, stranger=404),
    _old("member", 200, "PUT", _NOVA_GROUP, {"security_group": {"name": "a"}}, stranger=404),
    _old("member", 202, "DELETE", _NOVA_GROUP, stranger=404),
    _old("member", 200, "POST", "/os-security-group-rules", {"security_group_rule": _NOVA_RULE},
         stranger=404),
    _old("member", 202, "DELETE", "/os-security-group-rules/{own_security_group_rule}",
         stranger=404),
    Case("anyone", 200, "GET", "/placement"),
    Case("admin", 200, "GET", _PROVIDERS),
    Case("admin", 200, "GET", _PROVIDERS + "/{provider}"),
    Case("admin", 200, "GET", _PROVIDERS + "/{provider}/inventories"),
    Case("admin", 200, "GET", _PROVIDERS + "/{provider}/usages"),
    Case("anyone", 300, "GET", "/volume"),
    Case("anyone", 200, "GET", VOLUME),
    *(
        Case("reader", 200, "GET", VOLUME + path)
        for path in (
            "/volumes", "/volumes/detail", "/types", "/types/default", "/os-availability-zone",
            "/limits", "/os-quota-sets/{project}/defaults", "/snapshots", "/snapshots/detail",
            "/backups", "/backups/detail",
        )
    ),
    Case("member", 202, "POST", VOLUME + "/volumes", {"volume": _NEW_VOLUME}),
    _volume("reader", 200, "GET", ""),
    _volume("member", 200, "PUT", "", {"volume": {"name": "new", "description": "text"}}),
    _volume("member", 202, "DELETE", ""),
    _volume("member", 202, "POST", "/action", {"os-extend": {"new_size": 2}}),
    _volume("member", 200, "POST", "/action", {"os-set_bootable": {"bootable": True}}),
    _volume("reader", 200, "GET", "/metadata"),
    _volume("member", 200, "PUT", "/metadata", {"metadata": {"a": "b"}}),
    _volume("member", 200, "POST", "/metadata", {"metadata": {"a": "b"}}),
    _volume("reader", 200, "GET", "/metadata/key"),
    _volume("member", 200, "PUT", "/metadata/key", {"meta": {"key": "new"}}),
    _volume("member", 200, "DELETE", "/metadata/key"),
    Case("member", 501, "POST", VOLUME + "/snapshots"),
    Case("member", 501, "POST", VOLUME + "/backups"),
    Case("reader", 200, "GET", VOLUME + "/os-quota-sets/{project}", stranger=403),
    Case("admin", 200, "PUT", _VOLUME_QUOTA, {"quota_set": {"gigabytes": 5}}),
    Case("admin", 200, "DELETE", _VOLUME_QUOTA),
    Case("anyone", 200, "GET", "/network"),
    Case("anyone", 200, "GET", NETWORK),
    Case("admin", 200, "GET", NETWORK + "/quotas"),
    Case("reader", 200, "GET", NETWORK + "/quotas/{project}", stranger=403),
    Case("reader", 200, "GET", NETWORK + "/quotas/{project}/default"),
    Case("reader", 200, "GET", NETWORK + "/quotas/{project}/details", stranger=403),
    Case("admin", 200, "PUT", NETWORK + "/quotas/{spare_project}", {"quota": {"port": 5}}),
    Case("admin", 204, "DELETE", NETWORK + "/quotas/{spare_project}"),
    *(case for kind, fields in _NEUTRON.items() for case in _neutron(kind, fields)),
    Case("member", 200, "PUT", NETWORK + "/routers/{own_router}/add_router_interface",
         {"subnet_id": "{own_subnet}"}, stranger=404),
    Case("member", 200, "PUT", NETWORK + "/routers/{own_router}/remove_router_interface",
         {"port_id": "{interface}"}, stranger=404),
    Case("reader", 200, "GET", NETWORK + "/networks/{network}"),
    Case("reader", 200, "GET", NETWORK + "/subnets/{subnet}"),
    Case("reader", 200, "GET", NETWORK + "/ports/{port}", stranger=404),
    Case("member", 200, "PUT", NETWORK + "/ports/{port}", {"port": {"name": ""}}, stranger=404),
    Case("reader", 200, "GET", NETWORK + "/security-groups/{security_group}", stranger=404),
    Case("member", 409, "DELETE", NETWORK + "/security-groups/{security_group}",
         stranger=404, admin=204),
    Case("reader", 200, "GET", NETWORK + "/security-group-rules/{rule}", stranger=404),
    *(
        Case("reader", status, "GET", f"{NETWORK}/{fixed}{item}")
        for fixed in ("extensions", "availability_zones", *_NEVER_ANY)
        for status, item in ((200, ""), (404, "/any"))
    ),
    *(
        Case("member", 501, method, f"{NETWORK}/{collection}{item}")
        for collection in _NEVER_ANY
        for method, item in (("POST", ""), ("PUT", "/any"), ("DELETE", "/any"))
    ),
    Case("anyone", 300, "GET", "/identity"),
    Case("anyone", 200, "GET", IDENTITY),
    _identity("anyone", 201, "POST", "/auth/tokens", {"auth": _LOGIN}),
    _identity("member", 200, "GET", "/auth/tokens", stranger=403, headers=_SUBJECT),
    _identity("member", 204, "DELETE", "/auth/tokens", stranger=403, headers=_SUBJECT),
    _identity("reader", 200, "GET", "/auth/catalog"),
    _identity("reader", 200, "GET", "/auth/projects"),
    _identity("reader", 200, "GET", "/auth/domains"),
    _identity("admin", 200, "GET", "/projects"),
    _identity("admin", 201, "POST", "/projects", {"project": {"name": "n-{label}", "tags": ["a"]}}),
    _identity("reader", 200, "GET", "/projects/{project}", stranger=403),
    _identity("admin", 200, "PATCH", "/projects/{spare_project}", {"project": {"enabled": True}}),
    _identity("admin", 204, "DELETE", "/projects/{spare_project}"),
    _identity("reader", 200, "GET", "/projects/{project}/tags", stranger=403),
    _identity("admin", 200, "PUT", "/projects/{project}/tags", {"tags": ["a"]}),
    _identity("admin", 204, "DELETE", "/projects/{spare_project}/tags"),
    _identity("reader", 404, "GET", "/projects/{project}/tags/absent", stranger=403),
    _identity("admin", 204, "GET", "/projects/{spare_project}/tags/tag"),
    _identity("admin", 201, "PUT", "/projects/{spare_project}/tags/new"),
    _identity("admin", 204, "DELETE", "/projects/{spare_project}/tags/tag"),
    _identity("admin", 200, "GET", "/users"),
    _identity("admin", 201, "POST", "/users", {"user": {"name": "n-{label}", "password": "pw"}}),
    _identity("member", 200, "GET", "/users/{user}", stranger=403),
    _identity("admin", 200, "PATCH", "/users/{spare_user}", {"user": {"email": "a@b.example"}}),
    _identity("admin", 204, "DELETE", "/users/{spare_user}"),
    _identity("anyone", 204, "POST", "/users/{spare_user}/password",
              {"user": {"original_password": PASSWORD, "password": "new"}}),
    _identity("member", 200, "GET", "/users/{user}/projects", stranger=403),
    _identity("admin", 200, "GET", _GRANTS),
    _identity("admin", 204, "GET", _GRANTS + "/reader"),
    _identity("admin", 204, "PUT", _GRANTS + "/admin"),
    _identity("admin", 204, "DELETE", _GRANTS + "/reader"),
    _identity("admin", 200, "GET", "/role_assignments"),
    _identity("admin", 400, "PUT", "/domains/default/users/{user}/roles/admin"),
    _identity("admin", 400, "PUT", "/system/users/{user}/roles/admin"),
    _identity("member", 200, "GET", _CREDENTIALS, stranger=403),
    _identity("member", 201, "POST", _CREDENTIALS, {"application_credential": _NEW_CREDENTIAL},
              stranger=403, admin=403),
    _identity("member", 200, "GET", _CREDENTIALS + "/{credential}", stranger=403),
    _identity("member", 204, "DELETE", _CREDENTIALS + "/{credential}", stranger=403),
    *(
        _identity(role, status, method, f"/{fixed}{item}")
        for fixed in ("domains", "roles", "regions", "services", "endpoints")
        for role, status, method, item in (
            ("reader", 200, "GET", ""), ("reader", 404, "GET", "/any"),
            ("admin", 400 if fixed == "roles" else 403, "POST", ""),
            ("admin", 403, "PATCH", "/any"), ("admin", 403, "DELETE", "/any"),
        )
    ),
    *(
        _identity("reader", 400, method, f"/{absent}")
        for absent in (
            "credentials", "policies", "limits", "registered_limits", "role_inferences",
            "roles/member/implies",
            "users/{user}/access_rules", "users/{user}/credentials/OS-EC2",
            "projects/{project}/groups/any/roles", "domains/default/users/{user}/roles",
            "system/users/{user}/roles",
        )
        for method in ("GET", "POST")
    ),
    _identity("reader", 200, "GET", "/groups"),
    _identity("reader", 400, "POST", "/groups"),
    _identity("member", 200, "GET", "/users/{user}/groups", stranger=403),
    _identity("reader", 400, "POST", "/users/{user}/groups"),
    Case("member", 200, "GET", _TRUSTS + "?trustor_user_id={user}", stranger=403),
    Case("member", 201, "POST", _TRUSTS, {"trust": _NEW_TRUST}, stranger=403, admin=403),
    *(
        Case("member", status, method, _TRUSTS + "/{trust}" + part, stranger=403)
        for status, method, part in (
            (200, "GET", ""), (200, "GET", "/roles"), (200, "GET", "/roles/reader"),
            (204, "DELETE", ""),
        )
    ),
    Case("anyone", 300, "GET", "/image"),
    Case("anyone", 200, "GET", "/image/versions"),
    *(
        Case("reader", 200, "GET", f"/image/v2/schemas/{name}")
        for name in (
            "image", "images", "member", "members", "metadefs/namespace", "metadefs/resource_type",
        )
    ),
    Case("reader", 200, "GET", "/image/v2/metadefs/namespaces"),
    Case("reader", 200, "GET", "/image/v2/metadefs/namespaces/Skerry::Flavor"),
    Case("member", 400, "POST", "/image/v2/metadefs/namespaces"),
    Case("reader", 200, "GET", "/image/v2/metadefs/resource_types"),
    Case("reader", 200, "GET", "/image/v2/info/import"),
    Case("reader", 200, "GET", "/image/v2/images"),
    Case("member", 201, "POST", "/image/v2/images", {"name": "a", "min_ram": 1, "tags": ["a"]}),
    Case("admin", 201, "POST", "/image/v2/images", {"name": "a", "visibility": "public"}),
    _image("reader", 200, "GET", ""),
    _image("member", 200, "PATCH", "", [{"op": "replace", "path": "/name", "value": "new"}]),
    _image("member", 204, "DELETE", ""),
    _image("member", 204, "PUT", "/tags/new"),
    _image("member", 204, "DELETE", "/tags/tag"),
    _image("member", 204, "POST", "/actions/deactivate"),
    _image("member", 204, "POST", "/actions/reactivate"),
    _image("reader", 200, "GET", "/tasks"),
    _image("reader", 204, "GET", "/file"),
    *(
        Case(role, status, method, "/fleet/v1/images/{staged_image}/sites" + site, stranger=404)
        for role, status, method, site in (
            ("reader", 200, "GET", ""), ("reader", 200, "GET", "/site-001"),
            ("member", 202, "PUT", "/site-001"), ("member", 204, "DELETE", "/site-001"),
        )
    ),
    Case("reader", 200, "GET", "/image/v2/info/usage"),
    Case("reader", 200, "GET", "/fleet/v1/quotas/{project}/images", stranger=403),
    Case("admin", 200, "PUT", "/fleet/v1/quotas/{spare_project}/images",
         {"images": {"limit_mb": 9}}),
    _image("member", 204, "PUT", "/file"),
    _image("member", 400, "PUT", "/stage"),
    _image("member", 400, "POST", "/import"),
    _image("reader", 403, "GET", "/members"),
    _image("member", 400, "POST", "/members"),
    Case("anyone", 200, "GET", "/healthz"),
    Case("anyone", 200, "GET", "/console"),
    Case("anyone", 200, "GET", "/console/main.js"),
    Case("admin", 200, "GET", "/metrics"),
    Case("reader", 200, "GET", "/fleet/v1/projects/{project}/sites", stranger=403),
    Case("admin", 200, "PUT", "/fleet/v1/projects/{spare_project}/sites",
         {"project_sites": {"sites": [SITE]}}),
    Case("reader", 200, "GET", "/fleet/v1/sites"),
    Case("reader", 200, "GET", f"/fleet/v1/sites?flavor=c1&near={SITE}&within_ms=0&limit=1"),
    Case("reader", 200, "GET", "/fleet/v1/sites?flavor=c1"),
    Case("reader", 200, "GET", _SETS),
    Case("reader", 200, "GET", _SETS + "?project_id={project}", stranger=403),
    Case("member", 201, "POST", _SETS, {"server_set": _NEW_SET}),
    Case("reader", 200, "GET", _SETS + "/{server_set}", stranger=404),
    Case("reader", 200, "GET", _SETS + "/{server_set}?site=" + SITE, stranger=404),
    Case("member", 200, "PUT", _SETS + "/{server_set}", {"server_set": _NEW_SET}, 404, admin=403),
    Case("member", 204, "DELETE", _SETS + "/{server_set}", stranger=404),
    Case("admin", 200, "GET", "/fleet/v1"),
    Case("reader", 200, "GET", "/fleet/v1/login"),
    Case("admin", 200, "GET", "/fleet/v1/scrape-targets"),
    Case("admin", 200, "GET", f"/fleet/v1/groups/{SITE}"),
    Case("admin", 200, "GET", f"/fleet/v1/groups/{SITE}/audit"),
    Case("reader", 200, "GET", "/fleet/v1/quotas/{project}", stranger=403),
    Case("reader", 200, "GET", "/fleet/v1/quotas/{project}/reserves", stranger=403),
    Case("reader", 404, "GET", f"/fleet/v1/quotas/{{project}}/reserves/{SITE}", stranger=403),
    Case("admin", 404, "DELETE", f"/fleet/v1/quotas/{{project}}/reserves/{SITE}"),
    Case("admin", 200, "PUT", f"/fleet/v1/quotas/{{project}}/reserves/{SITE}",
         {"reserve": {"instances": 1, "cores": 1, "ram": 512}}),
    Case("admin", 200, "GET", f"/fleet/v1/groups/{SITE}/if-cut"),
]
# fmt: on
