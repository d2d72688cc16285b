"""Judges what the API tells its clients against what was committed while they waited."""

import math
import re
from collections import Counter, defaultdict
from typing import Any

from simulation.checks import Violation
from simulation.checks.limits import amounts
from simulation.checks.order import Order
from simulation.checks.records import Records
from simulation.fleet import Reply
from simulation.world import World
from skerry.models.servers import History, Server
from skerry.models.size import Size

AGE_BOUND_MS = 5000
UNKNOWN_OUTCOME = 504


class Effects:
    """Every write leaves a token behind: its request id, or a name that only it uses."""

    def __init__(self, world: World, records: Records) -> None:
        self._records, self._order = records, Order(world)
        self._landed: set[str] = set()
        self._refused: set[str] = set()
        # For each launch, however often it was sent with its key, the request that made it.
        self._made_by: dict[str, str] = {}
        self._batches: dict[tuple[str, str], list[str]] = defaultdict(list)
        self._deletes_not_refused: Counter[str] = Counter()
        records.on_server, records.on_history = self._server, self._history

    def answered(self, token: str, reply: Reply) -> None:
        if reply.status < 300 and token not in self._landed:
            raise Violation("what is acknowledged is committed", f"{token} got {reply}")
        if is_refusal(reply):
            if token in self._landed:
                raise Violation("nothing refused appears", f"{token} got {reply}")
            self._refused.add(token)

    def change_answered(self, token: str, home: str, began: float, reply: Reply) -> None:
        self.answered(token, reply)
        if reply.status < 300:
            self._order.acknowledged(home, began)
        elif reply.status == UNKNOWN_OUTCOME and token not in self._landed:
            self._order.abandoned(token, home)

    def launch_answered(self, launch: str, reply: Reply, least: int, most: int) -> None:
        if reply.status != 202:
            return self.answered(reply.headers["x-openstack-request-id"], reply)
        batches = (ids for (made, _), ids in self._batches.items() if made == launch)
        batch = next((ids for ids in batches if reply.id in ids), None)
        batch = batch or self._undone_batch(launch, reply.id)
        if batch is None:
            raise Violation("what is acknowledged is committed", f"launch {launch} got {reply}")
        if not least <= len(batch) <= most:
            raise Violation("one request has one effect", f"launch {launch} made {batch}")

    def _undone_batch(self, launch: str, server_id: str) -> list[str] | None:
        """The one with this server, if its site committed it just as a restore began."""
        for made in self._records.made_in_former_tails():
            ids = [server.id for server in made if server.metadata["launch"] == launch]
            if server_id in ids:
                return ids
        return None

    def delete_sent(self, server_id: str) -> None:
        self._deletes_not_refused[server_id] += 1

    def delete_answered(self, server_id: str, began: float, reply: Reply) -> None:
        records = self._records
        is_going = _is_going(records.living.get(server_id))
        rewound_at = records.rewound_at.get(server_id, -1)
        if reply.status < 300 and not is_going and rewound_at < began:
            raise Violation("what is acknowledged is committed", f"{server_id} is not deleted")
        versions = records.servers[server_id]
        went_back_at = records.went_back_at.get(next(filter(None, versions.since(0))).site, -1)
        # It may have landed, and been taken back together with the launch.
        is_undone = went_back_at >= began and not any(versions.since(went_back_at))
        if is_refusal(reply) and not is_undone:
            self._deletes_not_refused[server_id] -= 1
            after_rewind = versions.since(math.nextafter(rewound_at, math.inf))
            is_forgotten = rewound_at >= 0 and not any(after_rewind)
            if is_going and rewound_at < began and not is_forgotten:
                self._check_deleted_on_request(server_id)

    def _server(self, before: Server | None, after: Server | None) -> None:
        if before and _is_going(after):
            self._check_deleted_on_request(before.id)
        elif before and _is_going(before):
            raise Violation("a delete is final", f"{after} came back")
        if after and before is None:
            launch = after.metadata["launch"]
            is_repeat = self._made_by.setdefault(launch, after.request_id) != after.request_id
            if is_repeat and launch not in self._records.forgotten_keys:
                raise Violation("one key has one effect", f"launch {launch} was made twice")
            batch = self._batches[launch, after.request_id]
            if after.id not in batch:
                batch.append(after.id)
            elif not self._is_adopted(after):
                raise Violation("a delete is final", f"{after} came back")
            self._land(after.request_id)
        elif after and before and after.name != before.name:
            # A host gives back a later edit than the backup's, which keeps its own revision.
            is_old_edit = before.edited_at < after.edited_at < after.revision
            is_taken_back = is_old_edit and after.id in self._records.rewound_at
            if after.name in self._landed and not is_taken_back:
                raise Violation("one request has one effect", f"renamed to {after.name} again")
            self._land(after.name)

    def _is_adopted(self, server: Server) -> bool:
        """Whether its site has gone back, and has had no record of it since then until now."""
        went_back_at = self._records.went_back_at.get(server.site)
        if went_back_at is None:
            return False
        versions = self._records.servers[server.id].since(math.nextafter(went_back_at, math.inf))
        return not any(versions[:-1])

    def _history(self, history: History) -> None:
        done = Counter((past.request_id, past.action) for past in history.actions)
        for (request_id, action), times in done.items():
            if times > 1:
                raise Violation("one request has one effect", f"{action} {request_id} ran twice")
            self._land(request_id)

    def _land(self, token: str) -> None:
        if token in self._refused:
            raise Violation("nothing refused appears", f"{token} committed after its refusal")
        self._landed.add(token)
        self._order.landed(token)

    def _check_deleted_on_request(self, server_id: str) -> None:
        if not self._deletes_not_refused[server_id]:
            raise Violation("nothing refused appears", f"{server_id} went with no delete")


class Reads:
    """Each check runs at the moment of the answer; `began` is when the request was sent."""

    def __init__(self, world: World, records: Records) -> None:
        self._world, self._records = world, records

    def show(self, server_id: str, began: float, reply: Reply) -> None:
        if reply.status == 404:
            self.not_found(server_id, began)
        elif reply.status == 200 and reply.server["status"] == "UNKNOWN":
            self._check_row(reply.server, self._as_of(reply, reply.server["skerry:age_ms"], began))
        elif reply.status == 200:
            self._check_row(reply.server, began, "reads are linearizable")

    def not_found(self, server_id: str, began: float) -> None:
        if None not in self._records.servers[server_id].since(began):
            raise Violation("a 404 is never a guess", f"{server_id} exists")

    def listing(
        self, project_id: str, site: str | None, began: float, reply: Reply, own_launches: list[str]
    ) -> None:
        """`own_launches` were acknowledged by the same endpoint before this listing began."""
        freshness, rows = reply.json["freshness"], {r["id"]: r for r in reply.json["servers"]}
        if freshness["age_ms"] > AGE_BOUND_MS:
            raise Violation("a listing is within its bound", str(freshness))
        if len(rows) != len(reply.json["servers"]):
            raise Violation("a listing has each server once", str(reply))
        as_of = self._as_of(reply, freshness["age_ms"], began)
        for row in rows.values():
            is_unavailable = row["OS-EXT-AZ:availability_zone"] in freshness["unavailable_sites"]
            if row["status"] == "UNKNOWN" and not is_unavailable:
                raise Violation("a listing names its unavailable sites", f"{row} in {freshness}")
            if row["tenant_id"] != project_id:
                raise Violation("a listing keeps to its project", str(row))
            row_as_of = self._as_of(reply, row["skerry:age_ms"], began)
            self._check_row(row, row_as_of if is_unavailable else max(row_as_of, as_of))
        # A page that has a next one answers for every id from its last on.
        oldest = min(rows, default=None) if reply.json.get("servers_links") else ""
        for server in self._records.living.values() if oldest is not None else ():
            if server.id in rows or server.project_id != project_id or server.id < oldest:
                continue
            if site not in (None, server.site) or server.site in freshness["unavailable_sites"]:
                continue
            if server.id in own_launches and server.id not in self._records.rewound_at:
                raise Violation("a client sees what it just did", f"{server.id} is not listed")
            if None not in self._records.servers[server.id].since(as_of):
                raise Violation("ages are true", f"{server.id} is missing at {freshness}")

    def pages(self, project_id: str, began: float, pages: list[Reply]) -> None:
        """Pages come newest first, and skip no server that was there all along."""
        ids = [row["id"] for page in pages for row in page.json["servers"]]
        if ids != sorted(set(ids), reverse=True):
            raise Violation("a listing has each server once", str(ids))
        unavailable = {site for p in pages for site in p.json["freshness"]["unavailable_sites"]}
        for server in self._records.living.values():
            if server.project_id != project_id or server.id in ids or server.site in unavailable:
                continue
            if None not in self._records.servers[server.id].since(began - AGE_BOUND_MS / 1000):
                raise Violation("paging skips nothing", f"{server.id} is not in {ids}")

    def over_quota(self, project_id: str, wanted: Size, began: float, reply: Reply) -> None:
        """Sites answer a poll at different moments, so each counts at its peak since `began`."""
        records = self._records
        named = re.findall(r"site-\d+", reply.body.decode())
        for unit, amount in amounts(wanted).items():
            peaks = {
                site: max(amounts(size)[unit] for size in use.since(began))
                for site, use in records.use[project_id].items()
            }
            # A reserve counts only if the refusal names it.
            for site in named:
                reserved = records.limits.most_reserved(project_id, site, unit, began)
                peaks[site] = max(peaks.get(site, 0), reserved)
            peak = sum(peaks.values())
            if amount and peak + amount > min(records.limits.of_unit(project_id, unit, began)):
                return
        evidence = f"{wanted} on top of {records.total_use(project_id)} got {reply}"
        raise Violation("403 means that the quota is used up", evidence)

    def _as_of(self, reply: Reply, age_ms: int, began: float) -> float:
        """An age of 0 means linearizable: true at some moment while the client waited."""
        return min(reply.sent_at, self._world.now) - age_ms / 1000 if age_ms else began

    def _check_row(self, row: dict[str, Any], since: float, promise: str = "ages are true") -> None:
        shown = row["name"], row["flavor"]["vcpus"], row["locked"]
        state = row["status"], row["OS-EXT-STS:task_state"]
        versions = self._records.servers[row["id"]].since(since)
        for server in filter(None, versions):
            if shown == (server.name, server.flavor.vcpus, server.locked) and (
                row["status"] == "UNKNOWN" or state == (server.status, server.shown_task)
            ):
                return
        truth = [s and (s.name, s.flavor.vcpus, s.locked, s.status, s.shown_task) for s in versions]
        raise Violation(promise, f"{row['id']} shows {shown + state}; since {since:.4f}: {truth}")


def is_refusal(reply: Reply) -> bool:
    return reply.status >= 400 and reply.status != UNKNOWN_OUTCOME


def _is_going(server: Server | None) -> bool:
    return server is None or server.task == "deleting"
