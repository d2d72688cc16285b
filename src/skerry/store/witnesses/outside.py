"""A site with too few hosts for witnesses invites its parent's nodes, or else its region's.

Such a node is a witness like any host, with a file `witness-N.*` for the site of that number.
"""

import dataclasses
import re
from collections import Counter

from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Group, Identity, group_of
from skerry.runtime.disk import Disk, PrefixedDisk
from skerry.runtime.release import FORMAT
from skerry.runtime.repeating import Then, repeat
from skerry.store.replica import Replica
from skerry.store.witnesses.host import FILE_NAME, ReplicaWitness
from skerry.store.witnesses.panel import host_of
from skerry.store.witnesses.polls import outsiders_of
from skerry.store.witnesses.steward import STORED_BY

INVITE_EVERY_S = 2.0
# One that has no seat offers itself for this long.
OFFERS_FOR_S = 120.0
_FILE = re.compile(rf"witness-(\d+){re.escape(FILE_NAME)}")

INVITE = Method[None, None]("store.invite_witness", None, None)


def invite_while_short(rpc: Rpc, replica: Replica) -> None:
    raft, now = replica.raft, rpc.runtime.clock.monotonic
    # Only a hub's operator has chosen to depend on another site.
    is_hub = (site := rpc.topology.find(rpc.group)) and site.parent
    raft.panel.fewest_hosts = 0 if is_hub else STORED_BY

    async def invite() -> None:
        # A replica of 0.8.0 would refuse them.
        if raft.steward and raft.steward.lacks_hosts(now()) and replica.format >= FORMAT:
            present = set(map(host_of, raft.panel.present(now())))
            for node in outsiders_of(rpc.topology, rpc.group):
                if node not in present:
                    rpc.send(node, INVITE, None)

    replica.while_leading(
        lambda: repeat(rpc.runtime, "invite witnesses", invite, every_s=INVITE_EVERY_S)
    )


class OutsideWitnesses:
    def __init__(self, rpc: Rpc, disk: Disk) -> None:
        self._rpc, self._disk, self._now = rpc, disk, rpc.runtime.clock.monotonic
        self._witnesses: dict[str, ReplicaWitness] = {}
        # Of those that are running.
        self._wanted_at: dict[str, float] = {}
        rpc.receive(INVITE, self._take_invitation, self._may_invite)
        rpc.runtime.keep("resume witnessing", self._resume)

    def _may_invite(self, peer: Identity) -> bool:
        return peer.role == "site" and self._serves(group_of(peer.name))

    def _serves(self, site: str) -> bool:
        return self._rpc.name in outsiders_of(self._rpc.topology, site)

    def _take_invitation(self, peer: Identity, _: None) -> None:
        self._start(self._rpc.topology.group(group_of(peer.name)))

    async def _resume(self) -> None:
        for match in filter(None, map(_FILE.fullmatch, sorted(await self._disk.names()))):
            if (site := self._rpc.topology.site_by_number(int(match[1]))) and not site.retired:
                self._start(site)

    def _start(self, site: Group) -> None:
        if site.name not in self._wanted_at:
            self._rpc.runtime.spawn(self._witness(site), "witness a site")
        self._wanted_at[site.name] = self._now()

    async def _witness(self, site: Group) -> None:
        rpc, name = self._rpc, site.name
        if name not in self._witnesses:
            runtime = dataclasses.replace(rpc.runtime, counts=Counter(), _tasks={})
            disk = PrefixedDisk(self._disk, f"witness-{site.number}")
            self._witnesses[name] = ReplicaWitness(rpc, disk, str, site=name, runtime=runtime)
        witness = self._witnesses[name]

        async def review() -> Then | None:
            if witness.is_seated and self._serves(name):
                self._wanted_at[name] = self._now()
            return Then.STOP if self._now() - self._wanted_at[name] > OFFERS_FOR_S else None

        witness.runtime.keep("witness a site", witness.run)
        try:
            await repeat(rpc.runtime, "review a witness", review, every_s=OFFERS_FOR_S / 4)
        finally:
            await witness.runtime.stop()
            del self._wanted_at[name]
