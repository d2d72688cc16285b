"""A user who revokes tokens, and tries them again at every node of a site that knows of that."""

from dataclasses import dataclass

from simulation.checks import Violation
from simulation.checks.records import Records
from simulation.checks.replication import TrueLog
from simulation.fleet import COMPUTE, Client, Reply
from simulation.fleet.fleet import PASSWORD
from simulation.scenarios.load import Load
from skerry.models.directory import Revocation

USER = "leaver"
TOKENS = "/identity/v3/auth/tokens"
# A node may answer for a second from what its site last confirmed, by a clock that drifts.
CONFIRMED_FOR_S = 1.01
# A node that is behind is most likely to lack the latest.
MOST_TRIED = 2
# One needs a level copy of the directory, and the other can have another node check its caller.
URLS = (f"{COMPUTE}/flavors", f"{COMPUTE}/servers")


@dataclass(frozen=True)
class _Revoked:
    client: Client
    audit_id: str
    sent_at: float


class Access:
    def __init__(self, load: Load, records: Records, true_logs: dict[str, TrueLog]) -> None:
        self._load, self._records, self._true_logs = load, records, true_logs
        self._owner = load.fleet.new_tenant(USER)
        self._revoked: list[_Revoked] = []
        self.habits = {self._log_in_and_out: (1,), self._come_back: (2,)}

    def _log_in_and_out(self) -> None:
        load, entry = self._load, self._load.somewhere(self._owner)

        def log_out(_: float, reply: Reply) -> None:
            if reply.status == 201 and load.is_running:
                client = load.somewhere(entry.logged_in(reply))
                audit_id = reply.json["token"]["audit_ids"][0]
                self._revoked.append(_Revoked(client, audit_id, load.world.now))
                pending = client.begin("DELETE", TOKENS, None, {"x-subject-token": client.token})
                load.follow(f"revoke {audit_id}", client, pending, (204, 401, 404), lambda *_: None)

        pending = entry.begin_login(USER, PASSWORD, USER)
        load.follow(f"log in as {USER}", entry, pending, (201, 401), log_out)

    def _come_back(self) -> None:
        load, site = self._load, self._load.chance.choice(self._load.fleet.sites)
        prefix, values = Revocation.schema.primary.prefix, self._true_logs[site].values
        rows = (row for key, row in values.items() if key.startswith(prefix))
        known = {Revocation.schema.decode(row).audit_id for row in rows}
        for revoked in [r for r in self._revoked if r.audit_id in known][-MOST_TRIED:]:
            for node in load.fleet.nodes(site):
                wait_s = CONFIRMED_FOR_S + load.chance.expovariate(1)
                load.world.after(wait_s, self._use, revoked, site, node.name)

    def _use(self, revoked: _Revoked, site: str, node: str) -> None:
        load, client = self._load, revoked.client.at(node)

        def judge(_: float, reply: Reply) -> None:
            load.tally["uses of a revoked token"] += 1
            went_back = (self._records.went_back_at.get(name, -1) for name in load.fleet.regions)
            if reply.status == 200 and max(went_back) < revoked.sent_at:
                evidence = f"{node} took {revoked.audit_id}, whose revocation {site} had stored"
                raise Violation("ended access stays ended", evidence)

        if load.is_running and site in load.fleet.sites:
            pending = client.begin("GET", load.chance.choice(URLS))
            load.follow(f"use {revoked.audit_id}", client, pending, (200, 401), judge)
