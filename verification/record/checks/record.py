"""A record, which faults were in force when, and what the checks have found in it."""

import math
import re
from collections import Counter, defaultdict

from verification.record.workload import HOSTS, UNSURE, Line, host_size

INF = math.inf
HEAL_S = 6
CLOCK_S = 0.1  # A process takes so long to see that its clock was set.


def site_of(call: Line):
    return call["node"].split("/")[0]


def plain(text):
    return re.sub(
        r"\d+", "N", re.sub(r"[0-9a-f-]{32,36}", "ID", re.sub(r"(, site-\d+)+", "", text or ""))
    )[:130]


def ceiling(limit):
    return INF if limit == -1 else limit


class Record:
    def __init__(self, lines: list[Line]) -> None:
        self.by, self.found, self.checked = defaultdict(list), defaultdict(list), Counter()
        for line in lines:
            self.by[line["op"]].append(line)
        self.meta = self.by["meta"][0]
        self.zero, self.sites = self.meta["t"], list(self.meta["sites"])
        self.calls = sorted(
            (c for c in lines if "status" in c and c["op"] != "x"), key=lambda c: c["t0"]
        )
        self.others = {p for m in self.by["more"] for p in m["projects"].values()}
        self.faults = sorted(self.by["fault"], key=lambda f: f["t0"])
        self.restores = [f for f in self.faults if f["kind"] == "restore"]
        self.groups = {**self.meta["sites"], **self.meta["regions"]}
        self.stands = {n: s for s, ns in self.meta["sites"].items() for n in ns} | {
            n: s for ns in self.meta["regions"].values() for n, s in ns.items()
        }
        self.more = next(iter(self.by["more"]), None)
        hosts = next((line["args"].get("hosts", HOSTS) for line in self.by["args"]), HOSTS)
        self.host_size = host_size(int(hosts))
        # The gathering steps fill these in, before the checks that read them.
        self.launches = defaultdict(list)  # Every try of a launch, by its name.
        self.servers = {}  # What is known of each server, by its id.
        self.servers_of = defaultdict(list)  # The same, by tenant.
        self.pages = defaultdict(list)  # By the number of their listing.
        self.thing_calls = sorted(self.by["x"], key=lambda c: c["t0"])
        self.limit_calls = [c for c in self.thing_calls if c["kind"] == "limits"]
        self.things = {}  # By key.
        self.with_id = {}  # The same, by id.
        self.owned = defaultdict(list)  # The same, by tenant and kind.

    def flag(self, kind: str, call: Line, why="") -> None:
        if kind.startswith(("T3/X8", "T2", "L15/T4", "T1 no answer")) and self.is_starved(call):
            kind = f"note: on cores under 10% idle: {kind.split()[0]} {call['status']}"
        self.found[kind].append((call, why))

    def is_starved(self, call: Line):
        """The promises of time need idle cores."""
        idle = [x["idle"] for x in self.by["cpu"] if call["t0"] - 4 < x["t"] < call["t1"] + 1]
        return bool(idle) and sum(idle) < 0.1 * len(idle)

    def home(self, vm: str):
        return self.meta["numbers"][str(int(vm.split("-")[3], 16) & 0xFFF)]

    # Faults in force.
    def is_out(self, name: str, t0: float, t1: float, kinds=None):
        return any(
            name in f["targets"]
            and f["t0"] <= t1
            and f["t1"] >= t0
            and (kinds is None or f["kind"] in kinds)
            for f in self.faults
        )

    def is_cut(self, site: str, t0: float, t1: float):
        return self.is_out(site, t0, t1, ("cut",))

    def had_wrong_clock(self, name: str, t0: float, t1: float):
        """That node did, or any node of that group."""
        return any(
            f["kind"] == "clock"
            and f["t0"] <= t1
            and f["t1"] + CLOCK_S >= t0
            and any(name in (node, node.split("/")[0]) for node in f["nodes"])
            for f in self.faults
        )

    def is_lost(self, node: str, t0: float, t1: float):
        return self.is_out(node, t0, t1) or (
            node.startswith("region") and self.is_cut(self.stands[node], t0, t1)
        )

    def is_headless(self, group: str, t0: float, t1: float):
        points = [t0] + [f["t0"] for f in self.faults if t0 <= f["t0"] <= t1]
        # A region has no witnesses, so it waits for its dead node after another has rebooted.
        if group in self.meta["regions"] and any(
            f.get("one_dead")
            and f["targets"][0] in self.groups[group]
            and f["t0"] <= t1
            and f["t1"] + 3 >= t0
            for f in self.faults
        ):
            return True
        return any(
            2 * sum(self.is_lost(n, t, t) for n in self.groups[group]) > len(self.groups[group])
            or self._lacks_its_parent(group, t)
            for t in points
        )

    def _lacks_its_parent(self, hub: str, t: float):
        """A hub of two needs it without a server; one of three, if that died as the cut began."""
        moves = [f for f in self.faults if f.get("hub") == hub and f["t0"] <= t]
        firsts = [line["parents"].get(hub) for line in self.by["hubs"]]
        parent = moves[-1]["parent"] if moves else next(iter(firsts), None)
        if not parent:
            return False
        in_force = [f for f in self.faults if f["t0"] <= t <= f["t1"]]
        deaths = [f["t0"] for f in in_force if set(f["targets"]) & set(self.groups[hub])]
        cuts = [f["t0"] for f in in_force if f["kind"] == "cut" and {hub, parent} & {*f["targets"]}]
        is_pair = len(self.groups[hub]) == 2
        return any(is_pair or abs(died - cut) < 3 for died in deaths for cut in cuts)

    def rebooted(self, group: str, t0: float, t1: float):
        return any(self.is_out(n, t0, t1, ("reboot",)) for n in self.groups[group])

    def admin_may_lapse(self, call: Line):
        """Its token ends with its region. One from a later login with no fault must hold."""
        retirements = [r for r in self.by["retired"] if r["t0"] < call["t1"]]
        logins = [each for each in self.by["admin_login"] if each["t1"] < call["t0"]]
        if logins and self.is_calm(logins[-1]["t0"], logins[-1]["t1"]):
            retirements = [r for r in retirements if r["t"] > logins[-1]["t0"]]
        return bool(retirements) and (
            call["who"] == "admin"
            or call["op"] in ("limit", "reserve")
            or call.get("kind") == "limits"
            or call.get("verb") in ("migrate", "live_migrate")
        )

    def is_away(self, group: str, t0: float, t1: float):
        return self.is_cut(group, t0, t1) or self.is_headless(group, t0, t1)

    def restored(self, group: str, t0: float, t1: float):
        return any(
            f["group"] == group and f["backup"] <= t1 and f["t1"] >= t0 for f in self.restores
        )

    def index_out(self, t0: float, t1: float):
        """A retired region keeps no index."""
        gone = {line["region"] for line in self.by["retired"] if line["t"] <= t1}
        keepers = (n for n in self.meta["indexes"] if n.split("/")[0] not in gone)
        return all(self.is_lost(n, t0, t1) for n in keepers)

    def near_indexes_out(self, t0: float, t1: float):
        """An endpoint may give up after two regions, though a third answers."""
        return sum(self.is_lost(n, t0, t1) for n in self.meta["indexes"]) >= 4

    def as_of(self, call: Line, age_ms: int):
        """An age counts back from the reply, which is allowed 0.3 s to reach the client."""
        is_slow = (
            age_ms
            and call["t1"] - call["t0"] > 0.3
            and not self.is_out(call["node"], call["t0"], call["t1"])
            and not any(
                f["kind"] == "worker" and f["t0"] - 1 < call["t1"] < f["t0"] + 4
                for f in self.faults
            )
        )
        return (call["t1"] - 0.3 if is_slow else call["t0"]) - age_ms / 1000

    def possible_values(self, first, sets, t0: float, t1: float, undone=()):
        """What a register may have held in that time. A set: (sent, answered, status, value)."""
        sets = [(-INF, -INF, 200, first)] + [s for s in sets if s[2] in (200, 204, *UNSURE)]
        sure = [
            s
            for s in sets
            if s[2] in (200, 204)
            and s[1] < t0
            and not any(f["backup"] < s[1] and s[0] < f["t1"] and f["t0"] < t1 for f in undone)
        ]
        return {
            s[3] for s in sets if s[0] <= t1 and (s[2] == 0 or not any(x[0] > s[1] for x in sure))
        }

    def is_calm(self, t0: float, t1: float):
        return not any(self.is_away(g, t0, t1) for g in self.groups) and not any(
            f["kind"] in ("move", "restore") and f["t0"] < t1 and f["t1"] > t0 for f in self.faults
        )

    def heard_to(self, site: str, moment: float):
        """A site shows the directory as of 5 s ago, or as of 5 s before it was cut.

        If it had no majority when the cut began, it has heard nothing since it lost that.
        """
        is_cut = False
        for fault in reversed(self.faults):
            if fault["t0"] < moment < fault["t1"] + HEAL_S and (
                (fault["kind"] == "cut" and site in fault["targets"])
                or (fault["kind"] == "restore" and fault["group"] == site)
            ):
                moment, is_cut = fault["t0"], is_cut or fault["kind"] == "cut"
            elif (
                is_cut
                and fault["t0"] < moment < fault["t1"]
                and self._stayed_headless(site, fault["t0"], moment)
                and set(fault["targets"]) & set(self.groups[site])
            ):
                moment = fault["t0"]
        return moment - 5

    def _stayed_headless(self, site: str, t0: float, t1: float):
        returns = [math.nextafter(f["t1"], INF) for f in self.faults if t0 <= f["t1"] < t1]
        return all(self.is_headless(site, t, t) for t in (t0, *returns))

    def hosts_worked_on(self, t0: float, t1: float):
        return any(f["kind"] == "rough" and f["t0"] < t1 and f["t1"] > t0 for f in self.faults)
