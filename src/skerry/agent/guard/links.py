"""A bridge for the guests' taps, and a pair of links that joins it to the site's bridge.

Each way out of the guests' bridge has a gate, which is a traffic-control filter and no part of the
firewall. It drops every frame that the firewall has not marked as allowed. So with its rules
flushed, or its bridge hooks missing, the host passes nothing.
"""

import json
import subprocess
from collections.abc import Iterable
from typing import Any

from skerry.agent.guard.protocol import TAP_PREFIX

BRIDGE, INNER_END, OUTER_END = "skerry0", "skerry-in", "skerry-out"
PASSED = 0x534B0000
TOOL_TIMEOUT_S = 8
# A bridge takes the lowest address of its ports, and the site's must keep the one that it has.
_LAST_MAC = "fe:ff:ff:ff:ff:ff"
# Classic BPF, whose result is the verdict: 2 drops the frame, and -1 hands it on.
_LOAD_MARK, _HAND_ON, _DROP = "32 0 0 4294963220", "6 0 0 4294967295", "6 0 0 2"
_GATE = f"4,{_LOAD_MARK},21 0 1 {PASSED},{_HAND_ON},{_DROP}"
_WALL = f"1,{_DROP}"


class ToolFailure(Exception):
    pass


def run(*command: str, lines: Iterable[str] = ()) -> str:
    text = "".join(f"{line}\n" for line in lines)
    try:
        done = subprocess.run(
            command, input=text, capture_output=True, text=True, timeout=TOOL_TIMEOUT_S
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ToolFailure(f"Its guard cannot run `{command[0]}`: {error}") from None
    if done.returncode:
        cause = done.stderr.strip().partition("\n")[0]
        raise ToolFailure(f"Its guard's `{command[0]}` failed: {cause}")
    return done.stdout


def connect(site_bridge: str, taps: set[str]) -> None:
    """Make the links match. A link joins a bridge only once it has its gate."""
    found = {link["ifname"]: link for link in json.loads(run("ip", "-json", "link"))}
    if site_bridge not in found:
        raise ToolFailure(f"It has no bridge {site_bridge}")
    mtu = found[site_bridge]["mtu"]
    # Any user could attach to a tap that has no owner.
    made = {
        BRIDGE: f"link add {BRIDGE} type bridge nf_call_iptables 1 mcast_snooping 0",
        INNER_END: f"link add {INNER_END} type veth peer name {OUTER_END} address {_LAST_MAC}",
    } | {tap: f"tuntap add {tap} mode tap user 0" for tap in taps}
    changes = [command for name, command in made.items() if name not in found]
    changes += [f"link delete {name}" for name in found.keys() - taps if _is_idle_tap(found[name])]
    _batch("ip", changes)

    masters = {BRIDGE: None, INNER_END: BRIDGE} | dict.fromkeys(sorted(taps), BRIDGE)
    masters[OUTER_END] = site_bridge
    gates, joins = [], []
    for name, master in masters.items():
        link = found.get(name)
        if link and "UP" in link["flags"] and (link.get("master"), link["mtu"]) == (master, mtu):
            continue
        if name != OUTER_END:
            # What a bridge itself receives is for the host.
            hook, program = ("ingress", _WALL) if name == BRIDGE else ("egress", _GATE)
            gates += [
                f"qdisc replace dev {name} clsact",
                f'filter replace dev {name} {hook} pref 1 handle 1 bpf da bytecode "{program}"',
            ]
        joins += [
            f"link set {name} mtu {mtu}" + f" master {master}" * bool(master),
            f"link set {name} up",
        ]
    _batch("tc", gates)
    _batch("ip", joins)


def _is_idle_tap(link: Any) -> bool:
    """One that a QEMU holds could not be given back to it. No rule names it, so it is closed."""
    return link["ifname"].startswith(TAP_PREFIX) and "LOWER_UP" not in link["flags"]


def _batch(tool: str, commands: list[str]) -> None:
    if commands:
        run(tool, "-batch", "-", lines=commands)
