"""The one TOML file that a node or an agent runs from.

Who the process is comes from its certificate, so the file cannot disagree with it. Relative paths
start at the file's own directory, which can therefore be moved or copied whole.
"""

import ipaddress
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct

from skerry.agent.fake import Faults
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.compute.orders import HostSpec
from skerry.net.topology import Group
from skerry.node.private_files import write_private
from skerry.runtime.errors import Invalid

MAX_DELAY_MS = 3_600_000


class _Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class Tls(_Table, frozen=True, kw_only=True):
    authorities: Path
    certificate: Path
    key: Path


class Api(_Table, frozen=True, kw_only=True):
    listen: str
    url: str
    certificate: Path | None = None
    key: Path | None = None

    def __post_init__(self) -> None:
        host, _ = parse_address(self.listen)
        check_api_url(self.url)
        if (self.certificate is None) != (self.key is None):
            raise ValueError("Give both `certificate` and `key`, or neither")
        if self.certificate is None and not is_loopback(host):
            raise ValueError(
                f"{self.listen} is not on loopback, so passwords would cross the network in the "
                "clear. Set `certificate` and `key` to serve HTTPS"
            )


class ProcessConfig(_Table, frozen=True, kw_only=True):
    data_dir: Path
    fleet_map: Path
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    tls: Tls


class NodeConfig(ProcessConfig, frozen=True, kw_only=True):
    listen: str
    token_key: Path
    source_host: str | None = None
    boot_memory: Path | None = None
    # False saves a site's write one follower's sync, and its wait for the slowest disk. A power
    # cut that kills a node then needs a vouch. Set it where somebody is on site, and the leader's
    # core or a slow disk is the limit (journal/design/witnesses.md).
    await_every_replica: bool = True
    api: Api | None = None

    def __post_init__(self) -> None:
        parse_address(self.listen)
        if self.source_host is not None:
            ipaddress.ip_address(self.source_host)
        if self.boot_memory is not None and self.boot_memory.is_relative_to(self.data_dir):
            raise ValueError("`boot_memory` must lie outside `data_dir`, or it rolls back with it")


class AgentConfig(ProcessConfig, frozen=True, kw_only=True):
    driver: Literal["fake", "libvirt"]
    hosts: Annotated[tuple[HostSpec, ...], Meta(min_length=1)]
    faults: Faults = Faults()
    libvirt: LibvirtSettings | None = None
    # Keeps it from being a witness, so that one disk going back cannot hide lost writes. It is off
    # as most hosts run no node, and a shared address or a libvirt guest is noticed anyway. Set it
    # if a node runs here in some other way (journal/design/witnesses.md).
    runs_a_node: bool = False

    def __post_init__(self) -> None:
        if self.driver != "libvirt" and self.libvirt is not None:
            raise ValueError('Give a `libvirt` table only with `driver = "libvirt"`')
        if self.driver != "fake" and self.faults != Faults():
            raise ValueError("Only the fake driver takes `faults`")
        if any(host.real_guests or host.hypervisor or host.layout for host in self.hosts):
            raise ValueError(
                "The driver sets `real_guests`, `hypervisor` and `layout`. Remove them"
            )
        delays = (self.faults.boot_ms, self.faults.change_ms, self.faults.remove_ms)
        if not all(0 <= delay <= MAX_DELAY_MS for delay in delays):
            raise ValueError(f"A delay in `faults` must be from 0 to {MAX_DELAY_MS} ms")
        for host in self.hosts:
            if min(host.vcpus, host.ram_mb, host.disk_gb) <= 0:
                raise ValueError(f"Each size of host {host.name} must be above 0")


Config = TypeVar("Config", bound=ProcessConfig)


def parse_address(address: str) -> tuple[str, int]:
    """Split HOST:PORT, or raise ValueError."""
    try:
        parts = urlsplit(f"//{address}")
        if parts.hostname and parts.port and parts.netloc == address and " " not in address:
            return parts.hostname, parts.port
    except ValueError:
        pass
    raise ValueError(f"{address!r} is not HOST:PORT with a port from 1 to 65535")


def check_api_url(text: str) -> None:
    url = urlsplit(text)
    if url.scheme not in ("http", "https") or not url.hostname or url.path or url.query:
        raise ValueError(f"{text!r} is not https://HOST:PORT")
    if url.scheme == "http" and not is_loopback(url.hostname):
        raise ValueError(f"{text} is not on loopback, so it must be https")


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def load_config(path: Path, kind: type[Config]) -> Config:
    def to_path(_kind: type, text: Any) -> Path:
        if not isinstance(text, str) or not text or "\0" in text:
            raise ValueError("Expected a path")
        return path.absolute().parent / text

    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        return msgspec.convert(table, kind, dec_hook=to_path)
    except OSError as error:
        raise Invalid(f"Cannot read {path}: {error.strerror}.") from None
    except ValueError as error:
        raise Invalid(f"{path}: {str(error).replace('`$.', '`')}.") from None


def save_config(path: Path, config: ProcessConfig) -> None:
    def from_path(value: Path) -> str:
        base = path.absolute().parent
        return str(value.relative_to(base) if value.is_relative_to(base) else value)

    write_private(path, msgspec.toml.encode(config, enc_hook=from_path))


def load_fleet_map(path: Path) -> list[Group]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[Group])
    except msgspec.DecodeError as error:
        raise Invalid(f"{path} is not a fleet map: {error}.") from None


def save_fleet_map(path: Path, groups: list[Group]) -> None:
    write_private(path, msgspec.json.encode(groups))
