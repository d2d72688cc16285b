"""The load's checks can fail: each kind of wrong answer is noticed."""

import msgspec
import pytest

from skerry.lab.bench.books import Books, Shown, Vm
from skerry.lab.bench.traces import Amount
from skerry.lab.bench.workload import Tenant


def shown(vm_id="a", status="ACTIVE", project="p", cores=2):
    row = {"id": vm_id, "status": status, "tenant_id": project, "flavor": {"vcpus": cores}}
    return msgspec.convert(row | {"OS-EXT-AZ:availability_zone": "s"}, Shown)


@pytest.fixture
def books():
    books = Books(Tenant(0, 1.0, 2, False, [0], [1.0], [], 2, 4), "p", "token")
    books.live["a"] = Vm("a", 0, 2, sent_at=1, acked_at=2, active_at=3)
    books.live["b"] = Vm("b", 0, 2, sent_at=5, acked_at=6)
    return books


@pytest.mark.parametrize(
    "answer", [None, shown("b"), shown(status="BUILD"), shown(project="q"), shown(cores=4)]
)
def test_a_wrong_status_is_noticed(books, answer):
    assert books.fault_in_status(books.live["a"], shown(), "s", sent_at=4) is None
    assert books.fault_in_status(books.live["a"], answer, "s", sent_at=4)


def test_a_vm_that_returns_after_its_404_is_noticed(books):
    vm = books.live["a"]
    books.note_gone(vm, now=7)
    assert books.fault_in_status(vm, shown(), "s", sent_at=8)
    assert books.fault_in_listing([shown("b"), shown()], 9, "", 6.5, True) is None
    assert books.fault_in_listing([shown("b"), shown()], 9, "", 7.5, True)


@pytest.mark.parametrize(("limit", "marker"), [(1, "a"), (100, "a"), (100, "")])
def test_a_listing_older_than_its_age_is_noticed(books, limit, marker):
    assert books.fault_in_listing([shown()], limit, marker, 5.5, True) is None
    assert books.fault_in_listing([shown()], limit, marker, 6.5, True)


@pytest.mark.parametrize("limit", [1, 100])
def test_a_page_may_lack_only_what_its_link_leads_to(books, limit):
    assert books.fault_in_listing([shown("b")], limit, "b", 7, True) is None
    assert "a is missing" in books.fault_in_listing([shown("b")], limit, "", 7, True)


def test_a_link_that_passes_over_a_vm_is_noticed(books):
    books.live["c"] = Vm("c", 0, 2, sent_at=8, acked_at=9)
    assert "b is missing" in books.fault_in_listing([shown("c")], 100, "a", 10, True)


@pytest.mark.parametrize("marker", ["c", "unknown"])
def test_a_link_excuses_no_gap_in_its_page_and_no_empty_page(books, marker):
    books.live["c"] = Vm("c", 0, 2, sent_at=8, acked_at=9)
    assert "b is missing" in books.fault_in_listing([shown("c"), shown()], 2, marker, 10, True)
    assert "c is missing" in books.fault_in_listing([], 2, marker, 10, True)


def test_a_poll_that_loses_a_launch_is_noticed(books):
    assert books.fault_in_poll([shown("b")], since=3, true_at=7, every_site_fresh=True) is None
    assert books.fault_in_poll([], since=3, true_at=5.5, every_site_fresh=True) is None
    assert books.fault_in_poll([], since=3, true_at=7, every_site_fresh=True)


@pytest.mark.parametrize("rows", [[], [shown()], [shown(status="DELETED")] * 2])
def test_a_poll_that_loses_or_repeats_a_deletion_is_noticed(books, rows):
    books.live["a"].delete_sent_at = 10
    books.note_gone(books.live["a"], now=11)
    assert books.fault_in_poll([shown(status="DELETED")], 8, 12, True) is None
    assert books.fault_in_poll(rows, 8, 12, True)


def test_a_poll_that_invents_a_deletion_is_noticed(books):
    assert books.fault_in_poll([shown(status="DELETED")], 8, 12, True)


def test_a_grant_past_the_quota_and_a_refusal_with_room_are_noticed(books):
    assert books.had_room(books.ask(Amount(1, 4, 1024)))
    assert books.charge(Amount(1, 4, 1024)) is None
    assert not books.had_room(books.ask(Amount(1, 1, 1024)))
    assert books.charge(Amount(1, 1, 1024))


def test_ram_alone_can_fill_a_quota(books):
    assert not books.had_room(books.ask(Amount(1, 1, 20_000)))
    assert books.charge(Amount(1, 1, 20_000))
