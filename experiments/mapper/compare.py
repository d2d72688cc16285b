"""Three mappers on the real store: general Python, code generated for each model, and native.

    python -m experiments.mapper.compare [LIVES]

Each does the reads and writes of a server's life on its server, claim and host, and nothing else.
"""

import sys
import time
from random import Random

import msgspec

from skerry.compute.steps.stage import guest_of
from skerry.mapper import Transaction, encode_record, replace
from skerry.mapper.keys import pack
from skerry.models.hosts import Claim, Host
from skerry.models.operations import CREATE
from skerry.models.servers import Server, ServerFlavor, Shape, new_id
from skerry.native import key
from skerry.net.topology import Identity
from skerry.store.tables import Tables

PEER = Identity("site", "site", "site/node")
FLAVOR = ServerFlavor("c2", "c2", 2, 2048, 20)
KINDS = (Server, Claim, Host)
DECODERS = {kind: msgspec.msgpack.Decoder(kind).decode for kind in KINDS}
GENERATED = """
def get(writes, {parts}):
    row = writes.get(key(prefix, {parts}))
    return None if row is None else decode(row)

def put(writes, record, changes):
    record = replace(record, revision=writes.revision, **changes)
    old = writes.get(place := key(prefix, {fields}))
    assert old is None or (old[0] & 15 if old[0] < 160 else old[2]) <= {field_count}
    assert not ({indexed}) or old is None or {unchanged}
    writes.put(place, encode_record(record))
    return record

def delete(writes, record):
    if (old := writes.get(place := key(prefix, {fields}))) is not None:
        assert not ({indexed}) or {unchanged}
        writes.delete(place)
"""


class General:
    """As 0.4.0 did it, but with native keys. Like the next, it only checks that no index moves."""

    def __init__(self, writes, *_):
        self._writes = writes

    def get(self, kind, *parts):
        row = self._writes.get(kind.schema.primary.prefix + pack(parts))
        return None if row is None else DECODERS[kind](row)

    def _old_row(self, record):
        schema = record.schema
        old = self._writes.get(place := schema.primary.prefix + pack(schema.primary.values(record)))
        if old is not None:
            assert (old[0] & 15 if old[0] < 160 else old[2]) <= len(schema.fields)
            for index in schema.indexes:
                assert index.values(DECODERS[type(record)](old)) == index.values(record)
        return place, old

    def put(self, record, **changes):
        record = replace(replace(record, **changes), revision=self._writes.revision)
        self._writes.put(self._old_row(record)[0], encode_record(record))
        return record

    def delete(self, record):
        place, old = self._old_row(record)
        if old is not None:
            self._writes.delete(place)


def generate(kind):
    schema = kind.schema
    indexed = [index.fields[0] for index in schema.indexes]
    source = GENERATED.format(
        parts=", ".join(schema.primary.fields),
        fields=", ".join(f"record.{name}" for name in schema.primary.fields),
        field_count=len(schema.fields),
        indexed=bool(indexed),
        unchanged=" and ".join(f"decode(old).{f} == record.{f}" for f in indexed) or True,
    )
    names = {"key": key, "replace": replace, "encode_record": encode_record}
    exec(source, names := names | {"prefix": schema.primary.prefix, "decode": DECODERS[kind]})
    return names


GETS, PUTS, DELETES = (
    {kind: generate(kind)[verb] for kind in KINDS} for verb in ("get", "put", "delete")
)


class Generated(General):
    def get(self, kind, *parts):
        return GETS[kind](self._writes, *parts)

    def put(self, record, **changes):
        return PUTS[type(record)](self._writes, record, changes)

    def delete(self, record):
        DELETES[type(record)](self._writes, record)


def life(server, claim):
    """Its four transactions."""

    def launch(tx):
        tx.put(server), tx.put(claim), tx.put(tx.get(Host, "host"), guests=1)

    def boot(tx):
        tx.get(Claim, "host", server.id), tx.put(tx.get(Server, server.id), status="ACTIVE")

    def delete(tx):
        tx.put(tx.get(Claim, "host", server.id), instructed_at=1), tx.get(Host, "host")
        tx.put(tx.get(Server, server.id), task="deleting")

    def remove(tx):
        tx.delete(tx.get(Claim, "host", server.id)), tx.delete(tx.get(Server, server.id))
        tx.put(tx.get(Host, "host"), guests=0)

    return launch, boot, delete, remove


def measure(mapper, lives):
    tables, chance, room = Tables({}, 0), Random(1), Shape(144, 589_824, 4000)
    host = Host(name="host", site="site", number=1, physical=room, capacity=room)
    owner = {"project_id": "p" * 32, "user_id": "u" * 32, "site": "site", "image_id": "i" * 36}
    times = {"created_at": 1_800_000_000_000, "updated_at": 1_800_000_000_000}
    steps = [lambda tx: tx.put(host)]
    for _ in range(lives):
        server_id = new_id(1, times["created_at"], chance)
        server = Server(id=server_id, name="vm", flavor=FLAVOR, status="BUILD", **owner, **times)
        guest = guest_of(server, CREATE, "running")
        steps += life(server, Claim(host="host", server_id=server_id, reserved=room, guest=guest))
    began = time.process_time()
    for index, step in enumerate(steps, start=1):
        writes = tables.begin(index, 0, chance)
        step(mapper(writes, PEER, "site"))
        tables.apply(index, writes.writes)
    return (time.process_time() - began) / lives * 1e6, tables.copy()


if __name__ == "__main__":
    lives, left = int(sys.argv[1]) if sys.argv[1:] else 20_000, []
    for mapper in (General, Generated, Transaction):
        micros, values = min((measure(mapper, lives) for _ in range(5)), key=lambda run: run[0])
        left.append(values)
        print(f"{mapper.__name__:12} {micros:5.1f} µs a life")
    assert left[0] == left[1] == left[2]
