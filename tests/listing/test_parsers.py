"""Markers, rows and updates come from outside, so any bytes must give a value or a refusal."""

from contextlib import suppress

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from skerry.listing import ListQuery, rows
from skerry.listing.protocol import MAX_EXPANDED_BYTES, Codec
from skerry.runtime.errors import Invalid

sorts = st.sampled_from([*ListQuery.sort_keys, "name,-host", "status,-name,updated_at"])
sharing_fixtures = settings(suppress_health_check=[HealthCheck.function_scoped_fixture])


@given(sorts, st.sampled_from(["", "name.", "host.", "."]), st.text() | st.from_regex(r"[\w=-]*"))
def test_any_marker_is_a_position_or_is_refused(sort, prefix, text):
    with suppress(Invalid):
        assert len(ListQuery(project_id="p", sort=sort).position_at(prefix + text)) >= rows.ID_BYTES


@sharing_fixtures
@given(sort=sorts, name=st.text(max_size=255), updated_at=st.integers(-(2**63), 2**63))
def test_marker_carries_its_servers_position(make_server, sort, name, updated_at):
    server = make_server(name=name, updated_at=updated_at)
    query = ListQuery(project_id="p", sort=sort)
    assert query.position_at(query.cursor_at(query.position(server))) == query.position(server)


def test_marker_of_another_sort_order_is_refused(make_server):
    by_name, by_host = (ListQuery(project_id="p", sort=sort) for sort in ("name", "host"))
    with pytest.raises(Invalid, match="sorted by host"):
        by_host.position_at(by_name.cursor_at(by_name.position(make_server())))


@sharing_fixtures
@given(at=st.integers(0, 400), junk=st.binary(min_size=1, max_size=4), is_cut=st.booleans())
def test_damaged_row_is_never_well_formed(make_server, at, junk, is_cut):
    row = rows.pack(make_server())
    damaged = row[:at] if is_cut else row[:at] + junk + row[at + len(junk) :]
    assert rows.is_well_formed(damaged, 1) == (damaged == row)


@given(st.binary(), st.booleans())
def test_any_bytes_are_updates_or_are_refused(data, is_compressed):
    codec = Codec()
    with suppress(Invalid):
        updates = codec.unpack_updates(codec.compress(data) if is_compressed else data)
        assert isinstance(updates, list)


def test_small_message_cannot_expand_without_limit():
    codec = Codec()
    with pytest.raises(Invalid, match="expands past"):
        codec.expand(codec.compress(bytes(MAX_EXPANDED_BYTES + 1)))
