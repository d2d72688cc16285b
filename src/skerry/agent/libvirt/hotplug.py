"""Gives running guests the NICs of the ports that their site lists, and takes others away."""

import logging

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.daemon import Daemon
from skerry.agent.libvirt.domains import Domains, StoredPorts
from skerry.runtime import Runtime

log = logging.getLogger(__name__)


class Hotplug:
    def __init__(self, runtime: Runtime, daemon: Daemon) -> None:
        self._runtime, self._daemon = runtime, daemon
        # By server, as its domain was last seen to have them.
        self._plugged: dict[str, StoredPorts] = {}
        self._busy: set[str] = set()

    def match(self, hosts: frozenset[str], wanted: dict[str, StoredPorts]) -> None:
        """It is called again and again, as a guest takes its time to let go of a NIC."""
        self._plugged = {
            key: ports for key, ports in self._plugged.items() if wanted.get(key) == ports
        }
        for server_id in sorted(wanted.keys() - self._plugged.keys() - self._busy):
            self._busy.add(server_id)
            self._runtime.spawn(self._replug(hosts, server_id, wanted[server_id]), "plug NICs")

    def forget(self, server_id: str) -> None:
        """For a guest that has just started, with whatever NICs it was to have a moment before."""
        self._plugged.pop(server_id, None)

    async def _replug(self, hosts: frozenset[str], server_id: str, ports: StoredPorts) -> None:
        try:
            if all([await self._daemon.call(Domains.replug, h, server_id, ports) for h in hosts]):
                self._plugged[server_id] = ports
        except GuestFailure as failure:
            log.warning("cannot change the NICs of %s: %s", server_id, failure)
        finally:
            self._busy.discard(server_id)
