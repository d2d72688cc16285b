"""The native table agrees with plain Python, and refuses what is no row."""

import random
from contextlib import suppress
from hashlib import blake2b
from types import SimpleNamespace

import msgspec
import pytest

from skerry.listing import deletions, rows
from skerry.listing.copies.index import Index
from skerry.listing.copies.shelf import Sieve, rows_of
from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.deletions import Grave
from skerry.mapper import replace
from skerry.models.servers import Fault, Server, ServerFlavor, new_id
from skerry.native import Shelf, take_rows

NUMBERS = [0, 1, 127, 128, 255, 256, 2**16, 2**32 - 1, 2**32, 2**63 - 1]
CLOCK = SimpleNamespace(monotonic=lambda: 0.0)


def draw_server(chance, site=1):
    text = chance.choice(["", "a", "ünï\n", "x" * 40, "y" * 300])
    return Server(
        revision=chance.choice(NUMBERS),
        id=new_id(site, chance.randrange(2**40), chance),
        project_id=chance.choice("abc"),
        user_id=text,
        name=text,
        site="s",
        flavor=ServerFlavor("f", text, 1, -200, 2**40, 0, 0, {text: text}, 1.5),
        image_id="i",
        status="ACTIVE",
        created_at=-chance.choice(NUMBERS),
        updated_at=chance.choice(NUMBERS),
        fault=chance.choice([None, Fault(500, text * 300, 1)]),
        metadata={str(n): text for n in range(chance.choice([0, 3, 20]))},
        tags=(text,) * chance.choice([0, 20]),
    )


def test_a_frame_and_a_grave_are_as_python_would_make_them():
    chance = random.Random(1)
    for _ in range(300):
        server, index, copy = draw_server(chance), Index(CLOCK), SiteCopy(1)
        body, label = msgspec.msgpack.encode(server), f"\x01ACTIVE\n{server.name}\n".encode()
        frame = rows.id_bytes(server.id), blake2b(body, digest_size=8).digest()
        frame += server.revision.to_bytes(8), (rows.PROJECT_AT + 1 + len(label)).to_bytes(2)
        row = rows.pack(server)
        assert row == b"".join([*frame, server.project_id.encode(), label, body])
        index.change(copy, (row,), ())
        deletion = chance.choice(NUMBERS), chance.choice(NUMBERS)
        index.change(copy, (), (row,), [Grave(row[: rows.ID_BYTES], *deletion)])
        assert copy.get(row, True) == rows.pack(deletions.remains(server, *deletion))


def test_a_damaged_row_is_refused_or_held_whole():
    chance, index, copy, refused = random.Random(2), Index(CLOCK), SiteCopy(1), 0
    for _ in range(3000):
        row = bytearray(rows.pack(draw_server(chance)))
        for _ in range(3):
            row[chance.randrange(min(len(row), 200))] = chance.randrange(256)
        row = bytes(row[: chance.choice([len(row), chance.randrange(200)])])
        with suppress(ValueError):
            rows.framed(row[rows.PROJECT_AT + 10 :])
        try:
            index.change(copy, (row,), ())
            index.change(copy, (), (row,), [Grave(row[: rows.ID_BYTES], 1, 1)])
        except ValueError:
            refused += 1
    assert 1000 < refused < 2900
    shelved = [row for shelf in index.shelves.values() for row in rows_of(shelf)]
    assert sorted(shelved) == sorted(copy.rows())


@pytest.mark.parametrize("block_rows", [2, 5, 128])
def test_a_shelf_is_a_sorted_list_and_its_blocks_keep_their_moment(block_rows):
    chance, shelf, model = random.Random(block_rows), Shelf(block_rows), {}
    positions = [b"p" * chance.choice([0, 13, 20]) + chance.randbytes(2) for _ in range(900)]
    made = [draw_server(chance, chance.randint(1, 3)) for _ in range(50)]
    blocks, then = [], []
    for step in range(12_000):
        position, server = chance.choice(positions), chance.choice(made)
        # It grows for a while, and then shrinks.
        if chance.random() < (0.1, 0.98)[step // 3000 % 2]:
            shelf.set(position, None)
            model.pop(position, None)
        else:
            shelf.set(position, row := rows.pack(server), step)
            model[position] = row, server, step
        if step % 40:
            continue
        assert [row for block in blocks for row in rows_of(block)] == then
        blocks, then = shelf.blocks(), [model[p][0] for p in sorted(model)]
        assert (shelf.count, shelf.digest) == (len(then), rows.digest_of(then))
        owed = chance.choice([{}, {2: chance.choice(NUMBERS)}])
        sieve = Sieve(chance.randrange(3), chance.choice(NUMBERS[-3:]), step - 100, owed)
        after, is_reverse = chance.choice([None, position, position[:-1]]), chance.random() < 0.5
        due = [
            row
            for at, (row, server, rank) in sorted(model.items(), reverse=is_reverse)
            if after is None or (at < after if is_reverse else at > after)
            if (site := rows.site_of(row)) != sieve.without_site
            if server.updated_at >= sieve.stamp_ms
            or rank >= sieve.rank
            or server.revision > owed.get(site, 2**63)
        ]
        assert take_rows(shelf, after, is_reverse, 150, *sieve) == due[:150]


def test_a_copy_keeps_its_order_and_its_sums_whatever_comes_and_goes():
    chance, index, copy, living = random.Random(3), Index(CLOCK), SiteCopy(1), {}
    made, welcomed = [draw_server(chance) for _ in range(60)], []
    index.on_newcomer = lambda project, _: welcomed.append(project)
    for step in range(3000):
        revision, project = max(step - chance.randrange(30), 0), chance.choice("abcdefghijklmnop")
        row = rows.pack(replace(chance.choice(made), revision=revision, project_id=project))
        before, server_id = set(copy.shares), row[: rows.ID_BYTES]
        if chance.random() < 0.5:
            index.change(copy, (), (row,), [Grave(server_id, step, 0)] * chance.randrange(2))
            living.pop(server_id, None)
        else:
            digest = copy.digest_after((row,), ())
            index.change(copy, (row,), ())
            living[server_id] = row
            assert copy.digest == digest
        assert {welcomed.pop() for _ in range(len(welcomed))} == copy.shares.keys() - before
        if chance.random() < 0.2:
            revisions = [r[rows.REVISION] for r in copy.rows_after(revision)]
            later = (r[rows.REVISION] for r in living.values())
            assert revisions == sorted(at for at in later if int.from_bytes(at) > revision)
        for each, share in copy.shares.items():
            own = sorted(r for r in living.values() if rows.project_of(r) == each)
            assert rows_of(index.shelves[each]) == own
            assert (share.digest, share.size_bytes) == (rows.digest_of(own), sum(map(len, own)))
        assert sum(shelf.count for shelf in index.graves.values()) == copy.grave_count
        assert index.grave_bytes == sum(shelf.size_bytes for shelf in index.graves.values())
