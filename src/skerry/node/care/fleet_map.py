"""What a machine was told about the fleet after it enrolled, kept for its next start.

A node also learns of changes through its replica. But an agent has none, and a replica that is
empty or restored may not know the peers that it needs in order to catch up.
"""

from collections.abc import Iterable
from pathlib import Path

from skerry.net.topology import Group, Topology
from skerry.node.config import ProcessConfig, load_fleet_map, save_fleet_map


def load_topology(config: ProcessConfig) -> Topology:
    return Topology(_newest([*load_fleet_map(config.fleet_map), *_changes(config)]))


def remember(config: ProcessConfig, groups: Iterable[Group]) -> None:
    save_fleet_map(_path(config), _newest([*_changes(config), *groups]))


def _newest(groups: list[Group]) -> list[Group]:
    return list({g.name: g for g in sorted(groups, key=lambda g: g.version)}.values())


def _changes(config: ProcessConfig) -> list[Group]:
    return load_fleet_map(_path(config)) if _path(config).exists() else []


def _path(config: ProcessConfig) -> Path:
    return config.tls.key.with_name("fleet-changes.json")
