"""A launch's 409 is true: no site that it could go to had room from its start to its answer."""

from collections import Counter

from simulation.checks import Violation
from simulation.checks.records import Records
from simulation.fleet import Reply
from skerry.models.servers import Shape


class Room:
    """Made as a launch is sent. A host whose record is unchanged had its room throughout."""

    def __init__(self, records: Records) -> None:
        self._records, self._before = records, dict(records.hosts)

    def refused(self, site: str | None, shape: Shape, least: int, reply: Reply) -> None:
        """For a launch that is in no server group."""
        slots: Counter[str] = Counter()
        now = self._records.hosts
        # Only beside a sound host is a failing one spared.
        may_spare = {
            host.site
            for name, host in now.items()
            if self._before.get(name) is not host or (host.takes_guests and not host.failed_boots)
        }
        for name, host in self._before.items():
            is_spared = host.is_failing and host.site in may_spare
            if now.get(name) is host and host.takes_guests and not is_spared:
                free = host.free
                slots[host.site] += max(
                    0, min(free.vcpus // shape.vcpus, free.ram_mb // shape.ram_mb)
                )
        for home, count in slots.items():
            if site in (None, home) and count >= least:
                evidence = f"{home} had room for {count} of {least}, yet {reply}"
                raise Violation("409 means that no site has room", evidence)
