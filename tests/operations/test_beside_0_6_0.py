"""Faults of 0.6.0 that last until its regions are upgraded. Each also runs with no old node."""

import asyncio

import pytest

from skerry.directory import log, ticks
from skerry.mapper import replace
from tests.directory import test_changed_sources as sources
from tests.operations import test_confirmed_changes_show as showing

KNOWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.6.0 does not say enough.")
pytestmark = pytest.mark.parametrize("is_old", [False, pytest.param(True, marks=KNOWN)])


def test_no_copy_settles_past_a_skipped_change(make_fleet, monkeypatch, is_old):
    if is_old:
        begin = log.begin_batch
        monkeypatch.setattr(log, "begin_batch", lambda *a: replace(begin(*a), horizon=0))
    sources.test_a_copy_that_goes_on_at_a_slower_source_is_not_settled_past_a_skipped_change(
        make_fleet
    )


def test_no_site_shows_an_unconfirmed_change(make_office, monkeypatch, is_old):
    if is_old:
        monkeypatch.setattr(ticks, "until_upgraded", lambda *_: asyncio.Event().wait())
    office = make_office(sites=4)
    project = office.fleet.new_tenant("web").project_id
    office.stop(showing.OTHER, showing.THIRD)
    showing.stall_the_homes_count(monkeypatch)
    if showing.describe(office, project, "new").status == 200:
        pytest.fail("The change was confirmed.")
    assert showing.described(office, project, showing.PLAIN) != "new"
