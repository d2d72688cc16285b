"""What a libvirt daemon holds beyond an agent's records. Its calls block."""

from collections.abc import Container, Iterator
from contextlib import suppress
from uuid import UUID
from xml.etree import ElementTree

import libvirt

from skerry.agent.libvirt.domains import NAMESPACE, Domains
from skerry.models.servers import Shape


def foreign_size(domains: Domains, hosts: list[str], own: set[str]) -> Shape:
    """The CPUs and memory of others' domains. One that is off may be started at any time."""
    total = Shape()
    for host, found in _described(domains, but=own):
        if host not in hosts:
            ram_mb = -(-int(found.findtext("memory", "")) // 1024)
            total += Shape(int(found.findtext("vcpu", "")), ram_mb)
    return total


def system_uuid(domains: Domains) -> UUID | None:
    """Only root may read the firmware's, which the daemon does."""
    text = ElementTree.fromstring(domains.connection.getCapabilities()).findtext("host/uuid")
    return UUID(text) if text else None


def defined_for(domains: Domains, host: str) -> list[str]:
    return [found.findtext("uuid", "") for owner, found in _described(domains) if owner == host]


def _described(
    domains: Domains, but: Container[str] = ()
) -> Iterator[tuple[str | None, ElementTree.Element]]:
    """Each domain's host, if Skerry made it, and its description."""
    for domain in domains.connection.listAllDomains():
        if domain.UUIDString() not in but:
            # Someone else's may be removed at any time.
            with suppress(libvirt.libvirtError):
                found = ElementTree.fromstring(domain.XMLDesc())
                mark = found.find(f"metadata/{{{NAMESPACE}}}guest")
                yield (None if mark is None else mark.get("host")), found
