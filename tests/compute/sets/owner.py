"""One server set, as its tenant and its sites' stores see it."""

from simulation.fleet.sets import SETS, begin_new_set, begin_set_change
from skerry.models.servers import Server

FIRST = "site-001"


class OwnedSet:
    def __init__(self, client, **fields):
        self.client, self.fleet, self.world = client, client.fleet, client.fleet.world
        self.id = begin_new_set(client, **fields).result().expect(201).json["server_set"]["id"]
        self.url = f"{SETS}/{self.id}"

    def change(self, status=200, **fields):
        return begin_set_change(self.client, self.id, **fields).result().expect(status)

    def show(self, query="", at=FIRST):
        return self.client.at(at).get(self.url + query).expect(200).json["server_set"]

    def status(self, site=FIRST, at=FIRST):
        return next(each for each in self.show(at=at)["status"] if each["site"] == site)

    def members(self, site=FIRST):
        servers = self.fleet.leader(site).program.homes.local.query(Server)
        return [server for server in servers if server.in_set and server.in_set.id == self.id]

    def ids(self, site=FIRST):
        return {server.id for server in self.members(site)}

    def active(self, site=FIRST):
        return {s.id for s in self.members(site) if s.status == "ACTIVE" and not s.task}

    def whole(self, within_s=10):
        deadline = self.world.now + within_s
        self.world.run_for(1)
        while not (shown := self.show())["is_whole"]:
            assert self.world.now < deadline, shown["status"]
            self.world.run_for(0.2)
        return self

    def watch(self, seconds, site=FIRST):
        """The site's members, every 20 ms."""
        for _ in range(int(seconds * 50)):
            self.world.run_for(0.02)
            yield self.members(site)
