"""A trial: a site whose disks have gone back replays its newest archive by itself, and then serves.

    python -m experiments.archives.replaying [--seeds 12] [--without-replay]

It wraps the product from outside, in the simulator, with hosts that keep no keepsakes. Each seed
puts all nodes' disks back, and may kill the leader in the middle of the replay, or lose a host.
journal/design/archives.md says what the product still needs before this can go in.
"""

import argparse
import asyncio
import logging
import math
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any
from unittest.mock import patch

from simulation.fleet import COMPUTE, Fleet, Layout
from simulation.fleet import fleet as fleets
from simulation.fleet.layout import signing_key
from simulation.fleet.racks import add_rack
from simulation.forks import in_forks
from simulation.world import World
from skerry.agent import agent
from skerry.agent.keepsakes import Keepsakes
from skerry.archive import offers
from skerry.archive.offers import OFFERS, READ, Offer, Read
from skerry.archive.pieces import Label, Opener
from skerry.archive.replay import replay
from skerry.compute.orders import HostChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.mapper import Homes, leap
from skerry.models.hosts import Host
from skerry.runtime.batches import until_full
from skerry.runtime.errors import SkerryError
from skerry.store.leadership import Leadership
from skerry.store.machine import Effect, encode_effect
from skerry.store.replica import Replica
from skerry.store.tables import RESTORED_AT, REVISION_LEAD

SITE, HOSTS = "site-001", 10
# While this key exists, the state is partly replayed. It holds the revision that must be reached.
REPLAYING = b"\0replaying"
# After this long, one silent host is done without.
PATIENCE_S, CALL_TIMEOUT_S, PAUSE_S = 5.0, 1.0, 0.1
# Small, so that a replay takes many entries.
ENTRY_BYTES = 2000

Heard = dict[str, tuple[str, Offer]]


class Replayer:
    """Runs between a leader's election and its first transaction."""

    def __init__(self, homes: Homes) -> None:
        assert isinstance(homes.replica, Replica)
        self._homes, self._replica = homes, homes.replica
        self._leadership: Leadership | None = None
        # What is left to propose. None while the archives are being compared.
        self._effects: Iterator[Effect] | None = None
        replica: Any = self._replica
        self._begin, replica._may_begin = replica._may_begin, self._may_begin
        self._release, replica._release_readers = replica._release_readers, self._release_readers

    def _may_begin(self, leadership: Leadership) -> bool:
        replica = self._replica
        if replica.raft.log.commit < replica.raft.log.last:
            return False
        if leadership is not self._leadership:
            self._leadership, self._effects = leadership, iter(())
            if replica.follows_blackout or replica.view.get(REPLAYING):
                self._effects = None
                self._homes.runtime.spawn(self._compare(leadership), "compare the archives")
        if self._effects is None:
            return False
        if (effect := next(self._effects, None)) is None:
            return bool(self._begin(leadership))
        leadership.propose(encode_effect(effect))
        replica.wake()
        return False

    def _release_readers(self) -> None:
        if self._replica.view.get(REPLAYING):
            self._replica._fail_readers(math.inf)
        self._release()

    async def _compare(self, leadership: Leadership) -> None:
        replica, now = self._replica, self._homes.runtime.clock.monotonic
        awaited = {host.name for host in self._homes.local.query(Host) if not host.fenced}
        patient_until, heard = now() + PATIENCE_S, Heard()
        while replica.raft.leadership is leadership:
            with suppress(SkerryError):
                await self._hear(heard)
                if len(awaited - heard.keys()) <= (now() > patient_until):
                    effects = await self._plan(heard)
                    if effects and replica.raft.leadership is leadership:
                        self._effects = effects
                        return replica.wake()
            await asyncio.sleep(PAUSE_S)

    async def _hear(self, heard: Heard) -> None:
        rpc = self._homes.rpc
        for node in rpc.topology.names_in(SITE):
            with suppress(SkerryError):
                offered = await rpc.call(node, OFFERS, None, CALL_TIMEOUT_S)
                heard |= {name: (node, offer) for name, offer in offered.items()}

    async def _plan(self, heard: Heard) -> Iterator[Effect] | None:
        """None if a replay has begun, and its archive has yet to be heard again."""
        replica, rpc = self._replica, self._homes.rpc
        if not heard:
            return None if replica.view.get(REPLAYING) else iter(())
        holder = max(heard, key=lambda name: heard[name][1].label.rank)
        node, offer = heard[holder]
        if begun := replica.view.get(REPLAYING):
            if offer.label.revision < int(begun):
                return None
        elif not self._is_ahead(offer.label):
            return iter(())
        files = []
        for name, size in offer.extents:
            file = b""
            while len(file) < size:
                file += await rpc.call(node, READ, Read(holder, name, len(file)), CALL_TIMEOUT_S)
            files.append(file)
        label, snapshot = replay(Opener(rpc, SITE, [signing_key(rpc.name)]), files)
        return self._differences(label, snapshot.values)

    def _is_ahead(self, label: Label) -> bool:
        """Nothing has been written since the blackout, so every later entry is an election's."""
        log = self._replica.raft.log
        is_ours = log.base.index <= label.index <= log.last and log.has(label.index, label.term)
        return not is_ours and label.rank > (
            self._replica.view.restored_at,
            self._replica.last_written,
        )

    def _differences(self, label: Label, wanted: dict[bytes, bytes]) -> Iterator[Effect]:
        replica, counts = self._replica, self._homes.runtime.counts
        yield Effect({REPLAYING: b"%d" % label.revision})
        held = replica.machine.tables.copy()
        keys = {key for key, _ in held.items() ^ wanted.items()}
        rest = iter(sorted(keys - {REPLAYING, RESTORED_AT, REVISION_LEAD}))
        while batch := list(until_full(rest, lambda k: len(k + wanted.get(k, b"")), ENTRY_BYTES)):
            counts["replayed_entries"] += 1
            yield Effect({key: wanted.get(key) for key in batch})
        highest = max(label.revision, replica.view.revision)
        begins_at = leap(self._homes.runtime.clock.wall(), highest)
        last = replica.machine.as_if_restored(replica.raft.log.last + 1, begins_at)
        yield Effect(last.writes | {REPLAYING: None})


def trial(replays: bool, seed: int) -> Counter[str]:
    start_node = fleets.start_node

    async def start_with_replayer(*arguments: Any, **options: Any) -> Any:
        node = await start_node(*arguments, **options)
        if replays and node.homes.group == SITE:
            Replayer(node.homes)
        return node

    with ExitStack() as stack:
        for owner, name, value in (
            (fleets, "start_node", start_with_replayer),
            (Keepsakes, "keep", lambda *_: None),
            (agent, "OFFER_AFTER_S", 0.0),
            (offers, "operators", lambda peer: peer.role in ("operator", "site")),
        ):
            stack.enter_context(patch.object(owner, name, value))
        return _go_back(stack.enter_context(World(seed)))


def _go_back(world: World) -> Counter[str]:
    chance, fleet = world.random_for("trial"), Fleet(world, Layout(sites=1, hosts=1)).start()
    tenant, admin, hosts = fleet.tenant, fleet.admin, HostAdmin(fleet.operator.program)
    nodes, tally = fleet.nodes(SITE), Counter[str]()

    def remove(name: str) -> None:
        host = fleet.operator.run(hosts.find(None, name)).host
        fleet.operator.run(hosts.change(None, host, HostChange(fenced=True, gives_up_disks=True)))
        fleet.operator.run(hosts.remove(None, host))

    fleet.agent(SITE).kill()
    remove(f"{SITE}-host-01")
    rack = add_rack(fleet, SITE, HOSTS)
    world.run_for(30)  # Or the region's list of hosts would bring the removed one back.
    doomed, moved = tenant.boot(), admin.boot(1, f"{SITE}:{rack[0].name}")
    images = {node: node.drive.image() for node in nodes}

    keyed = tenant.boot(key="once", networks="auto")
    tenant.put(f"{COMPUTE}/servers/{keyed}", {"server": {"name": "renamed"}}).expect(200)
    tenant.destroy(doomed).expect(204)
    admin.act(moved, "migrate", {"host": rack[1].name}).expect(202)
    admin.wait_for(moved, "VERIFY_RESIZE")
    later = [tenant.boot(networks="auto") for _ in range(5)]

    for node in nodes:
        node.power_off()
        node.drive.restore(images[node])
    busy = [host for host in rack if host.running() or host in rack[:2]]
    if lost := chance.choice((None, next((h for h in rack if h not in busy), None))):
        lost.power_off()
        tally["lost a host"] += 1
    for node in nodes:
        node.start()
    if chance.random() < 0.5:
        after = chance.randint(1, 4)

        def replaying() -> list[Any]:
            return [node for node in nodes if node.runtime.counts["replayed_entries"] >= after]

        world.try_until(replaying, 20)
        for node in replaying():
            node.kill()
            node.start()
            tally["killed a replay"] += 1
    world.run_for(30)
    if lost:
        remove(lost.name)  # The rest of the product still waits for every host's guests.
    world.run_for(10)

    shown, again = tenant.show(keyed), tenant.launch(key="once", networks="auto")
    kept = {
        "servers": all(tenant.show(each).status == 200 for each in later),
        "edit": shown.status == 200 and shown.server["name"] == "renamed",
        "key": again.status == 202 and again.id == keyed,
        "delete": tenant.show(doomed).status == 404,
        "move": admin.act(moved, "revertResize").status == 202,
    }
    return tally + Counter(f"{'kept' if is_kept else 'LOST'} {n}" for n, is_kept in kept.items())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--seeds", type=int, default=12)
    parser.add_argument("--without-replay", action="store_true", help="to see the checks fail")
    options = parser.parse_args()
    logging.disable(logging.ERROR)
    total = Counter[str]()
    for seed, tally in in_forks(
        partial(trial, not options.without_replay), range(options.seeds), 3
    ):
        total += tally if isinstance(tally, Counter) else Counter([f"FAILED seed {seed}: {tally}"])
    print("\n".join(f"{count:4} {what}" for what, count in sorted(total.items())))
    return int(any(what.startswith(("LOST", "FAILED")) for what in total))


if __name__ == "__main__":
    raise SystemExit(main())
