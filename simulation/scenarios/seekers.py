"""Clients that act on what a listing leaves out: a script that seeks a name, and a poller."""

from dataclasses import dataclass, field
from datetime import UTC, datetime

from simulation.checks import Violation
from simulation.checks.answers import AGE_BOUND_MS
from simulation.checks.records import Records
from simulation.fleet import COMPUTE, Client, Reply
from simulation.knobs import is_shrunk
from simulation.scenarios.load import Load

LANDMARK = "landmark"
BOUND_S = AGE_BOUND_MS / 1000


@dataclass
class _Chain:
    """One client's polls, each from a bound before its last whole one, at any endpoint."""

    client: Client
    began_at: float
    since: float
    # The status and name of each server.
    seen: dict[str, tuple[str, str]] = field(default_factory=dict)
    # What the last whole poll's endpoint took that time to be. A first time has no such source.
    date: float | None = None


class Seekers:
    """Made before the first fault, when it boots two servers that every index then has."""

    def __init__(self, load: Load, records: Records, polled: list[Client]) -> None:
        self._load, self._records = load, records
        self._first_sites = list(load.fleet.sites)
        self.owner = load.fleet.new_tenant("settler")
        limits = {"instances": 2, "cores": 2, "ram": -1}
        records.limits.sent(self.owner.project_id, limits)
        load.fleet.admin.set_limits(self.owner.project_id, **limits).expect(200)
        # The last site keeps this project's rows. Those between the two have none.
        self._home, outpost = load.fleet.sites[0], load.fleet.sites[-1]
        self._landmark, _ = (
            self.owner.at(site).boot(site=site, name=name, metadata={"launch": name})
            for site, name in ((self._home, LANDMARK), (outpost, "outpost"))
        )
        load.world.run_for(BOUND_S)
        self._chains = [_Chain(client, load.world.now, load.world.now) for client in polled]
        self.habits = {self._seek: (1, 2), self._poll: (2, 4)}

    def _seek(self) -> None:
        load, client = self._load, self._load.somewhere(self.owner)
        # Some tools list everything, and search that themselves.
        query = load.chance.choice((f"name={LANDMARK}", f"name=^{LANDMARK}$", ""))
        # Only with one of these must the landmark's own site answer, whatever it knows of others.
        more = load.chance.choice(("", "", "&freshness=true", f"&availability_zone={self._home}"))
        query += more
        is_local = load.site_of(client) == self._home

        def judge(_: float, reply: Reply) -> None:
            if is_local and (more or b"Name a zone" not in reply.body):
                load.require_served(f"{client.endpoint}: seek {query}", reply)
            is_due = self._landmark not in self._records.rewound_at
            if reply.status == 200 and is_due and self._landmark.encode() not in reply.body:
                named = reply.headers["skerry-unavailable-sites"]
                evidence = f"{client.endpoint} found no {LANDMARK}, and named {named} sites"
                raise Violation("absence is never a guess", evidence)

        pending = client.begin("GET", f"{COMPUTE}/servers?{query}")
        load.follow(f"seek {query}", client, pending, (200,), judge)

    def poll_once_more(self) -> None:
        """Whatever the storm kept from the pollers is due once it is over."""
        for chain in self._chains:
            self._poll(chain)

    def _poll(self, chain: _Chain | None = None) -> None:
        load, chain = self._load, chain or self._load.chance.choice(self._chains)
        client = load.somewhere(chain.client)
        node = load.fleet.endpoint(client.endpoint)
        if node.program is None:
            return
        skew_s, since, date = node.wall_skew_s, chain.since, node.runtime.clock.wall()
        wall = (chain.date or date - skew_s - (load.world.now - since)) - BOUND_S

        def judge(began: float, reply: Reply) -> None:
            if chain.since != since or node.wall_skew_s != skew_s:
                return
            if reply.status == 400:
                if not self._may_have_forgotten():
                    raise Violation("only documented answers", f"poll {query} got {reply}")
                chain.began_at, chain.since, chain.seen = load.world.now, load.world.now, {}
                chain.date = None
            elif reply.status == 200 and "servers_links" not in reply.json:
                load.tally["polls"] += 1
                chain.since, chain.date = began, date
                chain.seen |= {r["id"]: (r["status"], r["name"]) for r in reply.json["servers"]}
                self._check_poll(chain, reply.json["freshness"]["unavailable_sites"])

        query = f"freshness=true&changes-since={datetime.fromtimestamp(wall, UTC):%FT%TZ}"
        pending = client.begin("GET", f"{COMPUTE}/servers/detail?{query}")
        load.follow(f"poll {query}", client, pending, (200, 400), judge)

    def _may_have_forgotten(self) -> bool:
        """Only a restore, a retirement or too many deletions leave a poll with no answer."""
        is_whole = self._load.fleet.sites == self._first_sites
        has_gone_back = any(site in self._records.went_back_at for site in self._first_sites)
        return has_gone_back or not is_whole or is_shrunk("listing.copies.index.MAX_GRAVE_BYTES")

    def _check_poll(self, chain: _Chain, unavailable_sites: list[str]) -> None:
        for server_id, versions in self._records.servers.items():
            ever = list(filter(None, versions.since(0)))
            if not ever or ever[0].project_id != chain.client.project_id:
                continue
            if ever[0].site in unavailable_sites:
                continue
            lately = versions.since(chain.since - BOUND_S)
            true: set[object] = {(s.status, s.name) if s else "DELETED" for s in lately}
            if len(lately) >= len(versions.since(chain.began_at)):
                true.add(None)  # It has not changed since the chain began, or only of late.
            seen = chain.seen.get(server_id)
            if ("DELETED" if seen and seen[0] == "DELETED" else seen) not in true:
                evidence = f"{server_id} is known as {seen}, and was {true}"
                raise Violation("a poller misses nothing", evidence)
