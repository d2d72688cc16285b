"""The same tenants, calls and WAN, with each VM homed at its site or all in one central group.

Everything is the production code on the simulator's virtual time, so CPU costs nothing here.
"""

import argparse
import logging
import math
from collections import Counter
from dataclasses import dataclass
from itertools import count
from random import Random

from simulation.fleet import Fleet, Layout
from simulation.world import World
from simulation.world.network import Weather
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.workload import RAM_MB_PER_CORE, plan_workload
from skerry.lab.geography import round_trip_ms

HOSTS, HOST_VCPUS = 4, 144
STATUS_CALLS = 9
WARMUP_S, CONNECTED_S, CUT_S = 15, 40, 20
# Longer than any call's own deadline.
DRAIN_S = 15


@dataclass(frozen=True)
class CentralLayout(Layout):
    """Every host is on the centre's LAN, which spares the central design its agents' WAN."""

    centre: str = ""

    def host_specs(self, site):
        if site != self.centre:
            return super().host_specs(site)[:1]
        return Layout.host_specs(Layout(**self._with_all_hosts()), site)

    def _with_all_hosts(self):
        fields = {name: value for name, value in vars(self).items() if name != "centre"}
        return fields | {"hosts": self.hosts * self.sites}


def best_centre(sites):
    """The site with the least mean round trip to the others, and that round trip."""

    def mean_ms(site):
        trips = [round_trip_ms(site.position, o.position) for o in sites if o is not site]
        return sum(trips) / len(trips)

    centre = min(sites, key=mean_ms)
    return centre.name, mean_ms(centre)


class Run:
    def __init__(self, world, layout, centre, seed):
        self.world, self.centre, self.random = world, centre, Random(seed)
        self.fleet = Fleet(world, layout).start()
        self.workload = plan_workload([HOSTS * HOST_VCPUS] * layout.sites, seed)
        self.tenants = [self._add_tenant(tenant) for tenant in self.workload.tenants]
        self.figures, self.phase, self.cut_site = Figures(), "", ""
        self.bytes_at = Counter()
        self._fill()

    def play(self, loss, cut_site):
        self._lose_on_the_wan(loss)
        launches = self.workload.launches(self.workload.tenants, Random(self.random.random()))
        while (launch := next(launches)).at_s < WARMUP_S + CONNECTED_S + CUT_S:
            self.world.after(launch.at_s, self._launch, launch)
        self.world.run_for(WARMUP_S)
        self.phase = "connected"
        self.world.run_for(CONNECTED_S)
        self.phase, self.cut_site = "cut", cut_site
        self.fleet.cut(cut_site)
        self.world.run_for(CUT_S)
        self.phase = ""
        self.world.run_for(DRAIN_S)

    def _add_tenant(self, tenant):
        """A project's ledger lives where its name hashes to, so a central one's name is chosen."""
        topology = self.fleet.operator.program.topology
        name = next(
            name
            for name in (f"tenant-{tenant.number}-{n}" for n in count())
            if not self.centre
            or topology.region_for_name(name).name == topology.group(self.centre).region
        )
        cores = tenant.cores_limit
        return self.fleet.new_tenant(
            name, instances=tenant.instances_limit, cores=cores, ram=cores * RAM_MB_PER_CORE
        )

    def _home(self, site):
        return self.centre or self.fleet.sites[site]

    def _fill(self):
        for tenant, client in zip(self.workload.tenants, self.tenants, strict=True):
            for site, cores in tenant.base:
                client.at(self._home(site)).launch(cores, self._home(site)).expect(202)

    def _lose_on_the_wan(self, loss):
        internet, lossy, calm = self.world.internet, Weather(retransmit=loss), Weather()

        def tap(sender, receiver, frame):
            is_wan = sender.site != receiver.site
            internet.weather = lossy if is_wan else calm
            if is_wan and self.phase == "connected":
                self.bytes_at.update({sender.site: len(frame), receiver.site: len(frame)})

        internet.tap = tap

    def _launch(self, launch):
        home = self._home(launch.site)

        def follow(reply):
            if reply.status != 202:
                return
            path = f"/compute/v2.1/servers/{reply.id}"
            for _ in range(STATUS_CALLS):
                wait_s = self.random.uniform(0, launch.life_s)
                self.world.after(wait_s, self._send, "status", launch, get(path))
            self.world.after(launch.life_s, self._send, "delete", launch, delete(path))

        self._send("launch", launch, lambda client: client.begin_launch(launch.cores, home), follow)
        self._send("listing", launch, get("/compute/v2.1/servers/detail?limit=100"))

    def _send(self, kind, launch, begin, then=lambda _: None):
        entry = self.workload.entry_for(launch.site, self.random)
        phase, site = self.phase, self.fleet.sites[entry]
        node = self.random.choice(self.fleet.nodes(site))

        def note(call):
            reply = call.result()
            # A 404 is a status call that its VM's delete overtook, and a 403 a full quota.
            is_served = reply.status < 300 or reply.status in (403, 404)
            if phase == "connected":
                took_ms = (call.ended_at - call.began_at) * 1000 if is_served else 10_000
                self.figures.add(f"{kind}, every call", took_ms)
                if entry == launch.site:
                    self.figures.add(f"{kind} at the VM's site", took_ms)
            elif phase == "cut" and entry == launch.site:
                where = "the cut site" if site == self.cut_site else "other sites"
                has_answer = is_served and b'"status":"UNKNOWN"' not in reply.body
                self.figures.counts[where, kind, has_answer] += 1
            then(reply)

        begin(self.tenants[launch.tenant].at(node)).then(note)

    def lines(self):
        figures, counts = self.figures, self.figures.counts
        for name in sorted(figures.durations):
            cells = "".join(f"{figures.percentile_ms(name, p):9.1f}" for p in (50, 95, 99))
            yield f"  {name:<30}{figures.size(name):8}{cells}"
        kbit_s = [total * 8 / 1000 / CONNECTED_S for total in self.bytes_at.values()]
        yield (
            f"  WAN kbit/s, in and out: {math.fsum(kbit_s) / len(kbit_s):,.0f} at the mean "
            f"site, {max(kbit_s):,.0f} at the busiest"
        )
        for where in ("the cut site", "other sites"):
            shares = [
                f"{kind} {counts[where, kind, True]}/{counts[where, kind, True] + failed}"
                for kind in ("launch", "status", "delete")
                for failed in [counts[where, kind, False]]
            ]
            yield f"  with {self.cut_site} cut, served at {where}: " + ", ".join(shares)


def get(path):
    return lambda client: client.begin("GET", path)


def delete(path):
    return lambda client: client.begin("DELETE", path)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("homes", choices=("sites", "central"))
    parser.add_argument("--cut", choices=("edge", "centre"), default="edge")
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--regions", type=int, default=3)
    parser.add_argument("--loss", type=float, default=1.0, help="percent of WAN frames")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    logging.disable()  # The cut makes many requests fail, and they are counted instead.
    shape = {"sites": options.sites, "regions": options.regions, "geography": options.seed}
    shape |= {"hosts": HOSTS, "host_vcpus": HOST_VCPUS, "host_ram_mb": 589_824}
    shape |= {"host_disk_gb": 4000}
    centre, mean_ms = best_centre([g for g in Layout(**shape).groups() if g.kind == "site"])
    is_central = options.homes == "central"
    layout = CentralLayout(**shape, centre=centre) if is_central else Layout(**shape)
    with World(options.seed) as world:
        run = Run(world, layout, centre if is_central else "", options.seed)
        # A region's members are at its first sites, so this cut takes none of them.
        edge = next(
            site
            for site in run.fleet.sites[:: -(options.sites // options.regions)]
            if site != centre
        )
        run.play(options.loss / 100, centre if options.cut == "centre" else edge)
    print(f"{options.homes}: the centre is {centre}, a mean round trip of {mean_ms:.0f} ms away")
    print(f"  {'simulated ms':<30}{'calls':>8}{'p50':>9}{'p95':>9}{'p99':>9}")
    print("\n".join(run.lines()))


if __name__ == "__main__":
    main()
