"""Guests' taps, their bridges, and the pair of links that joins one of those to the site's bridge.

Each way out of a guests' bridge has a gate, which is a traffic-control filter and no part of the
firewall. It drops every frame that the firewall has not marked as allowed. So with its rules
flushed, or its bridge hooks missing, the host passes nothing.
"""

import json
import re
import socket
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from skerry.agent.guard import names
from skerry.agent.guard.names import BRIDGE, INNER_END, OUTER_END
from skerry.agent.guard.protocol import TAP_PREFIX, Order, tap_of
from skerry.models.filters import Filters, Nic

PASSED = 0x534B0000
TOOL_TIMEOUT_S = 8
LINKS_A_STEP = 16
# The group of the links that are about to be deleted. No domain has so high a number.
_DOOMED = str(PASSED)
BRIDGE_HOOKS = Path("/proc/sys/net/bridge")
# A bridge takes the lowest address of its ports, and the site's must keep the one that it has.
LAST_MAC = "fe:ff:ff:ff:ff:ff"
# Classic BPF, whose result is the verdict: 2 drops the frame, and -1 hands it on.
_LOAD_MARK, _HAND_ON, _DROP = "32 0 0 4294963220", "6 0 0 4294967295", "6 0 0 2"
_GATE = f"4,{_LOAD_MARK},21 0 1 {PASSED},{_HAND_ON},{_DROP}"
_WALL = f"1,{_DROP}"
_OF_TENANTS = re.compile(
    f"({names.BRIDGE_PREFIX}|{names.FAR_TUNNEL_PREFIX}?|{names.LEG_PREFIX}|{names.OUTSIDE_PREFIX})[0-9a-f]{{6}}"
)

# Each link's bridge and MTU, in the order in which they are to come up.
Places = dict[str, tuple[str | None, int]]


class ToolFailure(Exception):
    pass


def run(*command: str, lines: Iterable[str] = (), within_s: float = TOOL_TIMEOUT_S) -> str:
    text = "".join(f"{line}\n" for line in lines)
    try:
        done = subprocess.run(command, input=text, capture_output=True, text=True, timeout=within_s)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ToolFailure(f"Its guard cannot run `{command[0]}`: {error}") from None
    if done.returncode:
        cause = done.stderr.strip().partition("\n")[0]
        raise ToolFailure(f"Its guard's `{command[0]}` failed: {cause}")
    return done.stdout


def listed() -> dict[str, Any]:
    """By name. With a hundred taps, pyroute2 would take most of the guard's time to decode them."""
    return {link["ifname"]: link for link in json.loads(run("ip", "-json", "link"))}


def without_spare(found: dict[str, Any], wanted: set[str]) -> dict[str, Any]:
    """Delete those that are left over, and return the rest.

    They go as one group, because the kernel pauses after each deletion.
    """
    spare = {name for name in found.keys() - wanted if _is_spare(found[name])}
    spare |= {name for name, link in found.items() if link.get("group") == _DOOMED}
    if spare:
        grouping = [f"link set {name} group {_DOOMED}" for name in sorted(spare)]
        batch("ip", [*grouping, f"link delete group {_DOOMED}"])
    return {name: link for name, link in found.items() if name not in spare}


def connect(site_bridge: str, wanted: Places, found: dict[str, Any]) -> Iterator[None]:
    """Put each link in its place, a few at a step. One may have been made anew since `found`."""

    def is_in_place(name: str) -> bool:
        link = found.get(name)
        return (
            link is not None
            and "UP" in link["flags"]
            and (link.get("master"), link["mtu"]) == wanted[name]
            and link["ifindex"] == socket.if_nametoindex(name)
        )

    due = [name for name in wanted if not is_in_place(name)]
    for at in range(0, len(due), LINKS_A_STEP):
        _plug_in(site_bridge, {name: wanted[name] for name in due[at : at + LINKS_A_STEP]}, found)
        yield


def _plug_in(site_bridge: str, due: Places, found: dict[str, Any]) -> None:
    """A link joins a bridge only once it has its gate."""
    # Any user could attach to a tap that has no owner.
    made = {
        BRIDGE: f"link add {BRIDGE} type bridge nf_call_iptables 1 mcast_snooping 0",
        INNER_END: f"link add {INNER_END} type veth peer name {OUTER_END} address {LAST_MAC}",
    } | {tap: f"tuntap add {tap} mode tap user 0" for tap in due if tap.startswith(TAP_PREFIX)}
    batch("ip", [command for name, command in made.items() if name in due and name not in found])

    gates, joins = [], []
    for name, (master, mtu) in due.items():
        if master != site_bridge or name.startswith(names.OUTSIDE_PREFIX):
            # What a bridge itself receives is for the host.
            hook, program = ("egress", _GATE) if master else ("ingress", _WALL)
            gates += [
                f"qdisc replace dev {name} clsact",
                f'filter replace dev {name} {hook} pref 1 handle 1 bpf da bytecode "{program}"',
            ]
        joins += [
            f"link set {name} mtu {mtu}" + f" master {master}" * bool(master),
            f"link set {name} up",
        ]
    batch("tc", gates)
    batch("ip", joins)


def learn(mac: str, tap: str) -> None:
    """As the tap's bridge would from a frame."""
    run("bridge", "fdb", "replace", mac, "dev", tap, "master", "dynamic")


def set_neighbours(name: str, nics: Iterable[Nic]) -> None:
    entry = f"{{}} lladdr {{}} dev {name} nud permanent".format
    fixed = json.loads(run("ip", "-json", "neigh", "show", "dev", name, "nud", "permanent"))
    held = {entry(each["dst"], each["lladdr"]) for each in fixed}
    change("ip", "neigh", held, {entry(nic.address, nic.mac) for nic in nics})


def change(tool: str, table: str, held: set[str], wanted: set[str]) -> None:
    gone = [f"{table} del {entry}" for entry in sorted(held - wanted)]
    batch(tool, gone + [f"{table} replace {entry}" for entry in sorted(wanted - held)])


def places(order: Order, mtu: int, filters: Filters) -> Places:
    """For the filters of one domain, or of the site's own network, which has that MTU."""
    mtus: dict[int | None, int] = {vni: segment.mtu for vni, segment in filters.networks.items()}
    if is_the_sites := not (mtus or filters.routers):
        mtus[None] = mtu
    networks = {names.uplink_of(vni): vni for vni in mtus}
    networks |= {names.far_tunnel_of(vni): vni for vni in filters.far_ends()}
    networks |= {tap_of(key): port.network for key, port in sorted(filters.ports.items())}
    legs = (leg for router in filters.routers.values() for leg in router.legs)
    networks |= {names.leg_of(leg.network): leg.network for leg in legs}
    outer = [names.outside_of(domain) for domain, each in filters.routers.items() if each.outside]
    if is_the_sites:
        outer.append(OUTER_END)
        taps = map(tap_of, order.filters.ports if order.filters and order.saved_taps else ())
        networks |= dict.fromkeys(sorted(order.saved_taps.difference(taps)))
    return {
        **{names.bridge_of(vni): (None, mtus[vni]) for vni in mtus},
        **{name: (names.bridge_of(vni), mtus[vni]) for name, vni in networks.items()},
        **dict.fromkeys(outer, (order.site_bridge, mtu)),
    }


def _is_spare(link: Any) -> bool:
    """A tap that a QEMU holds could not be given back to it. No rule names it, so it is closed."""
    is_idle_tap = link["ifname"].startswith(TAP_PREFIX) and "LOWER_UP" not in link["flags"]
    return is_idle_tap or bool(_OF_TENANTS.fullmatch(link["ifname"]))


def batch(tool: str, commands: list[str]) -> None:
    if commands:
        run(tool, "-batch", "-", lines=commands)
