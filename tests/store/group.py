"""One simulated group that serves a few toy procedures, with an operator outside it."""

from dataclasses import dataclass, field
from typing import Any

import msgspec

from simulation.world import Pending, Process, World
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime.errors import Conflict
from skerry.store import client_store, init_replica, open_store
from skerry.store.interface import Heavy, Parked, Postponed, Status, Store, View, Writes
from skerry.store.replica import Replica

TABLE = b"t\0"
TIMEOUT_S = 8.0


@dataclass
class Program:
    rpc: Rpc
    store: Store
    parked: list[Parked] = field(default_factory=list)

    def serve(self) -> None:
        for name in ("add", "put", "delete", "refuse", "wait", "heavy"):
            self.store.serve_write(name, getattr(self, name), lambda _: True)
        self.store.serve_write("private", self.add, self.rpc.own_group)
        self.store.serve_write("who", lambda tx, peer, _: peer.name.encode(), lambda _: True)
        self.store.serve_read("get", self.get, lambda _: True)

    def get(self, view: View, _: Identity, key: bytes) -> bytes:
        return view.get(TABLE + key) or b""

    def add(self, tx: Writes, peer: Identity, key: bytes) -> bytes:
        total = b"%d" % (int(self.get(tx, peer, key) or 0) + 1)
        tx.put(TABLE + key, total)
        return total

    def put(self, tx: Writes, _: Identity, argument: bytes) -> bytes:
        key, _, value = argument.partition(b"=")
        tx.put(TABLE + key, value)
        return b"%d" % tx.revision

    def delete(self, tx: Writes, _: Identity, key: bytes) -> bytes:
        tx.delete(TABLE + key)
        return b"%d" % tx.revision

    def refuse(self, tx: Writes, peer: Identity, key: bytes) -> bytes:
        raise Conflict(f"It would be {int(self.add(tx, peer, key))}.")

    def heavy(self, tx: Writes, peer: Identity, owner: bytes) -> bytes:
        total = self.add(tx, peer, b"n")
        if not tx.has_long_turn:
            raise Heavy(owner.decode())
        return total

    def wait(self, tx: Writes, peer: Identity, key: bytes) -> bytes:
        """Adds one, but only once the key "open" is set."""
        total = self.add(tx, peer, key)
        if not self.get(tx, peer, b"open"):
            raise Postponed(self.parked.append)
        return total


class SimulatedGroup:
    awaits_all = True

    def __init__(self, world: World, voters: int = 3, kind: Any = "site", spares: int = 0) -> None:
        self.world, self.name = world, f"{kind}-1"
        names = [f"{self.name}/node-{n}" for n in range(1, voters + spares + 1)]
        sites = [self.name if kind == "site" else f"site-{n}" for n in range(len(names))]
        members = tuple(Member(n, site, n, n) for n, site in zip(names, sites, strict=True))
        self._group = Group(self.name, kind, 1, "region-1", members)
        everyone = [world.add(Identity(kind, m.site, m.name)) for m in members]
        self.nodes, self.spares = everyone[:voters], everyone[voters:]
        self.voters = names[:voters]
        for node in self.nodes:
            self.offline(node, lambda n: init_replica(*self.founding(n)))
        for node in everyone:
            node.main = self._run_node
        self.operator = world.add(Identity("operator", "", "operator"), self._run_operator).start()
        for node in self.nodes:
            node.start()
        self.settle()

    def founding(self, node: Process) -> tuple[Any, ...]:
        return node.disk, node.boot_memory, self.name, self.voters, node.runtime

    def offline(self, node: Process, work: Any) -> Any:
        """Run a command on a stopped node's machine."""
        main, node.main = node.main, None
        try:
            return node.start().run(work(node))
        finally:
            node.kill()
            node.main = main

    def replica(self, node: Process) -> Replica:
        return node.program.store.replica

    def status(self, node: Process) -> Status:
        return self.replica(node).status()

    def values(self, node: Process) -> dict[bytes, bytes]:
        return dict(self.replica(node).view.scan(TABLE, b"u"))

    def awake(self) -> list[Process]:
        return [n for n in self.nodes + self.spares if n.program and not n.paused]

    def leader(self, besides: Process | None = None) -> Process:
        def leaders() -> list[Process]:
            return [n for n in self.awake() if n is not besides and self.replica(n).is_leader]

        self.world.run_until(leaders, 20, "a leader")
        return max(leaders(), key=lambda node: self.status(node).term)

    def roles(self) -> list[Process]:
        """The leader, then its eager followers, then its lazy ones."""
        leader = self.leader()
        followers = self.replica(leader).raft.leadership.followers
        others = [node for node in self.nodes if node.name in followers]
        return [leader, *sorted(others, key=lambda node: not followers[node.name].is_eager)]

    def settle(self) -> None:
        """Wait until every running replica serves, and holds the same state."""

        def is_settled() -> bool:
            nodes = [node for node in self.nodes + self.spares if node.running]
            if not all(node.program for node in nodes):
                return False
            replicas = [self.replica(node) for node in nodes]
            return (
                all(r.leader and not r.is_recovering for r in replicas)
                and any(r.is_leader for r in replicas)
                and len({i for r in replicas for i in (r.machine.applied, r.raft.log.last)}) == 1
            )

        self.world.run_until(is_settled, 60, "the replicas to agree")
        first, *others = map(self.values, self.awake())
        assert all(other == first for other in others)

    def begin(
        self, via: Process, name: str, argument: bytes = b"n", timeout_s: float = TIMEOUT_S
    ) -> Pending[bytes]:
        store = via.program.store
        send = store.read if name == "get" else store.write
        return via.begin(send(self.name, name, argument, timeout_s))

    def do(self, name: str, argument: bytes = b"n", via: Process | None = None) -> bytes:
        return self.begin(via or self.operator, name, argument).result()

    def fill(self, count: int, via: Process | None = None) -> None:
        for n in range(count):
            self.do("put", b"k%d=%s" % (n % 50, b"v" * 100), via)

    def ask(self, method: Method[Any, Any], request: Any, node: Process | None = None) -> Any:
        rpc = self.operator.program.rpc
        if node:
            return self.operator.run(rpc.call(node.name, method, request, TIMEOUT_S))
        return self.operator.run(rpc.call_group(self.name, method, request, TIMEOUT_S))

    def isolate(self, *nodes: Process) -> None:
        others = [node.name for node in self.nodes + self.spares if node not in nodes]
        self.world.internet.partition([node.name for node in nodes], others)

    def record_frames(self) -> list[tuple[str, str, Any]]:
        frames: list[tuple[str, str, Any]] = []
        self.world.internet.tap = lambda sender, receiver, frame: frames.append(
            (sender.name, receiver.name, msgspec.msgpack.decode(frame))
        )
        return frames

    async def _run_node(self, node: Process) -> Program:
        rpc = Rpc(node.runtime, node.network, Topology([self._group]))
        store = await open_store(node.runtime, rpc, node.disk, node.boot_memory, self.awaits_all)
        program = Program(rpc, store)
        program.serve()
        await rpc.listen(node.name)
        return program

    async def _run_operator(self, process: Process) -> Program:
        rpc = Rpc(process.runtime, process.network, Topology([self._group]))
        return Program(rpc, client_store(process.runtime, rpc))
