"""A tenant's calls to the network API."""

from simulation.fleet.client import COMPUTE
from skerry.networks.ids import EXTERNAL_NETWORK

ROOT = "/network/v2.0"
SSH = {"protocol": "tcp", "port_range_min": 22, "port_range_max": 22}


def path_of(kind, item=None):
    return f"{ROOT}/{kind.replace('_', '-')}s" + (f"/{item['id']}" if item else "")


def address_of(port):
    return port["fixed_ips"][0]["ip_address"]


class Neutron:
    def __init__(self, client):
        self.client = client

    def at(self, endpoint):
        return Neutron(self.client.at(endpoint))

    def begin(self, kind, **fields):
        return self.client.begin("POST", path_of(kind), {kind: fields})

    def post(self, kind, **fields):
        return self.begin(kind, **fields).result()

    def make(self, kind, **fields):
        return self.post(kind, **fields).expect(201).json[kind]

    def get(self, kind, item):
        return self.client.get(path_of(kind, item))

    def show(self, kind, item):
        return self.get(kind, item).expect(200).json[kind]

    def put(self, kind, item, **fields):
        return self.client.put(path_of(kind, item), {kind: fields})

    def delete(self, kind, item):
        return self.client.delete(path_of(kind, item))

    def listed(self, kind, query=""):
        """As a stock client reads them, through every page."""
        found = []
        while query is not None:
            page = self.client.get(f"{path_of(kind)}?{query}").expect(200).json
            found += page[f"{kind}s"]
            links = page[f"{kind}s"] and page.get(f"{kind}s_links")
            query = links[0]["href"].partition("?")[2] if links else None
        return found

    def ids(self, kind, query=""):
        return [each["id"] for each in self.listed(kind, query)]

    def named(self, kind, name):
        (found,) = self.listed(kind, f"name={name}")
        return found

    def allow(self, group, **rule):
        rule = {"security_group_id": group["id"], "direction": "ingress"} | rule
        return self.post("security_group_rule", **rule)

    def network(self, name="net", cidr="192.168.1.0/24", site=None, **fields):
        """It has its subnet under "subnet"."""
        hints = {"availability_zone_hints": [site]} if site else {}
        network = self.make("network", name=name, **hints, **fields)
        subnet = self.make("subnet", network_id=network["id"], cidr=cidr, ip_version=4)
        return network | {"subnet": subnet}

    def router(self, *networks):
        router = self.make("router", external_gateway_info={"network_id": EXTERNAL_NETWORK})
        for network in networks:
            self.interface("add", router, network).expect(200)
        return router

    def interface(self, verb, router, network):
        url = f"{path_of('router', router)}/{verb}_router_interface"
        return self.client.put(url, {"subnet_id": network["subnet"]["id"]})

    def port(self, network, **fields):
        return self.make("port", network_id=network["id"], **fields)

    def floating(self, **fields):
        return self.post("floatingip", floating_network_id=EXTERNAL_NETWORK, **fields)

    def ports_of(self, server_id):
        return self.listed("port", f"device_id={server_id}")

    def attach(self, server_id, **fields):
        url = f"{COMPUTE}/servers/{server_id}/os-interface"
        return self.client.post(url, {"interfaceAttachment": fields})

    def detach(self, server_id, port):
        return self.client.delete(f"{COMPUTE}/servers/{server_id}/os-interface/{port['id']}")

    def destroy(self, server_id):
        self.client.destroy(server_id).expect(204)
        self.client.wait_for(server_id, "DELETED")

    def set_limits(self, **limits):
        url = f"{ROOT}/quotas/{self.client.project_id}"
        return self.client.fleet.admin.put(url, {"quota": limits})


def on(*places):
    """A launch's fields for those networks and ports."""
    return {"networks": [{"port" if "mac_address" in p else "uuid": p["id"]} for p in places]}


def in_groups(*names):
    return {"networks": "auto", "security_groups": [{"name": name} for name in names]}
