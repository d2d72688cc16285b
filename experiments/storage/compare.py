"""Commits the same four-key transactions durably to Skerry's files, SQLite and LMDB.

Each engine holds a site's keys and syncs once a commit, on the calling thread. SQLite and LMDB are
tried both as a plain log of entries, with the keys in memory as Skerry has them, and as the home of
the keys too.
"""

import argparse
import asyncio
import os
import random
import sqlite3
import tempfile
import time
from itertools import islice
from pathlib import Path

import lmdb

from skerry.runtime import real_runtime
from skerry.runtime.disk import DirectoryDisk, FileBootMemory
from skerry.store import files
from skerry.store.machine import Effect, encode_effect
from skerry.store.messages import Base, Entry, HardState, Write
from skerry.store.snapshot import Snapshot, SnapshotHead
from skerry.store.tables import Tables


class InlineDisk(DirectoryDisk):
    async def write_synced(self, name: str, offset: int, data: bytes) -> None:
        if name not in self._open:
            self._open[name] = os.open(self._path / name, os.O_WRONLY | os.O_DSYNC)
        os.pwrite(self._open[name], data, offset)


class InMemoryKeys:
    def hold(self, rows: dict[bytes, bytes]) -> None:
        self.tables = Tables(dict(rows), 1)

    def get(self, key: bytes) -> bytes | None:
        return self.tables.get(key)

    def scan(self, start: bytes) -> list:
        return list(islice(self.tables.scan(start, b"\xff"), 100))


class OwnLog(InMemoryKeys):
    async def open(self, home: Path, rows: dict[bytes, bytes]) -> None:
        self.hold(rows)
        mark = FileBootMemory(home / "mark")
        self.files = files.ReplicaFiles(real_runtime(), InlineDisk(home), mark, "site")
        base = Base(1, 1)
        snapshot = Snapshot(SnapshotHead("site", base, 1, 0, len(rows)), rows)
        await self.files.prepare(snapshot.pieces(self.files.new_salt()))
        await self.files.append(Write(HardState(1), 1, [], 1, base))

    async def commit(self, index: int, entry: bytes, writes: dict) -> None:
        await self.files.append(Write(HardState(1), index - 1, [Entry(1, entry)], index - 1))
        self.tables.apply(index, writes)


class OwnLogThatGrows(OwnLog):
    async def commit(self, index: int, entry: bytes, writes: dict) -> None:
        shipped, files.MAX_ZEROS_AHEAD_BYTES = files.MAX_ZEROS_AHEAD_BYTES, 0
        await super().commit(index, entry, writes)
        files.MAX_ZEROS_AHEAD_BYTES = shipped


class SqliteLog(InMemoryKeys):
    async def open(self, home: Path, rows: dict[bytes, bytes]) -> None:
        self.db = sqlite3.connect(home / "db")
        self.db.executescript(
            "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
            "CREATE TABLE log (position INTEGER PRIMARY KEY, entry BLOB);"
            "CREATE TABLE keys (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;"
        )
        self.hold(rows)

    async def commit(self, index: int, entry: bytes, writes: dict) -> None:
        with self.db:
            self.db.execute("INSERT INTO log VALUES (?, ?)", (index, entry))
            self.apply(index, writes)

    def apply(self, index: int, writes: dict) -> None:
        self.tables.apply(index, writes)


class SqliteKeys(SqliteLog):
    def hold(self, rows: dict[bytes, bytes]) -> None:
        with self.db:
            self.apply(0, rows)

    def apply(self, index: int, writes: dict) -> None:
        self.db.executemany("REPLACE INTO keys VALUES (?, ?)", writes.items())

    def get(self, key: bytes) -> bytes | None:
        return self.db.execute("SELECT value FROM keys WHERE key = ?", (key,)).fetchone()[0]

    def scan(self, start: bytes) -> list:
        query = "SELECT * FROM keys WHERE key >= ? ORDER BY key LIMIT 100"
        return self.db.execute(query, (start,)).fetchall()


class LmdbLog(InMemoryKeys):
    async def open(self, home: Path, rows: dict[bytes, bytes]) -> None:
        self.db = lmdb.open(str(home), map_size=4 << 30, max_dbs=1)
        self.log = self.db.open_db(b"log")
        self.hold(rows)

    async def commit(self, index: int, entry: bytes, writes: dict) -> None:
        with self.db.begin(write=True) as tx:
            tx.put(index.to_bytes(8), entry, db=self.log, append=True)
            self.apply(tx, index, writes)

    def apply(self, tx: lmdb.Transaction, index: int, writes: dict) -> None:
        self.tables.apply(index, writes)


class LmdbKeys(LmdbLog):
    def hold(self, rows: dict[bytes, bytes]) -> None:
        with self.db.begin(write=True) as tx:
            self.apply(tx, 0, rows)

    def apply(self, tx: lmdb.Transaction, index: int, writes: dict) -> None:
        tx.cursor().putmulti(writes.items())

    def get(self, key: bytes) -> bytes | None:
        with self.db.begin() as tx:
            return tx.get(key)

    def scan(self, start: bytes) -> list:
        with self.db.begin() as tx, tx.cursor() as cursor:
            cursor.set_range(start)
            return list(islice(cursor, 100))


ENGINES = {
    "own log": OwnLog,
    "own log, no zeros ahead": OwnLogThatGrows,
    "SQLite as the log": SqliteLog,
    "SQLite with the keys": SqliteKeys,
    "LMDB as the log": LmdbLog,
    "LMDB with the keys": LmdbKeys,
}


def bytes_written() -> int:
    fields = dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())
    return int(fields["write_bytes"])


def mean_us(operation, keys: list[bytes]) -> float:
    start = time.process_time()
    for key in keys:
        operation(key)
    return (time.process_time() - start) / len(keys) * 1e6


async def compare(root: Path, key_count: int, commits: int) -> None:
    rows = {b"row\0" + random.randbytes(16): random.randbytes(200) for _ in range(key_count)}
    keys = list(rows)
    engines = {name: kind() for name, kind in ENGINES.items()}
    for number, engine in enumerate(engines.values()):
        (root / str(number)).mkdir()
        await engine.open(root / str(number), rows)
    samples: dict[str, list[tuple[float, float, int]]] = {name: [] for name in engines}
    for index in range(2, commits + 2):
        writes = {key: random.randbytes(200) for key in random.sample(keys, 4)}
        entry = encode_effect(Effect(writes))
        # The engines take turns, so that all of them meet the same disk and the same neighbours.
        for name in random.sample(list(engines), len(engines)):
            written, cpu, start = bytes_written(), time.process_time(), time.perf_counter()
            await engines[name].commit(index, entry, writes)
            took, cpu = time.perf_counter() - start, time.process_time() - cpu
            samples[name].append((took, cpu, bytes_written() - written))
    print("| engine | commit p50, ms | p99, ms | CPU, µs | written, kB | get, µs | 100 rows, µs |")
    print("|---|---|---|---|---|---|---|")
    for name, engine in engines.items():
        took, cpu, written = map(sorted, zip(*samples[name], strict=True))
        print(
            f"| {name} | {took[commits // 2] * 1e3:.2f} | {took[commits * 99 // 100] * 1e3:.2f}"
            f" | {sum(cpu) / commits * 1e6:.0f} | {sum(written) / commits / 1e3:.1f}"
            f" | {mean_us(engine.get, random.choices(keys, k=20_000)):.1f}"
            f" | {mean_us(engine.scan, random.choices(keys, k=2000)):.0f} |"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=60_000)
    parser.add_argument("--commits", type=int, default=3000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(compare(Path(root), options.keys, options.commits))


if __name__ == "__main__":
    main()
