"""The mapper's answers, against SQLite's on the same rows."""

import sqlite3

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.mapper import Record, UnindexedQuery, model, replace
from skerry.runtime.errors import Conflict, Invalid


@model("rack", home="site", key=("name",))
class Rack(Record, kw_only=True, frozen=True):
    name: str
    watts: int


@model(
    "box",
    home="site",
    key=("id",),
    indexes=[("owner", "size"), ("rack",)],
    unique=[("label",)],
    relations={"rack": Rack},
    is_cached=True,
)
class Box(Record, kw_only=True, frozen=True):
    id: int
    owner: str
    size: int
    rack: str | None = None
    label: str | None = None


owners = st.sampled_from(["", "a", "ab", "é"])
sizes = st.integers(-3, 3)
boxes = st.builds(
    Box,
    id=st.integers(-10, 10),
    owner=owners,
    size=sizes,
    rack=st.sampled_from([None, "r1", "r2", "gone"]),
    label=st.sampled_from([None, None, "x", "y"]),
)
edits = st.lists(st.tuples(st.sampled_from(["put", "put", "put", "delete"]), boxes), max_size=40)
SIGNS = {"gt": ">", "gte": ">=", "lt": "<", "lte": "<="}


def both(new_home, steps):
    tx, _ = new_home()
    db = sqlite3.connect(":memory:")
    db.execute("create table box (id integer primary key, owner, size, rack, label unique)")
    db.execute("create table rack (name primary key, watts)")
    for name, watts in (("r1", 100), ("r2", 200)):
        tx.add(Rack(name=name, watts=watts))
        db.execute("insert into rack values (?, ?)", (name, watts))
    for action, box in steps:
        if action == "delete":
            tx.delete(box)
            db.execute("delete from box where id = ?", (box.id,))
            continue
        try:
            db.execute(
                "insert into box values (?1, ?2, ?3, ?4, ?5) on conflict (id)"
                " do update set owner = ?2, size = ?3, rack = ?4, label = ?5",
                (box.id, box.owner, box.size, box.rack, box.label),
            )
        except sqlite3.IntegrityError:
            with pytest.raises(Conflict):
                tx.put(box)
        else:
            tx.put(box)
    return tx, db


@settings(deadline=None)
@given(
    edits,
    owners,
    st.dictionaries(st.sampled_from(list(SIGNS)), sizes),
    st.booleans(),
    st.integers(0, 6),
    st.booleans(),
)
def test_filters_order_limits_pages_and_totals_match(
    new_home, steps, owner, bounds, descending, limit, only_even
):
    tx, db = both(new_home, steps)
    query = tx.query(Box).where(owner=owner, **{f"size__{how}": v for how, v in bounds.items()})
    query = query.order_by("-size" if descending else "size")
    terms = ["owner = ?", *(f"size {SIGNS[how]} {v}" for how, v in bounds.items())]
    if only_even:
        query = query.keep(lambda box: box.id % 2 == 0)
        terms.append("id % 2 = 0")
    way = "desc" if descending else "asc"
    sql = f"select id, size from box where {' and '.join(terms)} order by size {way}, id {way}"
    expected = db.execute(sql, (owner,)).fetchall()

    assert [(box.id, box.size) for box in query] == expected
    assert [(box.id, box.size) for box in query.limit(limit)] == expected[:limit]
    assert query.count() == len(expected)
    assert query.limit(limit).count() == len(expected[:limit])
    assert query.sum("size") == sum(size for _, size in expected)

    paged, cursor = [], None
    while True:
        rows, cursor = query.page(limit + 1, after=cursor)
        paged += [(box.id, box.size) for box in rows]
        for box in rows:
            tx.delete(box)
        if cursor is None:
            break
    assert paged == expected


@settings(deadline=None)
@given(edits)
def test_joins_and_sparse_indexes_match(new_home, steps):
    tx, db = both(new_home, steps)
    joined = [(box.id, rack.watts) for box, rack in tx.query(Box).join("rack", Rack)]
    sql = "select id, watts from box join rack on rack = name order by id"
    assert joined == db.execute(sql).fetchall()
    in_rack = [(box.id,) for box in tx.query(Box).where(rack="r1")]
    assert in_rack == db.execute("select id from box where rack = 'r1' order by id").fetchall()


@settings(deadline=None)
@given(edits)
def test_deleting_every_row_leaves_no_index_entry(new_home, steps):
    tx, keys = new_home()
    for _, box in steps:
        tx.put(replace(box, label=None))
    for box in tx.query(Box).all():
        tx.delete(box)
    assert keys.pairs == {}


def test_a_query_without_an_index_fails(new_home):
    boxes = new_home()[0].query(Box)
    for query in (boxes.where(size=1), boxes.order_by("size"), boxes.where(owner="a", rack="r")):
        with pytest.raises(UnindexedQuery):
            query.all()


def test_explain_shows_the_plan(new_home):
    query = new_home()[0].query(Box).where(owner="a", size__gt=1).order_by("-size").limit(5)
    assert query.explain() == (
        "scan box.owner.size [owner = 'a', size > 1] backwards; "
        "get box for each entry; stop after 5"
    )


@given(st.text() | st.binary().map(bytes.hex))
def test_any_cursor_is_refused_or_stays_inside_the_query(new_home, cursor):
    tx, _ = new_home()
    tx.add(Box(id=1, owner="a", size=1))
    tx.add(Box(id=2, owner="b", size=1))
    try:
        rows = tx.query(Box).where(owner="b").page(5, after=cursor).rows
    except Invalid:
        return
    assert all(box.owner == "b" for box in rows)


def test_a_newer_versions_fields_survive_a_rewrite(new_home):
    @model("rack", home="site", key=("name",))
    class NewerRack(Rack, kw_only=True, frozen=True):
        colour: str = "grey"

    tx, keys = new_home()
    tx.add(NewerRack(name="r", watts=1, colour="red"))
    keys.revision = 7
    tx.put(replace(tx.get(Rack, "r"), watts=2))
    assert tx.get(NewerRack, "r") == NewerRack(revision=7, name="r", watts=2, colour="red")
