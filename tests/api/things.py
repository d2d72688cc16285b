"""The servers, flavors and other records that the requests of route_table.py act on."""

from functools import cached_property
from typing import Any

from simulation.fleet import Fleet
from simulation.fleet.client import COMPUTE, IMAGE_ID, Client
from simulation.fleet.fleet import PASSWORD
from simulation.fleet.images import begin_new_image, begin_upload, staging_url
from simulation.fleet.volumes import Cinder
from skerry.networks.ids import EXTERNAL_NETWORK

IDENTITY = "/identity/v3"
NETWORK = "/network/v2.0"
SITE = "site-001"
HOST = "site-001-host-01"
PUBLIC_KEY = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIDtqJ7zOtqQtYqOo0CpvDXNlMhV3HeJDpjrASKGLWdop"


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
    def own_volume(self) -> str:
        return Cinder(self._owner).make(SITE, metadata={"key": "value"})

    @cached_property
    def attached_volume(self) -> str:
        cinder = Cinder(self._owner)
        cinder.attach(volume_id := cinder.make(SITE), self.server).expect(200)
        cinder.wait_for(volume_id, "in-use")
        return volume_id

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
    def server_set(self) -> str:
        server = {"flavorRef": "c1", "imageRef": self.image}
        wish = {"name": f"s-{self.label}", "sites": [SITE], "per_site": 0, "server": server}
        made = self._owner.post("/fleet/v1/server-sets", {"server_set": wish})
        return made.json["server_set"]["id"]

    @cached_property
    def provider(self) -> str:
        return self._admin.get(f"{COMPUTE}/os-hypervisors/{self.host}").json["hypervisor"]["id"]

    @cached_property
    def aggregate(self) -> int:
        body = {"aggregate": {"name": f"a-{self.label}"}}
        return self._admin.post(f"{COMPUTE}/os-aggregates", body).json["aggregate"]["id"]

    @cached_property
    def spare_project(self) -> str:
        body = {"project": {"name": f"p-{self.label}", "tags": ["tag"]}}
        return self._admin.post(f"{IDENTITY}/projects", body).json["project"]["id"]

    @cached_property
    def spare_user(self) -> str:
        """A reader in the spare project."""
        body = {"user": {"name": f"u-{self.label}", "password": PASSWORD}}
        user_id = self._admin.post(f"{IDENTITY}/users", body).json["user"]["id"]
        self._admin.put(f"{IDENTITY}/projects/{self.spare_project}/users/{user_id}/roles/reader")
        return user_id

    @cached_property
    def spare_token(self) -> str:
        return self._owner.login("demo", PASSWORD, "demo").token

    @cached_property
    def credential(self) -> str:
        url = f"{IDENTITY}/users/{self.user}/application_credentials"
        reply = self._owner.post(url, {"application_credential": {"name": f"c-{self.label}"}})
        return reply.json["application_credential"]["id"]

    @cached_property
    def trust(self) -> str:
        trust = {"trustor_user_id": self.user, "trustee_user_id": self.spare_user}
        trust |= {"project_id": self.project, "roles": [{"name": "reader"}], "impersonation": True}
        return self._owner.post(f"{IDENTITY}/OS-TRUST/trusts", {"trust": trust}).json["trust"]["id"]

    @cached_property
    def staged_image(self) -> str:
        image_id = begin_new_image(self._owner).result().expect(201).json["id"]
        begin_upload(self._owner, image_id, b"data").result().expect(204)
        self._owner.put(staging_url(image_id, "site-001")).expect(202)
        return image_id

    @cached_property
    def own_image(self) -> str:
        body = {"name": "own", "visibility": "private", "tags": ["tag"], "key": "value"}
        return self._owner.post("/image/v2/images", body).expect(201).json["id"]

    def _first(self, collection: str, query: str = "") -> str:
        reply = self._owner.get(f"{NETWORK}/{collection}{query}").expect(200)
        return reply.json[collection.replace("-", "_")][0]["id"]

    @cached_property
    def port(self) -> str:
        return self._owner.get(f"{NETWORK}/ports?device_id={self.server}").json["ports"][0]["id"]

    @cached_property
    def second_port(self) -> str:
        reply = self._owner.post(f"{COMPUTE}/servers/{self.server}/os-interface", {})
        return reply.expect(200).json["interfaceAttachment"]["port_id"]

    def _tagged(self, kind: str, **fields: Any) -> str:
        path = f"{NETWORK}/{kind.replace('_', '-')}s"
        item_id = self._owner.post(path, {kind: fields}).expect(201).json[kind]["id"]
        self._owner.put(f"{path}/{item_id}/tags/tag").expect(201)
        return item_id

    @cached_property
    def own_subnet(self) -> str:
        return self._tagged(
            "subnet", network_id=self.own_network, cidr="192.168.1.0/24", ip_version=4
        )

    @cached_property
    def own_security_group_rule(self) -> str:
        return self._first("security-group-rules", f"?security_group_id={self.own_security_group}")

    @cached_property
    def own_floatingip(self) -> str:
        return self._tagged("floatingip", floating_network_id=EXTERNAL_NETWORK)

    @cached_property
    def interface(self) -> str:
        url = f"{NETWORK}/routers/{self.own_router}/add_router_interface"
        return self._owner.put(url, {"subnet_id": self.own_subnet}).expect(200).json["port_id"]

    own_network = cached_property(lambda self: self._tagged("network"))
    own_router = cached_property(lambda self: self._tagged("router"))
    own_security_group = cached_property(lambda self: self._tagged("security_group"))
    own_port = cached_property(lambda self: self._tagged("port", network_id=self.network))
    network = cached_property(lambda self: self._first("networks"))
    subnet = cached_property(lambda self: self._first("subnets"))
    _own = property(lambda self: f"?project_id={self._owner.project_id}")
    security_group = cached_property(lambda self: self._first("security-groups", self._own))
    rule = cached_property(lambda self: self._first("security-group-rules", self._own))
