"""One site under pressure. Each command runs against the first site of a running lab.

    skerry lab up --sites 1
    python benchmarks/pressure.py overload    # goodput and latency as the offered load rises
    python benchmarks/pressure.py flood       # other tenants' latency beside one tenant's flood
    python benchmarks/pressure.py logins      # launch latency beside a storm of logins

The load is open loop, and a launch is timed from when it was due. A refused launch is not sent
again. Each accepted one is deleted a moment later. The exit status is 1 if an answer is wrong, a
connection breaks, an outcome is unknown, the leader changes, or any VM or quota is left over.
"""

import argparse
import asyncio
import secrets
import sys
import time
from pathlib import Path
from random import Random

import uvloop

from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import SERVERS, Fleet, for_each, leaders_of
from skerry.lab.bench.shares import Shares
from skerry.lab.bench.usage import cpu_seconds_of
from skerry.lab.control import Lab
from skerry.lab.status import lab_status
from skerry.node.process import allow_many_files

TENANTS, STORM_USERS = 20, 64
WARMUP_S, LIFE_S, DRAIN_S = 2.0, 0.1, 15.0
now = time.monotonic


class Site:
    """Projects with no quota limit, so that only the site itself is measured."""

    def __init__(self, directory):
        self.directory = directory
        self.tokens, self.projects, self.users = [], [], []

    async def prepare(self, users):
        fleet, label = Fleet(self.directory), f"pressure-{secrets.token_hex(4)}"
        admin = fleet.cluster["admin"]

        def log_in(project):
            return fleet.log_in(0, admin["username"], admin["password"], project)

        async def call(method, path, body, status):
            answer = await fleet.insist(0, method, path, token, body, [status])
            return answer.json() if answer.body else None

        async def add_project(name):
            made = await call("POST", "/identity/v3/projects", {"project": {"name": name}}, 201)
            project = made["project"]["id"]
            grant = f"/identity/v3/projects/{project}/users/{user}/roles/member"
            await call("PUT", grant, None, 204)
            limits = {"quota_set": {"cores": -1, "instances": -1, "ram": -1}}
            await call("PUT", f"/compute/v2.1/os-quota-sets/{project}", limits, 200)
            member = await log_in(name)
            self.projects.append(project)
            self.tokens.append(member)

        async def add_user(name):
            new = {"user": {"name": name, "password": secrets.token_urlsafe()}}
            self.users.append((await call("POST", "/identity/v3/users", new, 201))["user"]["id"])

        token = await log_in(admin["project"])
        self.image = (await call("GET", "/image/v2/images", None, 200))["images"][0]["id"]
        found = await call("GET", f"/identity/v3/users?name={admin['username']}", None, 200)
        user = found["users"][0]["id"]
        await for_each((f"{label}-{n}" for n in range(TENANTS + 1)), add_project, 8)
        await for_each((f"{label}-{n}" for n in range(users)), add_user, 4)

    async def leftovers(self):
        """What the projects still hold, once deletes have had time to end."""
        fleet, deadline, left = Fleet(self.directory), now() + DRAIN_S, []
        for project, token in zip(self.projects, self.tokens, strict=True):
            path = f"/compute/v2.1/os-quota-sets/{project}/detail"
            while True:
                quota = (await fleet.insist(0, "GET", path, token, None, [200])).json()
                used = quota["quota_set"]["cores"]["in_use"]
                rows = await fleet.rows(0, f"{SERVERS}?complete=true", token)
                if not (used or rows) or now() > deadline:
                    break
                await asyncio.sleep(0.2)
            if used or rows:
                left.append(f"{project} still has {len(rows)} VMs and is charged {used} cores")
        return left

    def nodes(self):
        lab = Lab(self.directory)
        return lab_status(lab, *(n["name"] for n in lab.cluster["sites"][0]["nodes"]))["nodes"]

    def terms(self):
        return [node["term"] for node in self.nodes()]

    def cpu_seconds(self):
        return [cpu_seconds_of(node["pid"]) for node in self.nodes()]


class Sender:
    """One process's part of the load."""

    def __init__(self, site, number, spared):
        self.site, self.number = site, number
        self.fleet, self.random = Fleet(site.directory, spared, sys.maxsize), Random()

    async def run(self, start, seconds, loads):
        """`loads` holds a method's name and a rate for each process."""
        self.figures, self.timed_from = Figures(), start + WARMUP_S
        async with asyncio.TaskGroup() as running:
            await self.send(running, *loads[self.number], start, seconds)
        return self.figures

    async def send(self, running, kind, rate, due, seconds):
        while rate and (due := due + self.random.expovariate(rate)) < self.timed_from + seconds:
            if due > now():
                await asyncio.sleep(max(0.001, due - now()))
            self.time("lateness", due)
            running.create_task(getattr(self, kind)(due))

    async def tenants(self, due):
        weights = [1 / rank for rank in range(1, TENANTS + 1)]
        await self.live("launch", self.random.choices(self.site.tokens[:TENANTS], weights)[0], due)

    async def flood(self, due):
        await self.live("flood", self.site.tokens[TENANTS], due)

    async def logins(self, due):
        """A wrong password is never remembered, so each one costs a whole hash."""
        user = {"id": self.random.choice(self.site.users), "password": secrets.token_hex(8)}
        auth = {"auth": {"identity": {"methods": ["password"], "password": {"user": user}}}}
        answer = await self.fleet.call(0, "POST", "/identity/v3/auth/tokens", "", auth)
        self.note("login", answer, due, (401, 429))

    async def live(self, series, token, due):
        server = {"name": "brief", "flavorRef": "c1", "imageRef": self.site.image}
        server |= {"networks": "auto", "availability_zone": self.fleet.sites[0]["name"]}
        answer = await self.fleet.call(0, "POST", SERVERS, token, {"server": server})
        if self.note(series, answer, due, (202, 429)) == 202:
            path = f"{SERVERS}/{answer.json()['server']['id']}"
            await asyncio.sleep(LIFE_S)
            while True:
                sent = now()
                answer = await self.fleet.call(0, "DELETE", path, token)
                if self.note("delete", answer, sent, (204, 429)) != 429:
                    break
                await asyncio.sleep(float(answer.headers[b"retry-after"]))

    def note(self, series, answer, due, expected):
        if answer.status not in expected:
            self.figures.wrong(f"a {series} gave {answer}")
        self.time(f"{series} {answer.status}", due)
        return answer.status

    def time(self, series, due):
        if due >= self.timed_from:
            self.figures.add(series, (now() - due) * 1000)


class Pressure:
    def __init__(self, options):
        self.seconds, self.processes = options.seconds, options.processes
        self.site, self.wrong = Site(options.dir), []
        uvloop.run(self.site.prepare(STORM_USERS if options.command == "logins" else 0))
        self.terms = self.site.terms()
        spared = leaders_of(options.dir) if options.spare_leaders else []
        self.shares = Shares([Sender(self.site, n, spared) for n in range(self.processes + 1)])

    def hold(self, label, kind, rate, beside=0):
        """The tenants' load `beside` has a process to itself, so the main one cannot delay it."""
        loads = [(kind, rate / self.processes)] * self.processes + [("tenants", beside)]
        figures, start, used = Figures(), now() + 0.5, self.site.cpu_seconds()
        for part in self.shares.do("run", lambda _: None, start, self.seconds, loads):
            figures.merge(part)
        cores = [
            (b - a) / (now() - start) for a, b in zip(used, self.site.cpu_seconds(), strict=True)
        ]
        label += " (cores " + ", ".join(f"{share:.2f}" for share in sorted(cores)) + ")"
        print(f"{label:<44}{'per s':>8}{'p50':>8}{'p99':>8}{'max ms':>8}")
        for series in sorted(figures.durations):
            cells = "".join(f"{figures.percentile_ms(series, p):8.1f}" for p in (50, 99, 100))
            print(f"  {series:<42}{figures.size(series) / self.seconds:8.0f}{cells}", flush=True)
        self.wrong += figures.wrong_examples
        return figures

    def overload(self, rates):
        held = [self.hold(f"{rate:,} launches/s", "tenants", rate) for rate in rates]
        goodput = [figures.size("launch 202") / self.seconds for figures in held]
        return (
            f"best goodput {max(goodput):.0f}/s; {goodput[-1] / max(goodput):.0%} of that "
            f"at {rates[-1] / max(goodput):.1f} times as much load"
        )

    def beside(self, kind, rate, launches):
        alone = self.hold(f"without the {kind}", kind, 0, launches)
        crowded = self.hold(f"with {rate:,}/s", kind, rate, launches)
        before, after = (figures.percentile_ms("launch 202", 99) for figures in (alone, crowded))
        return (
            f"launch p99 {before:.1f} ms alone and {after:.1f} ms beside the {kind} "
            f"({after / before:.1f} times), with {crowded.size('launch 429')} refused"
        )

    def finish(self):
        self.shares.close()
        self.wrong += uvloop.run(self.site.leftovers())
        if self.site.terms() != self.terms:
            self.wrong.append("there was an election")
        for example in self.wrong[:5]:
            print(f"WRONG: {example}")


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("command", choices=("overload", "flood", "logins"))
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--seconds", type=float, default=20, help="timed, at each load")
    parser.add_argument("--processes", type=int, default=6, help="that send the main load")
    parser.add_argument("--rates", type=int, nargs="+", default=[1000, 2000, 3000, 4000, 6000])
    parser.add_argument("--rate", type=int, default=6000, help="of the flood or the logins")
    parser.add_argument("--launches", type=int, default=200, help="a second, by other tenants")
    parser.add_argument("--spare-leaders", action="store_true", help="call only the followers")
    options = parser.parse_args()
    allow_many_files()
    pressure = Pressure(options)
    if options.command == "overload":
        headline = pressure.overload(options.rates)
    else:
        headline = pressure.beside(options.command, options.rate, options.launches)
    pressure.finish()
    print(headline)
    return 1 if pressure.wrong else 0


if __name__ == "__main__":
    sys.exit(main())
