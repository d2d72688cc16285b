"""A tenant's real guests at a lab's first site."""

import base64

from skerry.lab.catalog import BOOTABLE_IMAGE
from skerry.lab.client import SERVERS
from skerry.lab.real_guests import socket_in
from tests.agent.machines import domains_at, qemus
from tests.lab.waiting import eventually

SITE, AGENT, MACHINE = "site-001", "site-001/agent", "site-001/libvirt"


class Guests:
    def __init__(self, fleet):
        self.lab, self.admin, self.tenant = fleet.lab, fleet.admin, fleet.new_tenant("guests")
        self.directory = self.lab.folder.data_dir(AGENT) / "guests" / "site-001-host-01"

    def launch(self, user_data="", image=BOOTABLE_IMAGE, site=SITE, flavor="42", **fields):
        server = {"name": "vm", "flavorRef": flavor, "imageRef": image, "availability_zone": site}
        server["user_data"] = base64.b64encode(user_data.encode()).decode()
        reply = self.tenant.at(SITE).send("POST", SERVERS, {"server": server | fields})
        return reply.expect(202).json["server"]["id"]

    def boot(self, user_data="", **fields):
        server_id = self.launch(user_data, **fields)
        self.wait_for(server_id, "ACTIVE", "boot 1")
        return server_id

    def act(self, server_id, action, argument=None):
        path = f"{SERVERS}/{server_id}/action"
        return self.tenant.at(SITE).send("POST", path, {action: argument})

    def console(self, server_id):
        return self.act(server_id, "os-getConsoleOutput").expect(200, 409).json.get("output", "")

    def wait_for(self, server_id, status, text=""):
        self.tenant.wait_for(SITE, server_id, status)
        if text:
            eventually(lambda: text in self.console(server_id))

    def fault(self, server_id):
        self.wait_for(server_id, "ERROR")
        return self.tenant.show(SITE, server_id).json["server"]["fault"]["message"]

    def emulators(self, server_id=""):
        return qemus(self.lab.processes(MACHINE)[0].pid, server_id)

    def assert_only(self, *server_ids, is_cut=False):
        """By the processes, by libvirt, by the disks and by the site's books."""
        libvirt = domains_at(socket_in(self.lab.folder.machines / MACHINE)).connection
        assert {domain.UUIDString() for domain in libvirt.listAllDomains()} == set(server_ids)
        assert {path.name for path in self.directory.glob("*")} == set(server_ids)
        assert len(self.emulators()) == len(server_ids)
        path = "/compute/v2.1/os-hypervisors/detail" + "?partial=true" * is_cut
        hosts = self.admin.get(path).expect(200).json["hypervisors"]
        assert sum(host["vcpus_used"] for host in hosts) == len(server_ids)
