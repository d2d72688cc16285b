import asyncio
import json

import pytest

from skerry.agent import fake
from skerry.agent.driver import GuestFailure
from skerry.agent.fake import FakeHypervisor, Faults
from skerry.agent.record import FILE_NAME
from skerry.compute.orders import HostSpec
from skerry.models.hosts import Guest
from skerry.models.servers import Shape

HOSTS = [HostSpec("h", 4, 4096, 40)]


def apply(hypervisor, server_id, shape=(1, 1, 1), power="running"):
    guest = Guest(server_id, "project", 1, power, Shape(*shape), "image", None, "spawning")
    asyncio.run(hypervisor.apply("h", guest))
    return guest


def lines(directory):
    return [json.loads(line) for line in (directory / FILE_NAME).read_text().splitlines()]


def test_guests_outlive_the_process_even_if_its_last_line_was_torn(tmp_path):
    first = FakeHypervisor(HOSTS, tmp_path)
    kept = apply(first, "kept", (2, 1024, 10))
    apply(first, "gone"), apply(first, "gone", power="absent")
    first.close()
    with (tmp_path / FILE_NAME).open("a") as file:
        file.write('{"event": "appl')

    second = FakeHypervisor(HOSTS, tmp_path)
    later = apply(second, "later")
    assert FakeHypervisor(HOSTS, tmp_path).guests("h") == [kept, later]


def test_a_directory_that_another_host_has_opened_by_mistake_keeps_its_guests(tmp_path):
    kept = apply(FakeHypervisor(HOSTS, tmp_path), "kept")
    assert FakeHypervisor([HostSpec("other", 4, 4096, 40)], tmp_path).guests("other") == []
    assert FakeHypervisor(HOSTS, tmp_path).guests("h") == [kept]


def test_a_host_that_is_taken_out_loses_its_guests_once_the_directory_is_believed(tmp_path):
    apply(FakeHypervisor(HOSTS, tmp_path), "lost")
    rest = FakeHypervisor([HostSpec("other", 4, 4096, 40)], tmp_path)
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(rest.watch(), 0.1))
    assert lines(tmp_path) == []


@pytest.mark.parametrize("shape", [(4, 1, 1), (1, 4096, 1), (1, 1, 40)])
def test_what_does_not_fit_is_refused_and_stays_on_record(tmp_path, shape):
    hypervisor = FakeHypervisor(HOSTS, tmp_path)
    small = apply(hypervisor, "small")
    with pytest.raises(GuestFailure):
        apply(hypervisor, "large", shape)
    assert FakeHypervisor(HOSTS, tmp_path).guests("h") == [small]
    (attempt,) = (line for line in lines(tmp_path) if line["event"] == "overcommit")
    assert (attempt["host"], attempt["server_id"], attempt["shape"]) == ("h", "large", list(shape))


def test_a_guest_may_grow_into_its_own_room():
    hypervisor = FakeHypervisor(HOSTS)
    apply(hypervisor, "vm", (3, 1, 1)), apply(hypervisor, "vm", (4, 1, 1))
    assert hypervisor.used("h") == Shape(4, 1, 1)


def test_a_failure_leaves_the_guest_as_it_was():
    hypervisor = FakeHypervisor(HOSTS, faults=Faults(change_fails_on=("h",)))
    guest = apply(hypervisor, "vm")
    with pytest.raises(GuestFailure):
        apply(hypervisor, "vm", power="stopped")
    assert hypervisor.guests("h") == [guest]


def test_the_record_stays_bounded_under_churn(tmp_path, monkeypatch):
    monkeypatch.setattr(fake, "COMPACT_AFTER_LINES", 10)
    hypervisor = FakeHypervisor(HOSTS, tmp_path)
    kept = apply(hypervisor, "kept")
    for n in range(50):
        apply(hypervisor, str(n)), apply(hypervisor, str(n), power="absent")
    assert len(lines(tmp_path)) <= 12
    assert FakeHypervisor(HOSTS, tmp_path).guests("h") == [kept]
