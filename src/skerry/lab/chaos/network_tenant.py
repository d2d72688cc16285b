"""A tenant who builds and takes down networks at random, and its audit of what is left.

It does no I/O, so the simulator and `skerry chaos` both run it.
"""

from collections import Counter, defaultdict
from collections.abc import Generator, Iterator, Set
from ipaddress import IPv4Network
from random import Random
from typing import Any, NamedTuple

from skerry.networks.ids import EXTERNAL_NETWORK

NETWORK, SERVERS = "/network/v2.0", "/compute/v2.1/servers"
LIMITS = {"security_group": 5, "network": 4, "subnet": 5, "router": 2, "port": 9, "floatingip": 4}
# Every call may get any of these, as what it names may have gone or be in use.
ANSWERS = (200, 201, 202, 204, 400, 403, 404, 409)
MAX_LOOKS = 200
_AT_SITES = ("port", "floatingip")
_WEIGHTS = {"make": 12, "delete": 6, "interface": 3, "bind": 3, "regroup": 2}
_WEIGHTS_WITH_SERVERS = _WEIGHTS | {"launch": 5, "destroy": 3, "plug": 4, "follow": 5, "look": 4}

Row = dict[str, Any]


class Call(NamedTuple):
    method: str
    path: str
    body: Any = None


class Wrong(Exception):
    """Its arguments are one of the chaos check's promises, and the evidence."""


# It is sent each call's status and body, once that is a definite answer.
Audit = Generator[Call, tuple[int, Any], Any]


def path_of(kind: str, item_id: str = "") -> str:
    collection = SERVERS if kind == "server" else f"{NETWORK}/{kind.replace('_', '-')}s"
    return f"{collection}/{item_id}" if item_id else collection


class NetworkTenant:
    def __init__(self, random: Random, site_networks: dict[str, str], server: Row | None) -> None:
        """It is given each site's own network by that site. With no `server`, it launches none."""
        self._random, self._site_networks, self._server = random, site_networks, server
        # By kind: each one's row by its id, from its 201 until a 204 or a 404.
        self._made: defaultdict[str, dict[str, Row]] = defaultdict(dict)
        self._deleted: set[str] = set()
        # By path: the deletes that have not been refused.
        self._deletes: Counter[str] = Counter()
        self._plugged: list[str] = []
        # Ports that got 404 though nobody had deleted them.
        self._denied: set[str] = set()

    def next_call(self) -> Call:
        weights = _WEIGHTS_WITH_SERVERS if self._server else _WEIGHTS
        (habit,) = self._random.choices(list(weights), list(weights.values()))
        call: Call = getattr(self, f"_{habit}")()
        self._deletes[call.path] += call.method == "DELETE"
        return call

    def note(self, call: Call, status: int, body: Any) -> None:
        item_id = call.path.rpartition("/")[2]
        if call.method == "POST" and status in (201, 202):
            ((kind, row),) = body.items()
            self._made[kind][row["id"]] = row
        elif call.method == "POST" and status == 200:
            self._plugged.append(f"{call.path}/{body['interfaceAttachment']['port_id']}")
        elif call.method == "GET" and status == 404 and not self._deletes[call.path]:
            self._denied |= {item_id} & self._made["port"].keys()
        elif call.method == "DELETE" and "/os-interface/" not in call.path:
            self._deletes[call.path] -= status in (404, 409, 429, 503)
            self._deleted |= {item_id} if status == 204 else set()
            for kind, made in self._made.items():
                if status == 204 or (status == 404 and kind == "server"):
                    made.pop(item_id, None)

    def _any(self, kind: str) -> str:
        return self._random.choice([*self._made[kind]][-8:] or [EXTERNAL_NETWORK])

    def _any_network(self) -> str:
        of_site = self._random.choice(list(self._site_networks.values()))
        return self._any("network") if self._random.random() < 0.7 else of_site

    def _make(self) -> Call:
        draw = self._random
        kind = draw.choice([*LIMITS, "subnet", "port", "port"])
        subnet = {"cidr": f"192.168.{draw.randrange(6)}.0/29", "ip_version": 4}
        fields: dict[str, Row] = {
            "security_group": {},
            "network": {
                "availability_zone_hints": draw.sample([*self._site_networks], draw.randrange(2))
            },
            "subnet": {"network_id": self._any("network"), **subnet},
            "router": {"external_gateway_info": {"network_id": EXTERNAL_NETWORK}},
            "port": {"network_id": self._any_network()} | self._any_place(),
            "floatingip": {"floating_network_id": EXTERNAL_NETWORK}
            | draw.choice(({}, {"port_id": self._any("port")})),
        }
        return Call("POST", path_of(kind), {kind: fields[kind]})

    def _any_place(self) -> Row:
        """Sites then take addresses from each other, as the subnets are tiny."""
        draw, subnet = self._random, self._made["subnet"].get(self._any("subnet"))
        if subnet is None or draw.random() < 0.5:
            return {}
        site, address = (
            draw.choice([*self._site_networks]),
            str(IPv4Network(subnet["cidr"])[draw.randint(2, 6)]),
        )
        place = {"network_id": subnet["network_id"], "availability_zone_hints": [site]}
        return place | draw.choice(({}, {"fixed_ips": [{"ip_address": address}]}))

    def _delete(self) -> Call:
        kind = self._random.choice([*LIMITS, "port"])
        return Call("DELETE", path_of(kind, self._any(kind)))

    def _interface(self) -> Call:
        verb = self._random.choice(("add", "add", "add", "remove"))
        path = f"{path_of('router', self._any('router'))}/{verb}_router_interface"
        return Call("PUT", path, {"subnet_id": self._any("subnet")})

    def _bind(self) -> Call:
        port_id = self._any("port") if self._random.random() < 0.8 else None
        path = path_of("floatingip", self._any("floatingip"))
        return Call("PUT", path, {"floatingip": {"port_id": port_id}})

    def _regroup(self) -> Call:
        groups = [self._any("security_group")] * self._random.randrange(2)
        return Call(
            "PUT", path_of("port", self._any("port")), {"port": {"security_groups": groups}}
        )

    def _launch(self) -> Call:
        draw = self._random
        nics = [{"port": self._any("port")}, *({"uuid": self._any_network()} for _ in range(3))]
        groups = [{"name": self._any("security_group")}] * draw.randrange(2)
        chosen: Row = {"networks": draw.sample(nics, draw.randint(1, 2)), "security_groups": groups}
        if draw.random() < 0.3:
            chosen["availability_zone"] = draw.choice([*self._site_networks])
        return Call("POST", SERVERS, {"server": (self._server or {}) | chosen})

    def _follow(self) -> Call:
        """As Terraform does, it makes a port with no site, and names one only for its server."""
        draw, flat = self._random, self._site_networks
        ports = [port for port in self._made["port"].values() if port["name"] == "follows"][-4:]
        if not ports or draw.random() < 0.3:
            network_id = self._made["subnet"].get(self._any("subnet"), {}).get("network_id")
            port = {"name": "follows", "network_id": network_id or EXTERNAL_NETWORK}
            return Call("POST", path_of("port"), {"port": port})
        nic = {"port": draw.choice(ports)["id"]}
        chosen = {"networks": [nic], "availability_zone": draw.choice([*flat])}
        return Call("POST", SERVERS, {"server": (self._server or {}) | chosen})

    def _look(self) -> Call:
        return Call("GET", path_of("port", self._any("port")))

    def _destroy(self) -> Call:
        return Call("DELETE", path_of("server", self._any("server")))

    def _plug(self) -> Call:
        if self._plugged and self._random.random() < 0.4:
            return Call("DELETE", self._plugged.pop(0))
        nic = self._random.choice(({"port_id": self._any("port")}, {"net_id": self._any_network()}))
        path = f"{path_of('server', self._any('server'))}/os-interface"
        return Call("POST", path, {"interfaceAttachment": nic})

    def audit(self, unsaved: Set[str] = frozenset()) -> Audit:
        """Once the faults have ended. It raises Wrong, and leaves the project empty.

        `unsaved` are the ids of what was made or deleted at a time when a site could lose its
        disks before any host had the change. A restore may undo those, and no others.
        """
        found = yield from self._everything()
        if denied := self._denied - unsaved:
            raise Wrong("durability", f"the port {min(denied)} got 404")
        for port_id in sorted(self._made["port"].keys() & found["port"].keys()):
            was, now = self._made["port"][port_id], found["port"][port_id]
            if any(was[name] != now[name] for name in ("mac_address", "fixed_ips")):
                raise Wrong("durability", f"the port {was} has become {now}")
        for kind, made in self._made.items():
            if kind == "server":
                continue
            excused = unsaved if kind in _AT_SITES else frozenset()
            for item_id in made.keys() - found[kind].keys() - excused:
                paths = [path_of(kind, item_id)]
                paths += (
                    [path_of("network", made[item_id]["network_id"])] if kind == "subnet" else []
                )
                if not any(self._deletes[path] for path in paths):
                    raise Wrong("durability", f"the {kind} {item_id} has gone")
            if revived := self._deleted & found[kind].keys() - excused:
                raise Wrong("durability", f"the deleted {kind} {min(revived)} is back")
            free = {item_id for item_id, row in found[kind].items() if not row.get("device_id")}
            counted = free - excused
            if len(counted) > LIMITS[kind]:
                raise Wrong("quota", f"the project has {len(counted)} of the kind {kind}")
        for evidence in _contradictions(found):
            raise Wrong("hosts", evidence)
        # A late launch makes the lab audit again, and these are about to be deleted.
        self._made.clear()
        yield from _delete_all(found)
        network_id = self._random.choice(list(self._site_networks.values()))
        statuses = []
        for _ in range(LIMITS["port"] + 1):
            statuses += [
                (yield Call("POST", path_of("port"), {"port": {"network_id": network_id}}))[0]
            ]
        found = yield from self._everything()
        if len(found["port"]) != LIMITS["port"]:
            raise Wrong("leaks", f"an empty project's ports were answered with {statuses}")
        yield from _delete_all(found)

    def _everything(self) -> Generator[Call, tuple[int, Any], dict[str, dict[str, Row]]]:
        """The project's own rows, by kind and id.

        A lab's spare site stays cut. Only a launch could have put something at such a site.
        """
        found, query = {}, "?complete=true" if self._server else "?freshness=true"
        for kind in ("server", *LIMITS):
            path = path_of(kind) + "/detail" * (kind == "server")
            for _ in range(MAX_LOOKS):
                _, body = yield Call("GET", path + query)
                named = body.get("freshness", {}).get("unavailable_sites", ())
                if self._site_networks.keys().isdisjoint(named):
                    break
            else:
                raise Wrong("progress", f"the list of {kind}s still lacks {named}")
            found[kind] = _own_rows(kind, body)
            # As a stock client asks. While any site is silent, it may be refused an empty list.
            if found[kind] and not self._server:
                status, body = yield Call("GET", path)
                if status != 200 or _own_rows(kind, body).keys() != found[kind].keys():
                    raise Wrong("durability", f"{path} gave {body}, not {sorted(found[kind])}")
        return found


def _own_rows(kind: str, body: Row) -> dict[str, Row]:
    own = (row for row in body[f"{kind}s"] if row["tenant_id"] and row.get("name") != "default")
    return {row["id"]: row for row in own}


def _contradictions(found: dict[str, dict[str, Row]]) -> Iterator[str]:
    given, of_devices = Counter[tuple[str, str]](), defaultdict[str, set[str]](set)
    routed = set()
    for port in found["port"].values():
        is_own = port["mac_address"].startswith(("f2", "f6"))
        named = [each for each in port["security_groups"] if each[14] == "4"]
        named += [port["network_id"], *(ip["subnet_id"] for ip in port["fixed_ips"])] * is_own
        for item_id in [*named, *filter(None, [port["device_id"]])]:
            if not any(item_id in rows for rows in found.values()):
                yield f"port {port['id']} names {item_id}, which has gone"
        for each in port["fixed_ips"]:
            given[port["network_id"] * is_own, each["ip_address"]] += 1
            of_devices[port["device_id"]].add(each["ip_address"])
            routed.add((port["device_id"], each["subnet_id"]))
    for floating in found["floatingip"].values():
        given["", address := floating["floating_ip_address"]] += 1
        if bound := found["port"].get(floating["port_id"]):
            of_devices[bound["device_id"]].add(address)
            if (floating["router_id"], bound["fixed_ips"][0]["subnet_id"]) not in routed:
                yield f"{address} is bound to a port that its router does not reach"
    yield from (f"two ports have {address}" for (_, address), n in given.items() if n > 1)
    for server in found["server"].values():
        shown = {each["addr"] for listed in server["addresses"].values() for each in listed}
        if shown != of_devices[server["id"]]:
            yield f"{server['id']} shows {shown}, and its ports have {of_devices[server['id']]}"


def _delete_all(found: dict[str, dict[str, Row]]) -> Audit:
    def require_gone(call: Call) -> Audit:
        status, body = yield call
        if status not in (200, 204, 404):
            raise Wrong("leaks", f"with nothing to use it, {call} got {status} {body}")

    for kind in ("floatingip", "server", "port", "router", "network", "security_group"):
        for item_id, row in found[kind].items():
            call = Call("DELETE", path_of(kind, item_id))
            if row.get("device_id") in found["router"]:
                path = f"{path_of('router', row['device_id'])}/remove_router_interface"
                call = Call("PUT", path, {"port_id": item_id})
            yield from require_gone(call)
            while kind == "server" and (yield Call("GET", call.path))[0] != 404:
                pass
