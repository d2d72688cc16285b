"""A lab as a test sees it: real processes, reached through the public API."""

from functools import partial
from typing import Any

from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS, Client, Reply
from skerry.lab.control import Lab
from skerry.lab.status import lab_status, leader_of
from tests.lab.waiting import eventually


class RealFleet:
    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        cluster = lab.cluster
        self.admin = Client(self.api("site-001"), cluster["cacert"]).log_in(**cluster["admin"])

    def api(self, where: str) -> str:
        """The URL of a node, or of a site's first node."""
        return self.node(where if "/" in where else f"{where}/node-1")["api"]

    def node(self, name: str) -> dict[str, Any]:
        cluster = self.lab.cluster
        groups = cluster["sites"] + cluster["regions"]
        everything = [node for group in groups for node in group["nodes"]] + cluster["agents"]
        return next(node for node in everything if node["name"] == name)

    def leader(self, group: str) -> str:
        return eventually(lambda: leader_of(self.lab, group))

    def health(self, name: str) -> str:
        return lab_status(self.lab, name)["nodes"][0]["health"]

    def wait_until_healthy(self) -> None:
        eventually(lambda: all(node["health"] == "ok" for node in lab_status(self.lab)["nodes"]))

    def wait_until_rejoined(self, sites: list[str]) -> None:
        """A site that was cut may refuse calls for 10 s more, which the next test must not meet."""
        for node in lab_status(self.lab)["nodes"] if sites else ():
            if node["role"] == "site" and node["site"] in sites and node["health"] == "ok":
                eventually(partial(_reaches_the_fleet, self.admin.at(self.api(node["name"]))))

    def new_tenant(self, name: str, **limits: int) -> "Tenant":
        """A project of its own, in which the demo user is a member."""
        admin, demo = self.admin, self.lab.cluster["demo"]
        made = admin.send("POST", "/identity/v3/projects", {"project": {"name": name}}).expect(201)
        project = made.json["project"]["id"]
        user = admin.get("/identity/v3/users?name=demo").json["users"][0]["id"]
        admin.send("PUT", f"/identity/v3/projects/{project}/users/{user}/roles/member").expect(204)
        if limits:
            quota = f"/compute/v2.1/os-quota-sets/{project}"
            admin.send("PUT", quota, {"quota_set": limits}).expect(200)
        return Tenant(self, demo | {"project": name})


def _reaches_the_fleet(admin: Client) -> Reply:
    """Only a region says that a project does not exist."""
    admin.get(f"/identity/v3/projects/{'0' * 32}").expect(404)
    return admin.get(f"{SERVERS}?complete=true").expect(200)


class Tenant:
    """Each call names the site or node that it is sent to."""

    def __init__(self, fleet: RealFleet, account: dict[str, str]) -> None:
        self.account = account
        self._fleet = fleet
        self._client = fleet.admin._replace(token="").log_in(**account)

    def at(self, where: str) -> Client:
        return self._client.at(self._fleet.api(where))

    def launch(self, where: str, flavor: str = "c1", site: str | None = None) -> Reply:
        return self.at(where).launch("vm", flavor, IMAGES["cirros"], site or where.split("/")[0])

    def boot(self, where: str, flavor: str = "c1", site: str | None = None) -> str:
        server_id = self.launch(where, flavor, site).expect(202).json["server"]["id"]
        self.wait_for(where, server_id, "ACTIVE")
        return server_id

    def show(self, where: str, server_id: str) -> Reply:
        return self.at(where).get(f"{SERVERS}/{server_id}")

    def wait_for(self, where: str, server_id: str, status: str) -> None:
        eventually(
            lambda: self.show(where, server_id).expect(200).json["server"]["status"] == status
        )

    def resize(self, where: str, server_id: str, flavor: str) -> None:
        action = f"{SERVERS}/{server_id}/action"
        self.at(where).send("POST", action, {"resize": {"flavorRef": flavor}}).expect(202)
        self.wait_for(where, server_id, "VERIFY_RESIZE")
        self.at(where).send("POST", action, {"confirmResize": None}).expect(204)
        self.wait_for(where, server_id, "ACTIVE")

    def delete(self, where: str, server_id: str) -> None:
        self.at(where).send("DELETE", f"{SERVERS}/{server_id}").expect(204)
        eventually(lambda: self.show(where, server_id).status == 404)

    def listing(self, where: str, query: str = "") -> Any:
        return self.at(where).get(f"{SERVERS}/detail?freshness=true&{query}").expect(200).json

    def statuses(self, where: str, query: str = "") -> dict[str, str]:
        return {row["id"]: row["status"] for row in self.listing(where, query)["servers"]}
