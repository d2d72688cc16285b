"""The calls of `hot_site.py`, and the books against which every answer is checked."""

import asyncio
import math
import time
from bisect import bisect
from functools import partial
from itertools import accumulate
from operator import attrgetter
from random import Random

import msgspec
from isal import isal_zlib
from lean_client import Endpoint, header

from skerry.lab.bench import accounts
from skerry.lab.bench.client import BROKEN, NOT_SENT
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import SERVERS, Fleet, for_each

# The third site of a region has no listing index of its own, so its pages cross the WAN.
HOT, OTHERS = 2, (0, 1, 3, 4, 5)
TENANTS, BASE_HERE, BASE_ELSEWHERE = 96, 50, 10
FLAVORS = {1: 35, 2: 35, 4: 18, 8: 9, 16: 3}
READS_A_LAUNCH, PAGE = 9, f"{SERVERS}/detail?limit=100"
POLL_SHARE, POLL_BACK_S = 0.05, 3
MEAN_LIFE_S, LONGEST_LIFE_S = 1.0, 4.0
CONNECTIONS, MOST_WAITING = 192, 6000
ENDLESS_MS = 1e6
SERVED = {"launch": (202,), "delete": (204,), "status": (200, 404), "page": (200,), "poll": (200,)}
UNANSWERED = {BROKEN: "broken", NOT_SENT: "not sent"}
id_of, tenant_of = attrgetter("id"), attrgetter("tenant_id")
now = time.monotonic


class Row(msgspec.Struct, gc=False):
    id: str
    tenant_id: str
    status: str
    task: str | None = msgspec.field(name="OS-EXT-STS:task_state")


class Page(msgspec.Struct):
    servers: list[Row]
    servers_links: list[dict[str, str]] = []


class Shown(msgspec.Struct):
    server: Row


decode_page, decode_shown = (msgspec.json.Decoder(kind).decode for kind in (Page, Shown))


class Vm(msgspec.Struct, gc=False):
    """When its launch was answered, its delete was sent and answered, and it was seen ACTIVE."""

    id: str
    made_at: float
    is_here: bool = True
    asked_at: float = -math.inf
    doomed_at: float = math.inf
    deleted_at: float = math.inf
    active_at: float = math.inf

    def fault_in(self, row, began):
        if row.status == "DELETED" and self.doomed_at < math.inf:
            return None
        if row.status not in ("BUILD", "ACTIVE"):
            return f"is {row.status}"
        if self.deleted_at < began and row.task != "deleting":
            return "is not being deleted"
        if self.active_at < began and row.status == "BUILD":
            return "went back to BUILD"
        return None


class Tenant:
    def __init__(self, project_id, token, has_keys, accepts):
        self.id, self.token, self.has_keys = project_id, token, has_keys
        self.lines = (
            "HTTP/1.1\r\nHost: skerry\r\nOpenStack-API-Version: compute 2.79\r\n"
            f"X-Auth-Token: {token}\r\nAccept-Encoding: {accepts}\r\n"
        )
        self.living, self.base, self.recent, self.unknown_launches = {}, [], [], 0


class Sender:
    """One process's tenants. They follow Zipf's law, and no other process calls for them."""

    def __init__(self, directory, access, number, count, accepts):
        self.directory, self.access, self.count = directory, access, count
        self.accepts = accepts
        self.numbers, self.random = range(number, TENANTS, count), Random()
        weights = [1 / rank for rank in range(1, len(self.numbers) + 1)]
        self.weights = [weight / sum(weights) for weight in weights]
        self.figures, self.under_way = Figures(), 0
        self.counted_from, self.ends_at, self.acks = math.inf, math.inf, []

    async def prepare(self, highest_rate):
        self.fleet, self.tenants = Fleet(self.directory), []
        nodes = self.fleet.sites[HOT]["nodes"]
        self.endpoints = [Endpoint(node["api"], CONNECTIONS) for node in nodes]
        self.bodies = [
            msgspec.json.encode(self.order(HOT, cores)).decode()
            for cores, percent in FLAVORS.items()
            for _ in range(percent)
        ]
        for number, weight in zip(self.numbers, self.weights, strict=True):
            project = await accounts.open_project(self.fleet, self.access, HOT, number)
            tenant = Tenant(*project, (number + number // self.count) % 2, self.accepts)
            mean = BASE_HERE + BASE_ELSEWHERE * len(OTHERS)
            mean += round(highest_rate / self.count * weight * MEAN_LIFE_S)
            await accounts.set_quota(self.fleet, self.access, HOT, tenant.id, 3 * mean, 12 * mean)
            self.tenants.append(tenant)

        async def add(job):
            tenant, site = job
            body = self.order(site, 1)
            made = await self.fleet.insist(site, "POST", SERVERS, tenant.token, body, [202])
            vm = Vm(made.json()["server"]["id"], now(), site == HOT)
            tenant.living[vm.id] = vm
            if vm.is_here:
                tenant.base.append(vm)
                tenant.recent.append(vm)

        sites = [HOT] * BASE_HERE + [*OTHERS] * BASE_ELSEWHERE
        self.random.shuffle(sites)
        await for_each([(tenant, site) for site in sites for tenant in self.tenants], add, 16)

    def order(self, site, cores):
        server = {"name": "vm", "flavorRef": accounts.flavor_id(cores), "networks": "auto"}
        where = {"imageRef": accounts.IMAGE_ID, "availability_zone": self.fleet.sites[site]["name"]}
        return {"server": server | where}

    async def run(self, rate, start, seconds):
        """Calls that are due before `start` warm the site up, and are checked but not timed."""
        self.figures, self.acks = Figures(), []
        self.counted_from, self.ends_at = start, start + seconds
        chance, due, weights = self.random, now(), list(accumulate(self.weights))
        habits = [self.launch, self.page, *[self.status] * READS_A_LAUNCH]
        calls_a_second = rate / self.count * len(habits)
        while due < self.ends_at:
            await asyncio.sleep(0.001)
            until = min(now(), self.ends_at)
            while due < until:
                habit = self.pick(habits)
                if self.under_way < MOST_WAITING:
                    habit(self.tenants[bisect(weights, chance.random() * weights[-1])], due)
                else:
                    self.note(habit.__name__, due, NOT_SENT, b"")
                due += chance.expovariate(calls_a_second)
        while self.under_way:
            await asyncio.sleep(0.1)
        await asyncio.sleep(LONGEST_LIFE_S)
        for tenant in self.tenants:
            for vm in [vm for vm in tenant.living.values() if vm.doomed_at < math.inf]:
                await self.fleet.insist(
                    HOT, "DELETE", self.path(vm), tenant.token, None, [204, 404]
                )
                tenant.living.pop(vm.id, None)
        return self.figures, self.acks

    def pick(self, choices):
        return choices[int(self.random.random() * len(choices))]

    def note(self, kind, due, status, body):
        if self.counted_from <= due < self.ends_at:
            figures, took_ms = self.figures, (now() - due) * 1000
            figures.counts["bytes"] += len(body)
            if status in SERVED[kind]:
                figures.add(kind, took_ms)
                figures.counts[kind] += 1
            else:
                figures.add(kind, ENDLESS_MS)
                figures.add(f"{status}", took_ms)
                figures.counts[f"{kind} {UNANSWERED.get(status, status)}"] += 1

    def call(self, kind, due, request, check, tries=3):
        """As behind a balancer, a call passes over a node that refuses connections."""
        endpoint = self.pick(self.endpoints)
        if endpoint.refused_at and endpoint.refused_at > (lately := now() - 0.5):
            endpoint = self.pick([e for e in self.endpoints if e.refused_at < lately] or [endpoint])
        self.under_way += 1
        endpoint.call(request.encode(), partial(self.hear, kind, due, request, check, tries))

    def hear(self, kind, due, request, check, tries, status, head, body):
        self.under_way -= 1
        if status == NOT_SENT and tries > 1:
            return self.call(kind, due, request, check, tries - 1)
        self.note(kind, due, status, body)
        if status in (429, 503, 504):
            self.figures.error_examples[f"{kind} {status}"] = f"{status} {body[:300]}"
        elif status not in SERVED[kind] and status not in UNANSWERED:
            self.figures.wrong(f"{request.partition(' HTTP')[0]} gave {status} {body[:300]}")
        try:
            if b"\nContent-Encoding: gzip" in head:
                body = isal_zlib.decompress(body, 31, int.from_bytes(body[-4:], "little"))
            check(status, head, body)
        except Exception as error:
            self.figures.wrong(f"an answer could not be read: {error!r}")

    def path(self, vm):
        return f"{SERVERS}/{vm.id}"

    def launch(self, tenant, due):
        body = self.pick(self.bodies)
        key = f"Idempotency-Key: {self.random.randbytes(18).hex()}\r\n" if tenant.has_keys else ""
        about = f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
        request = f"POST {SERVERS} {tenant.lines}{key}{about}\r\n{body}"
        self.call("launch", due, request, partial(self.check_launch, tenant, due))

    def check_launch(self, tenant, due, status, _head, body):
        tenant.unknown_launches += status in (BROKEN, 504)
        if status == 202:
            vm = Vm(msgspec.json.decode(body)["server"]["id"], now(), asked_at=due)
            if tenant.living.setdefault(vm.id, vm) is not vm:
                self.figures.wrong(f"{vm.id} was launched twice")
            tenant.recent[self.random.randrange(len(tenant.recent))] = vm
            self.acks.append(vm.made_at)
            life_s = min(self.random.expovariate(1 / MEAN_LIFE_S), LONGEST_LIFE_S / 2)
            end = self.delete, tenant, vm.made_at + life_s, vm
            asyncio.get_running_loop().call_later(life_s, *end)

    def delete(self, tenant, due, vm):
        vm.doomed_at, request = now(), f"DELETE {self.path(vm)} {tenant.lines}\r\n"
        self.call("delete", due, request, partial(self.check_delete, tenant, vm))

    def check_delete(self, tenant, vm, status, _head, _body):
        if status == 204:
            vm.deleted_at = now()
            tenant.living.pop(vm.id, None)

    def status(self, tenant, due):
        """Nine in ten ask for a server that has not been deleted."""
        if (vm := self.pick(tenant.recent)).doomed_at < math.inf and self.random.random() < 0.9:
            vm = self.pick(tenant.base)
        request = f"GET {self.path(vm)} {tenant.lines}\r\n"
        self.call("status", due, request, partial(self.check_status, tenant, vm, now()))

    def check_status(self, tenant, vm, began, status, _head, body):
        if status == 404 and vm.doomed_at == math.inf:
            self.figures.wrong(f"{vm.id} was not found")
        elif status == 200:
            row = decode_shown(body).server
            fault = vm.fault_in(row, began)
            if fault or (row.id, row.tenant_id) != (vm.id, tenant.id):
                self.figures.wrong(f"{vm.id} {fault or 'was shown as another'}")
            if row.status == "ACTIVE" and vm.active_at == math.inf:
                vm.active_at = now()

    def page(self, tenant, due):
        began, kind, path, changed_after = now(), "page", PAGE, -math.inf
        if self.random.random() < POLL_SHARE:
            since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - POLL_BACK_S))
            kind, path = "poll", f"{PAGE}&changes-since={since}"
            changed_after = began - POLL_BACK_S / 2
        check = partial(self.check_page, tenant, began, changed_after)
        self.call(kind, due, f"GET {path} {tenant.lines}\r\n", check)

    def check_page(self, tenant, began, changed_after, status, head, body):
        if status != 200:
            return
        page = decode_page(body)
        rows = dict(zip(ids := list(map(id_of, page.servers)), page.servers, strict=True))
        if ids != sorted(rows, reverse=True)[:100]:
            return self.figures.wrong(f"a page of {tenant.id} has {len(rows)} rows, or no order")
        if set(map(tenant_of, page.servers)) - {tenant.id}:
            self.figures.wrong(f"a page of {tenant.id} has another's server")
        if int(header(head, b"\nSkerry-Unavailable-Sites: ")):
            self.figures.counts["partial pages"] += 1
            return
        age_s = int(header(head, b"\nSkerry-Age-Ms: ")) / 1000
        oldest = ids[-1] if page.servers_links else ""
        self.figures.add("age", age_s * 1000)
        for vm in map(tenant.living.get, filter(oldest.__le__, tenant.living.keys() - rows.keys())):
            is_due = vm.made_at < began - (0 if vm.is_here else age_s) and vm.doomed_at == math.inf
            if is_due and vm.asked_at >= changed_after:
                self.figures.wrong(f"{vm.id} is not listed")
        for vm in tenant.recent:
            if (row := rows.get(vm.id)) and (fault := vm.fault_in(row, began)):
                self.figures.wrong(f"in a page, {vm.id} {fault}")

    async def audit(self):
        """A launch that got no answer may have left a server. Nothing else may differ."""
        self.figures = Figures()
        for tenant in self.tenants:
            path = f"{SERVERS}/detail?complete=true"
            rows = await self.fleet.rows(HOT, path, tenant.token)
            found = {row["id"] for row in rows if row["OS-EXT-STS:task_state"] != "deleting"}
            if lost := tenant.living.keys() - found:
                self.figures.wrong(f"{len(lost)} servers of {tenant.id} are lost")
            if len(strays := found - tenant.living.keys()) > tenant.unknown_launches:
                self.figures.wrong(f"{tenant.id} has {len(strays)} servers too many")
        return self.figures
