"""One site takes a whole fleet's peak, inside a small fleet with 1% loss.

    python benchmarks/hot_site.py --seconds 600 --kills --overload
    python benchmarks/hot_site.py --rates 500 1000 2000 3000 --cores 4
    python benchmarks/hot_site.py --skerry ../old/.venv/bin/skerry --rates 300 400 600

A rate is launches a second. With each launch come its delete, nine status reads, and one detailed
page of 100 of a tenant's servers from the whole fleet. Half of the tenants send idempotency keys,
one page in twenty is a poll for changes, all calls accept gzip, and each of 400 hosts has its own
agent. The load is open loop, and a call is timed from when it was due. A call that is refused or
lost is not sent again, and counts as endless.
Every answer is checked against its tenant's books, and at the end so is every server.

The site holds a rate if its launches' p99 is under 50 ms and it serves 99% of all calls. The kills
come at the highest rate that it held, and the overload is twice that. `--skerry` runs the lab and
this checkout sends the load, so two versions meet the same calls. Exits with 1 on a wrong answer.
"""

import argparse
import asyncio
import json
import math
import os
import subprocess
import sys
import tempfile
import time
import uuid
import zlib
from contextlib import suppress
from itertools import accumulate, pairwise
from pathlib import Path
from random import Random

import msgspec
import psutil
import uvloop

from skerry.lab.bench import accounts
from skerry.lab.bench.client import BROKEN, NOT_SENT
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import SERVERS, Fleet, for_each
from skerry.lab.bench.shares import Shares
from skerry.lab.bench.usage import cpu_seconds_of
from skerry.node.process import allow_many_files

SHAPE = ["--sites=6", "--regions=2", "--loss=1", "--hosts=400", "--host-size=512,2097152,10240"]
# The third site of a region has no listing index of its own, so its pages cross the WAN.
HOT, OTHERS = 2, (0, 1, 3, 4, 5)
TENANTS, BASE_HERE, BASE_ELSEWHERE = 96, 50, 10
FLAVORS = {1: 35, 2: 35, 4: 18, 8: 9, 16: 3}
READS_A_LAUNCH, PAGE = 9, f"{SERVERS}/detail?limit=100"
POLL_SHARE, POLL_BACK_S = 0.05, 3
MEAN_LIFE_S, LONGEST_LIFE_S = 1.0, 4.0
CONNECTIONS, MOST_WAITING = 192, 1500
WARMUP_S, KILL_S, KILL_AFTER_S = 8.0, 12.0, 3.0
TARGET_MS, ENDLESS_MS = 50.0, 1e6
KINDS = ("launch", "delete", "status", "page", "poll")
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
    def __init__(self, project_id, token, has_keys):
        self.id, self.token, self.has_keys = project_id, token, has_keys
        self.living, self.base, self.recent, self.unknown_launches = {}, [], [], 0


class Sender:
    """One process's tenants. They follow Zipf's law, and no other process calls for them."""

    def __init__(self, directory, access, number, count, accepts):
        self.directory, self.access, self.count = directory, access, count
        self.accepts = f"Accept-Encoding: {accepts}\r\n"
        self.numbers, self.random = range(number, TENANTS, count), Random()
        weights = [1 / rank for rank in range(1, len(self.numbers) + 1)]
        self.weights = [weight / sum(weights) for weight in weights]
        self.figures, self.tasks, self.down_until = Figures(), set(), {}
        self.counted_from, self.ends_at, self.acks = math.inf, math.inf, []

    async def prepare(self, highest_rate):
        self.fleet, self.tenants = Fleet(self.directory, max_connections=CONNECTIONS), []
        self.endpoints = self.fleet.endpoints[HOT]
        for number, weight in zip(self.numbers, self.weights, strict=True):
            project = await accounts.open_project(self.fleet, self.access, HOT, number)
            tenant = Tenant(*project, has_keys=(number + number // self.count) % 2)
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
                (tenant,) = chance.choices(self.tenants, cum_weights=weights)
                self.begin(chance.choice(habits), tenant, due)
                due += chance.expovariate(calls_a_second)
        while self.tasks:
            await asyncio.wait(self.tasks)
        await asyncio.sleep(LONGEST_LIFE_S)
        for tenant in self.tenants:
            for vm in [vm for vm in tenant.living.values() if vm.doomed_at < math.inf]:
                await self.fleet.insist(
                    HOT, "DELETE", self.path(vm), tenant.token, None, [204, 404]
                )
                tenant.living.pop(vm.id, None)
        return self.figures, self.acks

    def begin(self, habit, tenant, due, *more):
        if len(self.tasks) < MOST_WAITING or habit == self.delete:
            self.tasks.add(task := asyncio.create_task(habit(tenant, due, *more)))
            task.add_done_callback(self.finish)
        else:
            self.note(habit.__name__, due, False, "not sent")

    def finish(self, task):
        self.tasks.remove(task)
        if error := task.exception():
            self.figures.wrong(f"an answer could not be read: {error!r}")

    def note(self, kind, due, is_served, status):
        if self.counted_from <= due < self.ends_at:
            self.figures.add(kind, (now() - due) * 1000 if is_served else ENDLESS_MS)
            self.figures.counts[kind if is_served else f"{kind} {status}"] += 1

    async def call(self, kind, due, tenant, method, path, body, served, extra=""):
        """As behind a balancer, a call passes over a node that refuses connections."""
        first = self.random.randrange(len(self.endpoints))
        for step in range(len(self.endpoints)):
            endpoint = self.endpoints[first - step]
            if step == len(self.endpoints) - 1 or self.down_until.get(endpoint, 0) < now():
                answer = await endpoint.call(method, path, tenant.token, body, self.accepts + extra)
                if answer.status != NOT_SENT:
                    break
                self.down_until[endpoint] = now() + 0.5
        status = {BROKEN: "broken", NOT_SENT: "not sent"}.get(answer.status, answer.status)
        self.note(kind, due, status in served, status)
        if self.counted_from <= due < self.ends_at:
            self.figures.counts["bytes"] += len(answer.body)
            if status == 429:
                self.figures.add("429", (now() - due) * 1000)
        if answer.headers.get(b"content-encoding") == b"gzip":
            answer = answer._replace(body=zlib.decompress(answer.body, 31))
        if status in (429, 503, 504):
            self.figures.error_examples[f"{kind} {status}"] = str(answer)
        elif status not in (*served, "broken", "not sent"):
            self.figures.wrong(f"{method} {path} gave {answer}")
        return answer

    def path(self, vm):
        return f"{SERVERS}/{vm.id}"

    async def launch(self, tenant, due):
        (cores,) = self.random.choices(list(FLAVORS), FLAVORS.values())
        body = self.order(HOT, cores)
        key = f"Idempotency-Key: {uuid.uuid4()}\r\n" if tenant.has_keys else ""
        answer = await self.call("launch", due, tenant, "POST", SERVERS, body, (202,), key)
        tenant.unknown_launches += answer.status in (BROKEN, 504)
        if answer.status == 202:
            vm = Vm(answer.json()["server"]["id"], now(), asked_at=due)
            if tenant.living.setdefault(vm.id, vm) is not vm:
                self.figures.wrong(f"{vm.id} was launched twice")
            tenant.recent[self.random.randrange(len(tenant.recent))] = vm
            self.acks.append(vm.made_at)
            life_s = min(self.random.expovariate(1 / MEAN_LIFE_S), LONGEST_LIFE_S / 2)
            end = self.begin, self.delete, tenant, vm.made_at + life_s, vm
            asyncio.get_running_loop().call_later(life_s, *end)

    async def delete(self, tenant, due, vm):
        vm.doomed_at = now()
        answer = await self.call("delete", due, tenant, "DELETE", self.path(vm), None, (204,))
        if answer.status == 204:
            vm.deleted_at = now()
            tenant.living.pop(vm.id, None)

    async def status(self, tenant, due):
        """Nine in ten ask for a server that has not been deleted."""
        chance, began = self.random, now()
        if (vm := chance.choice(tenant.recent)).doomed_at < math.inf and chance.random() < 0.9:
            vm = chance.choice(tenant.base)
        answer = await self.call("status", due, tenant, "GET", self.path(vm), None, (200, 404))
        if answer.status == 404 and vm.doomed_at == math.inf:
            self.figures.wrong(f"{vm.id} was not found")
        elif answer.status == 200:
            row = decode_shown(answer.body).server
            fault = vm.fault_in(row, began)
            if fault or (row.id, row.tenant_id) != (vm.id, tenant.id):
                self.figures.wrong(f"{vm.id} {fault or 'was shown as another'}")
            if row.status == "ACTIVE":
                vm.active_at = min(vm.active_at, now())

    async def page(self, tenant, due):
        began, kind, path, changed_after = now(), "page", PAGE, -math.inf
        if self.random.random() < POLL_SHARE:
            since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - POLL_BACK_S))
            kind, path, changed_after = (
                "poll",
                f"{PAGE}&changes-since={since}",
                began - POLL_BACK_S / 2,
            )
        answer = await self.call(kind, due, tenant, "GET", path, None, (200,))
        if answer.status != 200:
            return
        page = decode_page(answer.body)
        rows = {row.id: row for row in page.servers}
        if [row.id for row in page.servers] != sorted(rows, reverse=True)[:100]:
            return self.figures.wrong(f"a page of {tenant.id} has {len(rows)} rows, or no order")
        if any(row.tenant_id != tenant.id for row in rows.values()):
            self.figures.wrong(f"a page of {tenant.id} has another's server")
        if answer.headers[b"skerry-unavailable-sites"] != b"0":
            self.figures.counts["partial pages"] += 1
            return
        age_s = int(answer.headers[b"skerry-age-ms"]) / 1000
        oldest = next(reversed(rows)) if page.servers_links else ""
        self.figures.add("age", age_s * 1000)
        for vm in tenant.living.values():
            is_due = vm.made_at < began - (0 if vm.is_here else age_s) and vm.doomed_at == math.inf
            if is_due and vm.id >= oldest and vm.id not in rows and vm.asked_at > changed_after:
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


class Trial:
    def __init__(self, given, directory):
        self.given, self.directory = given, directory
        self.results, self.wrong, self.agents = [], [], []

    def lab(self, *command):
        skerry = [self.given.skerry] if self.given.skerry else [sys.executable, "-m", "skerry"]
        whole = [*skerry, "lab", *command, "--dir", str(self.directory)]
        done = subprocess.run(whole, capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stderr)
        return done.stdout

    def site(self):
        return json.loads((self.directory / "cluster.json").read_text())["sites"][HOT]

    def pin(self):
        """Each node has cores of its own, as on a machine of its own. Its workers inherit them."""
        for number, node in enumerate(self.site()["nodes"]):
            own = self.cores[number * self.given.cores :][: self.given.cores]
            for thread in psutil.Process(node["pid"]).threads():
                os.sched_setaffinity(thread.id, own)

    def give_each_host_an_agent(self):
        name, parts = self.site()["agent"]["name"], self.given.agents
        self.lab("kill", name)
        python = (
            Path(self.given.skerry).with_name("python") if self.given.skerry else sys.executable
        )
        command = [python, Path(__file__).with_name("host_agents.py")]
        command.append(self.directory / "machines" / name / "skerry.toml")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        for part in range(parts):
            self.agents.append(subprocess.Popen([*command, str(part), str(parts)], **pipes))
        if not all(agents.stdout.readline() for agents in self.agents):
            sys.exit("The hosts' agents did not attach.")

    def run(self):
        given, self.cores = self.given, sorted(os.sched_getaffinity(0))
        # Everything else keeps off the site's cores, if the machine has enough.
        if len(rest := self.cores[3 * given.cores :]) >= given.senders:
            os.sched_setaffinity(0, rest)
        else:
            self.cores *= 3 * given.cores
        self.lab("up", *SHAPE, f"--seed={given.seed}")
        self.pin()
        if given.agents:
            self.give_each_host_an_agent()
        access = uvloop.run(accounts.prepare(Fleet(self.directory)))
        count = given.senders
        senders = [Sender(self.directory, access, n, count, given.accept) for n in range(count)]
        self.shares = Shares(senders)
        self.shares.do("prepare", lambda _: None, max(given.rates) * (1 + given.overload))
        print(f"{'':15} served/s: launch  status   page   p99 ms: launch status   page  cores")
        held = 0
        for rate in given.rates:
            if self.step("steady", rate, given.seconds)["is_held"]:
                held = rate
            elif not given.go_on:
                break
        if given.kills:
            self.step("kill leader", held or given.rates[0], KILL_S, self.kill_leader)
            self.lab("start", self.killed)
            self.pin()
            self.step("kill worker", held or given.rates[0], KILL_S, self.kill_worker)
        if given.overload and held:
            share = self.step("overload", 2 * held, min(given.seconds, 30))["served"] * 2
            print(f"Goodput at twice the rate that it held: {share:.0%} of that rate's calls.")
        for figures in self.shares.do("audit", lambda _: None):
            self.wrong += figures.wrong_examples
        self.shares.close()
        print(*self.wrong[:10], f"{len(self.wrong)} wrong; held {held} launches/s", sep="\n")

    def kill_leader(self):
        nodes = json.loads(self.lab("status", "--json"))["nodes"]
        here = [node for node in nodes if node["name"].startswith(self.site()["name"])]
        self.killed = max(here, key=lambda node: (node["leader"], node["term"]))["name"]
        self.lab("kill", self.killed)

    def kill_worker(self):
        nodes = (psutil.Process(node["pid"]) for node in self.site()["nodes"])
        if workers := [worker for node in nodes for worker in node.children()]:
            workers[0].kill()
        else:
            print("No node has a worker to kill.")

    def step(self, name, rate, seconds, fault=None):
        start, readings, workers = now() + WARMUP_S, [], []
        plan = [(start, lambda: readings.append(self.cpu()))]
        plan += [(start + KILL_AFTER_S, fault)] * bool(fault)
        plan += [(start + seconds, lambda: readings.append(self.cpu()))]
        plan += [(start + seconds, lambda: workers.extend(self.count_workers()))]

        def on_tick(_):
            while plan and plan[0][0] <= now():
                plan.pop(0)[1]()

        figures, acks = Figures(), [start, start + seconds]
        for part, acked in self.shares.do("run", on_tick, rate, start, seconds):
            figures.merge(part)
            acks += [at for at in acked if start < at < start + seconds]
        (began, before), (ended, after) = readings
        tails = {kind: figures.percentile_ms(kind, 99) for kind in (*KINDS, "age")}
        if any(kind.endswith("429") for kind in figures.counts):
            tails["429"] = figures.percentile_ms("429", 99)
        served = sum(figures.counts[kind] for kind in KINDS) / (
            rate * seconds * (3 + READS_A_LAUNCH)
        )
        result = {
            "step": name,
            "rate": rate,
            "served": served,
            "is_held": tails["launch"] < TARGET_MS and served > 0.99,
            "p50_ms": {kind: figures.percentile_ms(kind, 50) for kind in KINDS},
            "p99_ms": tails,
            "longest_gap_s": max(b - a for a, b in pairwise(sorted(acks))),
            "cores": {who: (after[who] - before.get(who, 0)) / (ended - began) for who in after},
            "kb_a_launch": figures.counts.pop("bytes", 0) / max(figures.counts["launch"], 1) / 1000,
            "counts": dict(figures.counts),
            "workers": workers,
            "refusals": figures.error_examples,
        }
        self.results.append(result)
        self.wrong += figures.wrong_examples
        show(result, seconds)
        return result

    def count_workers(self):
        pids = [node["pid"] for node in self.site()["nodes"]]
        return [len(psutil.Process(pid).children()) if pid else 0 for pid in pids]

    def cpu(self):
        """A node's figure includes its workers', and `replica` is the node's own process."""
        site, used = self.site(), {"load": sum(map(cpu_seconds_of, self.shares.pids))}
        with suppress(psutil.Error):
            pids = [agents.pid for agents in self.agents] or [site["agent"]["pid"]]
            used["agents"] = sum(map(cpu_seconds_of, pids))
        for number, node in enumerate(site["nodes"], start=1):
            with suppress(psutil.Error):
                if pid := node["pid"]:
                    used[f"node {number}"] = cpu_seconds_of(pid)
                    used[f"replica {number}"] = sum(psutil.Process(pid).cpu_times()[:2])
        return now(), used


def show(result, seconds):
    counts, cores, timed = result["counts"], result["cores"], ("launch", "status", "page")
    rates = "".join(f"{counts.get(kind, 0) / seconds:8.0f}" for kind in timed)
    tails = "".join(
        f"{ms:7.1f}" if (ms := result["p99_ms"][kind]) < ENDLESS_MS else "  never" for kind in timed
    )
    site = sum(share for who, share in cores.items() if who.startswith("node"))
    print(f"{result['step']:12}{result['rate']:6}{'':6}{rates}{'':10}{tails}{site:7.1f}")
    parts = [f"{who} {share:.2f}" for who, share in cores.items() if not who.startswith("node")]
    medians = " ".join(f"{result['p50_ms'][kind]:.1f}" for kind in timed)
    print(f"    p50 {medians}; longest gap {result['longest_gap_s']:.2f} s; {', '.join(parts)}")
    each_ms = 1000 * site * seconds / max(counts.get("launch", 0), 1)
    others = "".join(
        f"; {k} p99 {ms:.0f}" for k in ("poll", "429") if (ms := result["p99_ms"].get(k))
    )
    cost = f"{each_ms:.2f} ms, {result['kb_a_launch']:.0f} kB"
    print(f"    a launch: {cost}; workers {result['workers']}{others}")
    if unserved := [f"{kind}: {n}" for kind, n in sorted(counts.items()) if kind not in KINDS]:
        print(f"    {', '.join(unserved)}")
    sys.stdout.flush()


def main(given):
    allow_many_files()
    with tempfile.TemporaryDirectory(prefix="hot-site-") as scratch:
        trial = Trial(given, Path(scratch, "lab"))
        try:
            trial.run()
        finally:
            for agents in trial.agents:
                agents.kill()
                agents.wait()
            trial.lab("down")
    if given.json:
        given.json.write_text(json.dumps(trial.results))
    return 1 if trial.wrong else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("--skerry", help="the program to measure; the default is this checkout's")
    parser.add_argument("--rates", type=int, nargs="+", default=[2000], help="until one fails")
    parser.add_argument("--seconds", type=float, default=60, help="at each rate")
    parser.add_argument("--cores", type=int, default=8, help="for each of the site's three nodes")
    parser.add_argument("--senders", type=int, default=6, help="processes that send the load")
    parser.add_argument("--agents", type=int, default=3, help="processes; 0 is one agent for all")
    parser.add_argument("--accept", choices=["gzip", "identity"], default="gzip")
    parser.add_argument("--go-on", action="store_true", help="past a rate that it does not hold")
    parser.add_argument("--kills", action="store_true", help="of the leader, then of a worker")
    parser.add_argument("--overload", action="store_true")
    parser.add_argument("--seed", type=int, default=1, help="of the geography")
    parser.add_argument("--json", type=Path, help="also write every figure here")
    sys.exit(main(parser.parse_args()))
